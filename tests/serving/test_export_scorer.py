"""`load_scorer` gives the scores of `predict` for rows in memory, and follows its export."""

import errno
import threading
from concurrent.futures import ThreadPoolExecutor, wait
from dataclasses import replace
from datetime import date, datetime
from unittest.mock import Mock

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.bilevel.problem import HEAD
from fallowmere.errors import InputError
from fallowmere.serving.export import export_model, read_export
from fallowmere.serving.export_scorer import load_scorer
from fallowmere.training import tensor_files
from tests.serving.test_export import create_random_model, predict_scores
from tests.support.damage import flip_bit
from tests.support.tables import SCHEMA, create_table, replace_column

TABLE = replace_column(create_table(), "card type", ["DEBIT  ", "Crédit", "debit", "", None, " a "] * 10)
DAY, NOON = date(2026, 1, 1), datetime(2026, 1, 1, 12)
FORMS = {
    "table": lambda: TABLE,
    "chunks": lambda: pa.concat_tables([TABLE[:7], TABLE[:0], TABLE[7:]]),
    "record batch": lambda: TABLE.combine_chunks().to_batches()[0],
    "data frame": lambda: pytest.importorskip("pandas") and TABLE.to_pandas()[::-1][::-1],
    "lists": TABLE.to_pydict,
    "arrays": lambda: {name: TABLE[name].to_numpy() for name in TABLE.column_names},
    "series": lambda: TABLE.to_pandas().set_axis(range(len(TABLE), 0, -1)).to_dict("series"),
    "dictionary of views": lambda: replace_column(TABLE, "card type", encode_views(TABLE["card type"])),
    "other spelling": lambda: TABLE.rename_columns([name.upper() for name in TABLE.column_names]),
    "unreadable extra column": lambda: TABLE.to_pydict() | {"extra": object(), 7: [], "more": {0: 1}},
}


def encode_views(column):
    """Return `column` as Polars exports a Categorical."""
    encoded = column.combine_chunks().dictionary_encode()
    return pa.DictionaryArray.from_arrays(encoded.indices, encoded.dictionary.cast(pa.string_view()))


@pytest.fixture
def export_directory(tmp_path):
    export_model(create_random_model(), None, tmp_path / "model")
    return tmp_path / "model"


@pytest.fixture
def expected(export_directory, tmp_path):
    pq.write_table(TABLE, tmp_path / "table.parquet")
    return predict_scores(export_directory, tmp_path / "table.parquet")


@pytest.mark.parametrize("form", FORMS)
def test_scores_equal_those_of_predict(export_directory, expected, form):
    scores, version = load_scorer(str(export_directory)).score_rows(FORMS[form]())
    np.testing.assert_array_equal(scores, expected)
    assert version == read_export(export_directory).digest


def test_single_rows_and_no_row(export_directory, expected):
    scorer = load_scorer(export_directory)
    scores = [scorer.score_rows(row).scores for row in TABLE.to_pylist()]
    np.testing.assert_array_equal(np.concatenate(scores), expected)
    assert len(scorer.score_rows(TABLE[:0]).scores) == 0


def test_absent_optional_column_is_null(tmp_path):
    export_model(
        create_random_model(schema=msgspec.structs.replace(SCHEMA, optional=("amount",))), None, tmp_path
    )
    scorer, nulls = load_scorer(tmp_path), replace_column(TABLE, "amount", [None] * len(TABLE))
    np.testing.assert_array_equal(
        scorer.score_rows(TABLE.drop_columns("amount")).scores, scorer.score_rows(nulls).scores
    )


@pytest.mark.parametrize(
    ("table", "message"),
    [
        (TABLE.drop_columns("amount"), r"lacks the columns \['amount'\]"),
        (TABLE.to_pydict() | {"amount": [1.0]}, "different lengths"),
        (TABLE.to_pydict() | {"amount": [1.0, "x"] * 30}, "column 'amount'"),
        (TABLE.to_pydict() | {"amount": ["1", "x"] * 30}, "column 'amount', row 2"),
        (TABLE.to_pylist(), "not list"),
    ],
)
def test_bad_table_is_refused_with_the_cause(export_directory, table, message):
    with pytest.raises(InputError, match=message):
        load_scorer(export_directory).score_rows(table)


@pytest.mark.parametrize("row_count", [2, len(TABLE)])
@pytest.mark.parametrize(
    ("convert_frame", "message"),
    [
        (lambda frame: frame.to_dict(), "is a dict, not a sequence"),
        (lambda frame: frame.to_dict("list") | {"amount": frame["amount"].to_dict()}, "'amount' .* a dict"),
        (lambda frame: frame.to_dict("list") | {"amount": set(range(len(frame)))}, "'amount' .* a set"),
        (lambda frame: frame.to_dict("list") | {"amount": frame[["amount"]]}, "'amount' .* a DataFrame"),
        (lambda frame: frame.to_dict("series") | {"amount": frame["amount"][::-1]}, "'amount'.* indexes"),
        (lambda frame: frame.to_dict("list") | {"amount": np.ma.masked}, "column 'amount'"),
        (
            lambda frame: frame.to_dict("list") | {"amount": [DAY, NOON] * (len(frame) // 2)},
            "'amount' .* dates and times",
        ),
    ],
)
def test_column_that_arrow_would_misread_is_refused(export_directory, convert_frame, message, row_count):
    with pytest.raises(InputError, match=message):
        load_scorer(export_directory).score_rows(convert_frame(TABLE[:row_count].to_pandas()))


@pytest.fixture
def link(export_directory, tmp_path):
    """A link to the export, beside another export, `next`."""
    model = create_random_model()
    parameters = model.parameters | {HEAD: 2 * model.parameters[HEAD]}
    export_model(replace(model, parameters=parameters), None, tmp_path / "next")
    (tmp_path / "current").symlink_to(export_directory)
    return tmp_path / "current"


def switch_link(link, directory):
    link.unlink()
    link.symlink_to(directory)


@pytest.mark.parametrize("error", [OSError(errno.EMFILE, "Too many open files"), MemoryError()])
def test_failed_load_is_tried_again_at_the_next_call(link, tmp_path, monkeypatch, caplog, error):
    scorer = load_scorer(link)
    first_version = scorer.score_rows(TABLE).version
    switch_link(link, tmp_path / "next")
    with monkeypatch.context() as patch:
        patch.setattr(tensor_files, "safe_open", Mock(side_effect=error))
        assert {scorer.score_rows(TABLE).version for _ in range(3)} == {first_version}
    assert caplog.text.count("still scoring") == 1
    assert scorer.score_rows(TABLE).version == read_export(link).digest != first_version


def test_switch_and_rollback_around_a_load_end_on_the_current_export(link, tmp_path, monkeypatch):
    export_model(create_random_model(), None, tmp_path / "expected")
    scorer = load_scorer(link)
    load_export = scorer._load_export

    def load_between_switches():
        switch_link(link, tmp_path / "next")
        loaded = load_export()
        switch_link(link, tmp_path / "expected")
        return loaded

    switch_link(link, tmp_path / "expected")
    with monkeypatch.context() as patch:
        patch.setattr(scorer, "_load_export", load_between_switches)
        scorer.score_rows(TABLE)
    assert scorer.score_rows(TABLE).version == read_export(link).digest


def test_scorer_follows_a_link_and_outlasts_a_damaged_version(export_directory, tmp_path, caplog):
    model, link = create_random_model(), tmp_path / "current"
    model = replace(model, parameters=model.parameters | {HEAD: 2 * model.parameters[HEAD]})
    export_model(model, None, tmp_path / "next")
    link.symlink_to(export_directory)
    scorer = load_scorer(link)
    first = scorer.score_rows(TABLE)
    link.unlink()
    assert scorer.score_rows(TABLE).version == first.version

    flip_bit(tmp_path / "next" / "model.safetensors", -1)
    link.symlink_to(tmp_path / "next")
    np.testing.assert_array_equal(scorer.score_rows(TABLE).scores, first.scores)
    assert "model.safetensors is damaged" in caplog.text
    with pytest.raises(InputError, match="is damaged"):
        load_scorer(link)

    export_model(model, None, tmp_path / "next")
    second = scorer.score_rows(TABLE)
    assert second.version == read_export(link).digest != first.version
    assert not np.allclose(second.scores, first.scores)


def test_slow_load_in_one_thread_does_not_undo_a_rollback(export_directory, link, tmp_path, monkeypatch):
    scorer, has_loaded, may_return = load_scorer(link), threading.Event(), threading.Event()
    expected_version, load_export = scorer.score_rows(TABLE).version, scorer._load_export

    def load_slowly():
        loaded = load_export()
        if not has_loaded.is_set():
            has_loaded.set()
            may_return.wait()
        return loaded

    monkeypatch.setattr(scorer, "_load_export", load_slowly)
    with ThreadPoolExecutor(2) as executor:
        switch_link(link, tmp_path / "next")
        executor.submit(scorer.score_rows, TABLE)
        has_loaded.wait()
        switch_link(link, export_directory)
        # This call may finish first or wait for the other thread. Both are right.
        wait([second_call := executor.submit(scorer.score_rows, TABLE)], timeout=1)
        may_return.set()
    assert second_call.result().version == scorer.score_rows(TABLE).version == expected_version


def test_predict_reads_row_groups_whose_dictionaries_overflow_their_index_type(export_directory, tmp_path):
    values = [f"card-{index}" for index in range(10 * len(TABLE))]
    table = replace_column(pa.concat_tables([TABLE] * 10), "card type", values)
    parts = [
        replace_column(part, "card type", part["card type"].cast(pa.dictionary(pa.int8(), pa.string())))
        for part in (table.slice(start, len(TABLE)) for start in range(0, len(table), len(TABLE)))
    ]
    with pq.ParquetWriter(tmp_path / "table.parquet", parts[0].schema) as writer:
        for part in parts:
            writer.write_table(part)
    scorer = load_scorer(export_directory)
    expected = scorer.score_rows(table).scores
    np.testing.assert_array_equal(predict_scores(export_directory, tmp_path / "table.parquet"), expected)
    np.testing.assert_array_equal(scorer.score_rows(pa.concat_tables(parts)).scores, expected)
