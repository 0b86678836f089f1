"""A run's id and its encoded spec."""

import msgspec
import pytest
from msgspec.structs import replace

from fallowmere.config import load_node
from fallowmere.errors import InputError
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.provisioning.provision import provision
from fallowmere.runs.spec import MAX_SPEC_BYTES, decode_spec, describe_spec_differences, encode_spec
from fallowmere.training.settings import TrainingSettings
from tests.support.bundles import create_run

SPEC = create_run().get_spec()


def test_id_is_the_same_in_every_release():
    assert SPEC.id == "f4904fe5855d801e"


@pytest.mark.parametrize(
    ("changes", "expected_difference"),
    [
        ({"name": "challenger"}, 'name was "default" and is now "challenger"'),
        ({"training": TrainingSettings(seed=1)}, "training.seed was 0 and is now 1"),
        ({"training": TrainingSettings(warm_start="/a")}, 'training.warm_start was unset and is now "/a"'),
        ({"schema": replace(SPEC.schema, label="fraud")}, 'schema.label was "label" and is now "fraud"'),
        ({"rounds": RoundSettings(count=9)}, ""),
        ({"budget": BudgetSettings(limit_bytes=10**6), "banks": ("bank-c",)}, ""),
        ({"category_key_fingerprint": "0123abcd"}, ""),
    ],
)
def test_only_the_name_the_training_settings_and_the_schema_make_another_run(changes, expected_difference):
    spec = create_run(**changes).get_spec()
    assert (spec.id != SPEC.id, describe_spec_differences(SPEC, spec)) == (
        bool(expected_difference),
        expected_difference,
    )
    assert decode_spec(encode_spec(spec)) == spec


def test_every_bundle_has_the_id_and_the_fingerprint_of_the_banks_key(tmp_path):
    run_id = provision(create_run(), tmp_path).run_id
    nodes = [load_node(path) for path in tmp_path.glob("bundles/*")]
    fingerprint = load_node(tmp_path / "bundles" / "bank-a").load_category_key().fingerprint
    specs = [node.run.get_spec() for node in nodes]
    assert [(spec.id, spec.key_fingerprint) for spec in specs] == [(run_id, fingerprint)] * 5


@pytest.mark.parametrize(
    ("changes", "expected_cause"),
    [
        ({"name": "../model"}, "name"),
        ({"name": "default\n"}, "name"),
        ({"id": "1"}, "id"),
        ({"format_version": 2}, "format_version"),
        ({"key_fingerprint": 2**32}, "key_fingerprint"),
        ({"script": "x"}, "unknown field `script`"),
        ({"stages": [{"name": "training", "aggregation": "none"}]}, "aggregation"),
        ({"training": {"upload_bits": 9}}, "upload_bits"),
        ({"name": "a" * MAX_SPEC_BYTES}, "the limit is"),
    ],
)
def test_invalid_spec_is_refused_with_its_cause(changes, expected_cause):
    with pytest.raises(InputError, match=expected_cause):
        decode_spec(msgspec.json.encode(msgspec.to_builtins(SPEC) | changes))


@pytest.mark.parametrize("text", [b"", b'{"id":"\xff"}', b'{"schema":{"other":' + b"[" * 100_000])
def test_malformed_spec_is_refused(text):
    with pytest.raises(InputError, match="invalid run spec"):
        decode_spec(text)
