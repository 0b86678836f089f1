"""The file and the period of `run submit`."""

from datetime import timedelta

import pytest

from fallowmere.config import AggregatorConfig
from fallowmere.control.run_files import convert_period, load_submitted_spec
from fallowmere.errors import InputError
from fallowmere.toml_files import encode_toml
from tests.support.bundles import create_run


def load_text(tmp_path, text):
    (tmp_path / "run.toml").write_text(text)
    return load_submitted_spec(tmp_path / "run.toml", create_run())


def test_file_without_a_schema_has_that_of_the_deployment(tmp_path):
    spec = load_text(tmp_path, 'name = "cards"\n[training]\nseed = 4\n[rounds]\ncount = 9')
    assert (spec.name, spec.schema, spec.training.seed, spec.rounds.count) == (
        "cards",
        create_run().schema,
        4,
        9,
    )


def test_schema_is_relative_to_the_file(tmp_path):
    (tmp_path / "next.json").write_text(
        '{"numeric": ["fee"], "categorical": [], "label": "y", "source": "s", "segment": "c"}'
    )
    assert load_text(tmp_path, 'schema = "next.json"').schema.numeric == ("fee",)


def test_servers_and_banks_of_a_whole_configuration_are_ignored(tmp_path):
    other = create_run(
        banks=("z",), aggregators=(AggregatorConfig(name="other", host="other.example", port=5),)
    )
    assert load_text(tmp_path, encode_toml(other).decode()) == load_text(tmp_path, "")


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        ("[training", "cannot read"),
        ("[trainig]", "did you mean `training`"),
        ("[rounds]\ncount = 0", r"rounds\.count"),
        ('name = "../other"', "name"),
        ('[training]\nalgorithm = "best"', "unknown algorithm 'best'"),
        ("[training.options]\nspeed = 2", "invalid option"),
        ('[training]\nwarm_start = "model.safetensors"', "--parent"),
        ('schema = "missing.json"', "missing.json"),
    ],
)
def test_invalid_file_names_the_cause(tmp_path, text, cause):
    with pytest.raises(InputError, match=cause):
        load_text(tmp_path, text)


@pytest.mark.parametrize(
    ("period", "seconds"),
    [
        ("24h", 86_400),
        ("1D", 86_400),
        ("1h 30min", 5_400),
        ("1.5m", 90),
        ("1H30M", 5_400),
        ("2s", 2),
        (timedelta(days=7), 604_800),
    ],
)
def test_period_is_converted_to_seconds(period, seconds):
    assert convert_period(period) == seconds


@pytest.mark.parametrize(
    "period", ["", "24", "daily", "-1h", "0s", "500ms", "400d", "1M", "1mo", "1h" * 1000, 3600]
)
def test_invalid_period_is_refused(period):
    with pytest.raises(InputError, match="period"):
        convert_period(period)
