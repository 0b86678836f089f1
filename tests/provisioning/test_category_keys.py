import stat

import pytest

from fallowmere.config import load_node
from fallowmere.errors import InputError
from fallowmere.provisioning.provision import get_bundle_directory, provision
from tests.support.bundles import create_run


def load_key(directory, name):
    return load_node(get_bundle_directory(directory, name)).load_category_key()


def test_only_the_banks_bundles_hold_the_key(tmp_path):
    provision(create_run(), tmp_path)
    key = load_key(tmp_path, "bank-a")
    provision(create_run(banks=("bank-a", "bank-b", "late")), tmp_path)
    paths = [path for path in tmp_path.rglob("*.*") if key.secret.hex().encode() in path.read_bytes()]
    assert sorted(path.parent.name for path in paths) == ["bank-a", "bank-b", "late"]
    assert {stat.S_IMODE(path.stat().st_mode) for path in paths} == {0o600}
    provision(create_run(), tmp_path / "other")
    assert load_key(tmp_path / "other", "bank-a") != key


def test_no_second_key_is_generated_after_the_operator_deleted_the_first(tmp_path):
    provision(create_run(), tmp_path)
    for path in tmp_path.rglob("category.key"):
        path.unlink()
    result = provision(create_run(banks=("bank-a", "bank-b", "late")), tmp_path)
    assert result.without_category_key == ("late",)
    assert load_key(tmp_path, "late") is None


def test_key_of_the_banks_replaces_that_of_the_bundle(tmp_path):
    provision(create_run(), tmp_path)
    bundle = get_bundle_directory(tmp_path, "bank-a")
    with (bundle / "node.toml").open("a") as file:
        file.write('category_key_path = "own.key"\n')
    with pytest.raises(InputError, match=r"cannot read category key .*own\.key"):
        load_key(tmp_path, "bank-a")
    (bundle / "own.key").write_text("password")
    with pytest.raises(InputError, match="64 hexadecimal digits"):
        load_key(tmp_path, "bank-a")
    (bundle / "own.key").write_text("ab" * 32 + "\n")
    provision(create_run(), tmp_path)
    assert load_key(tmp_path, "bank-a").secret == b"\xab" * 32
