"""`preflight` compares a bank's category key with the one that its bundle expects."""

import pytest

from fallowmere.config import load_node
from fallowmere.privacy.keys import CategoryKey, encode_category_key
from fallowmere.provisioning.preflight import _check_category_key
from fallowmere.provisioning.provision import get_bundle_directory, provision
from tests.support.bundles import create_run

KEY = CategoryKey.from_seed(1)


@pytest.mark.parametrize(
    ("file_name", "declared_fingerprint", "expected_code"),
    [
        ("category.key", None, "category_key_mismatch"),
        ("own.key", None, "category_key_valid"),
        ("own.key", "0123abcd", "category_key_mismatch"),
        ("own.key", f"{KEY.fingerprint:08x}", "category_key_valid"),
    ],
)
def test_key_is_compared_with_the_expected_fingerprint(
    tmp_path, file_name, declared_fingerprint, expected_code
):
    provision(create_run(category_key_fingerprint=declared_fingerprint), tmp_path)
    bundle = get_bundle_directory(tmp_path, "bank-a")
    (bundle / file_name).write_bytes(encode_category_key(KEY))
    node = load_node(bundle, category_key_path=bundle / file_name if file_name == "own.key" else None)
    finding = _check_category_key(node)
    assert finding.code == expected_code
    assert f"{KEY.fingerprint:08x}" in finding.detail
