import json

import msgspec
import pytest

from fallowmere.data.schema import load_schema
from fallowmere.errors import InputError

FIELDS = {"numeric": ["a"], "categorical": ["b", "c"], "label": "y", "source": "s", "segment": "c"}


def load_text(tmp_path, text):
    path = tmp_path / "schema.json"
    path.write_text(text)
    return load_schema(path)


@pytest.mark.parametrize("categorical", [["b", "c"], ["b"], ["s", "b", "c"]])
def test_segment_is_a_feature_and_source_is_not(tmp_path, categorical):
    schema = load_text(tmp_path, json.dumps(FIELDS | {"categorical": categorical}))
    assert schema.feature_columns == ("a", "b", "c")
    assert schema.segment_index == 1


def test_byte_order_mark_and_extra_keys_are_ignored(tmp_path):
    expected = load_text(tmp_path, json.dumps(FIELDS))
    assert load_text(tmp_path, "\ufeff" + json.dumps(FIELDS | {"description": "cards"})) == expected


def test_optional_fields_are_encoded_only_if_they_are_set(tmp_path):
    # Job digests hash this text.
    encoded = b'{"numeric":["a"],"categorical":["b","c"],"label":"y","source":"s","segment":"c"}'
    assert msgspec.json.encode(load_text(tmp_path, json.dumps(FIELDS))) == encoded
    fields = FIELDS | {"id": "key", "time": "a", "label_delay_days": 60}
    assert json.loads(msgspec.json.encode(load_text(tmp_path, json.dumps(fields)))) == fields


@pytest.mark.parametrize(
    ("text", "cause"),
    [
        (json.dumps(FIELDS | {"numeric": ["a", "y"]}), "'y' is listed 2 times"),
        (json.dumps(FIELDS | {"numeric": ["a", "b"]}), "'b' is listed 2 times"),
        (json.dumps(FIELDS | {"categorical": ["S", "c"]}), "two spellings"),
        (json.dumps(FIELDS | {"numeric": "a"}), r"\$.numeric"),
        (json.dumps(FIELDS).replace("categorical", "categorial"), "missing required field `categorical`"),
        (json.dumps(FIELDS)[:-1] + ",}", "trailing comma"),
        (json.dumps(FIELDS | {"id": "Y"}), "'Y' is both label and id"),
        (json.dumps(FIELDS | {"id": "t", "time": "t"}), "'t' is both id and time"),
        (json.dumps(FIELDS | {"time": "A"}), "two spellings"),
        (json.dumps(FIELDS | {"optional": ["y"]}), r"optional lists \['y'\]"),
        (json.dumps(FIELDS | {"optional": ["a", "b", "c"]}), "optional lists every feature"),
        (json.dumps(FIELDS | {"id": " "}), "id must be the name of a column"),
        (json.dumps(FIELDS | {"label_delay_days": 60}), "label_delay_days needs time"),
        (json.dumps(FIELDS | {"time": "t", "label_delay_days": -1}), "days from 0, but is -1"),
    ],
)
def test_invalid_schema_names_the_cause(tmp_path, text, cause):
    with pytest.raises(InputError, match=f"schema.json.*{cause}"):
        load_text(tmp_path, text)


def test_columns_beyond_the_limit_are_refused(tmp_path):
    names = [f"n{index}" for index in range(9_998)]
    assert (
        len(load_text(tmp_path, json.dumps(FIELDS | {"numeric": names, "optional": names})).numeric) == 9_998
    )
    with pytest.raises(InputError, match="list 10001 columns; the limit is 10000"):
        load_text(tmp_path, json.dumps(FIELDS | {"numeric": [*names, "a"]}))


@pytest.mark.parametrize(
    ("key", "expected"),
    [("ID", "id"), ("time_column", "time"), ("label_delay", "label_delay_days"), ("optinal", "optional")],
)
def test_misspelled_key_is_refused(tmp_path, key, expected):
    with pytest.raises(InputError, match=f"unknown key '{key}'; did you mean '{expected}'"):
        load_text(tmp_path, json.dumps(FIELDS | {key: "t"}))


@pytest.mark.parametrize(
    "key", ["$schema", "$id", "comment", "name", "title", "version", "timezone", "options"]
)
def test_unrelated_key_is_ignored(tmp_path, key):
    assert load_text(tmp_path, json.dumps(FIELDS | {key: "t"})) == load_text(tmp_path, json.dumps(FIELDS))
