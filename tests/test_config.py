"""The run's TOML file and a bundle's node.toml."""

from pathlib import Path

import msgspec
import pytest

from fallowmere.config import (
    AggregatorConfig,
    CoordinatorConfig,
    NodeSettings,
    load_node,
    load_run,
    validate_bank_name,
)
from fallowmere.errors import InputError
from fallowmere.protocol.settings import BudgetSettings, RetentionSettings, RoundSettings
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.runs.spec import RunName
from fallowmere.struct_fields import convert_argument
from fallowmere.toml_files import encode_toml
from fallowmere.training.settings import TrainingSettings
from tests.support.bundles import create_run

DOCS_DIRECTORY = Path(__file__).parents[1] / "docs"
RUN_TEXT = """\
schema = "schema.json"
banks = ["North Bank", "südbank.de"]

[rounds]
timeout_seconds = 30

[[coordinators]]
name = "c1"
host = "c1.example.com"
port = 8443

[[aggregators]]
name = "root"
host = "2001:db8::1"
port = 8443

[[aggregators]]
name = "leaf"
host = "192.0.2.1"
port = 443
parent = "root"
"""


def load_text(directory, text, encoding="utf-8"):
    (directory / "schema.json").write_text(
        '{"numeric": ["x"], "categorical": [], "label": "y", "source": "s", "segment": "g"}'
    )
    (directory / "run.toml").write_bytes(text.encode(encoding))
    return load_run(directory / "run.toml")


def test_run_survives_a_round_trip(tmp_path):
    run = load_text(tmp_path, RUN_TEXT)
    assert run.rounds.timeout_seconds == 30
    assert run.get_server("root").url == "https://[2001:db8::1]:8443"
    assert [aggregator.name for aggregator in run.leaf_aggregators] == ["leaf"]
    assert load_text(tmp_path, encode_toml(run).decode()) == run


def test_file_saved_on_windows(tmp_path):
    assert load_text(tmp_path, RUN_TEXT.replace("\n", "\r\n"), "utf-8-sig") == load_text(tmp_path, RUN_TEXT)
    with pytest.raises(InputError, match="must be encoded in UTF-8"):
        load_text(tmp_path, RUN_TEXT, "utf-16")


@pytest.mark.parametrize(
    ("old", "new", "message"),
    [
        ("[rounds]", "[round]", "unknown key `round`; did you mean `rounds`"),
        ("timeout_seconds", "timeout-seconds", "`rounds.timeout-seconds`; did you mean `timeout_seconds`"),
        ('parent = "root"', 'Parent = "root"', r"`aggregators\[1\].Parent`; did you mean `parent`"),
        ("= 30", '= "30"', "Expected `float`, got `str` - at `rounds.timeout_seconds`"),
        ("= 30", "= nan", "`rounds.timeout_seconds` is nan"),
        ("= 30", "= 30 s", "line 5"),
        ("= 443", "= 70000", r"<= 65535 - at `aggregators\[1\].port`"),
        ("c1.example.com", "https://c1.example.com", "has a scheme"),
        ("c1.example.com", "c1.example.com:8443", "has a port"),
        ("c1.example.com", "fl_server_1", "contains an underscore"),
        ("c1.example.com", "c1.example.com.", "ends with a dot"),
        ("c1.example.com", "c1..example.com", "empty label"),
        ("c1.example.com", "c1-.example.com", "ends with a hyphen"),
        ("c1.example.com", "c1.example.com ", "white space"),
        ("c1.example.com", "zürich.example.com", "non-ASCII"),
        ("c1.example.com", "*.example.com", "character other than"),
        ("c1.example.com", "c" * 64, "more than 63"),
        ("2001:db8::1", "[2001:db8::1]", "has brackets"),
        ("2001:db8::1", "2001:db8:::1", "not a valid IPv6"),
        ("192.0.2.1", "192.0.2.256", "host '192.0.2.256' of leaf .* not a valid IPv4"),
        ("192.0.2.1", "0.0.0.0", "host '0.0.0.0' of leaf is a wildcard"),
        ('name = "c1"', 'name = "../c1"', "server name '../c1'"),
        ("North Bank", "leaf", "name 'leaf' is used twice"),
        (
            'port = 8443\n\n[[aggregators]]\nname = "root"',
            'port = 2379\n[[aggregators]]\nname = "root"',
            "2379 is used",
        ),
        ('parent = "root"', 'parent = "c1"', "parent 'c1' of aggregator leaf is not an aggregator"),
        ('parent = "root"', 'parent = "leaf"', "cycle: leaf -> leaf"),
        ('[[aggregators]]\nname = "root"', '[[coordinators]]\nname = "root"', "expected an odd number"),
        ("schema.json", "missing.json", "missing.json"),
        ("banks =", "format_version = 2\nbanks =", "format_version"),
    ],
)
def test_error_names_its_cause(tmp_path, old, new, message):
    with pytest.raises(InputError, match=message):
        load_text(tmp_path, RUN_TEXT.replace(old, new))


@pytest.mark.parametrize("name", ["", ".", "..", "a/b", "a\\b", "a\r\nb", " a", "a\0", "\udcff", "x" * 201])
def test_unsafe_bank_name(name):
    with pytest.raises(InputError, match="bank name"):
        validate_bank_name(name)


def test_flags_override_node_settings_whose_paths_start_at_the_bundle(tmp_path):
    provision(create_run(), tmp_path)
    bundle = get_bundle_directory(tmp_path, "bank-a")
    with (bundle / "node.toml").open("a") as file:
        file.write('data_directory = "data"\n')
    node = load_node(bundle, state_directory=Path("elsewhere"), data_directory=None)
    assert (node.state_directory, node.data_directory) == (Path("elsewhere"), bundle / "data")
    with pytest.raises(InputError, match="not a start-up bundle"):
        load_node(tmp_path)


def test_manual_lists_every_setting_with_its_default():
    lines = (DOCS_DIRECTORY / "configuration.md").read_text().splitlines()
    tables = (TrainingSettings, RoundSettings, BudgetSettings, RetentionSettings)
    for struct_type in (*tables, CoordinatorConfig, AggregatorConfig, NodeSettings):
        for field in msgspec.structs.fields(struct_type):
            rows = [
                line for line in lines if line.startswith("| `") and f"`{field.name}`" in line.split("|")[1]
            ]
            assert rows, field.name
            if struct_type in tables and isinstance(field.default, int | float | str):
                documented_default = rows[0].split("|")[2].strip(" `")
                assert msgspec.json.decode(documented_default) == field.default, field.name


def test_example_in_the_manual_loads(tmp_path):
    example = (DOCS_DIRECTORY / "operations.md").read_text().split("```toml\n")[1].split("```")[0]
    assert len(load_text(tmp_path, example).leaf_aggregators) == 2


def test_banks_beyond_the_limit_are_refused():
    names = tuple(f"bank-{index}" for index in range(20_001))
    assert len(create_run(banks=names[1:]).banks) == 20_000
    with pytest.raises(InputError, match="20001 banks; the limit is 20000"):
        create_run(banks=names)


def test_huge_file_is_refused_without_being_parsed(tmp_path):
    (path := tmp_path / "run.toml").write_bytes(b"[" * (8 << 20) + b"[")
    with pytest.raises(InputError, match="the limit for a TOML file is 8388608"):
        load_run(path)


@pytest.mark.parametrize("name", ["", "daily model", "-daily", "a" * 64, "daily\n"])
def test_invalid_run_name_gets_its_rule_in_words(name):
    with pytest.raises(InputError, match=r"`name` is .*, expected 1 to 63 ASCII letters"):
        convert_argument(name, RunName, "name")
    assert convert_argument("daily-2.b_c", RunName, "name") == "daily-2.b_c"
