"""`evaluate --scores` gives each row its own score, or fails."""

import numpy as np
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest
from msgspec.structs import replace

from fallowmere.data.files.snapshot import take_snapshot
from fallowmere.data.schema import Schema
from fallowmere.errors import InputError
from fallowmere.serving.evaluate import EvaluationRows
from fallowmere.serving.own_scores import read_own_scores

SCHEMA = Schema(numeric=("amount",), categorical=(), label="fraud", source="origin", segment="channel")
POSITIONS = np.arange(50)
ORDER = np.random.default_rng(0).permutation(50)
IDS = 9_000_000_000 + 7 * POSITIONS[::-1]
CASED_IDS = [f"{'aA'[index % 2]}-{index // 2}" for index in POSITIONS]
SCORES = POSITIONS / 100


@pytest.fixture
def read_scores(tmp_path):
    def read_scores(row_columns, score_columns, order=ORDER, schema=SCHEMA, mask=None, key_name=None):
        """Return the scores of the rows, from a CSV file that has the scores in `order`."""
        pq.write_table(pa.table({"other": POSITIONS % 2} | row_columns), tmp_path / "rows.parquet")
        pyarrow.csv.write_csv(pa.table(score_columns | {"score": SCORES}).take(order), tmp_path / "own.csv")
        rows = EvaluationRows(take_snapshot(tmp_path / "rows.parquet"), schema, mask)
        row_count = len(POSITIONS) if mask is None else int(mask.sum())
        return read_own_scores(rows, row_count, tmp_path / "own.csv", "score", key_name)

    return read_scores


@pytest.mark.parametrize(
    ("row_columns", "score_columns"),
    [
        ({"transaction_id": IDS}, {"transaction_id": IDS}),
        ({"transaction_id": IDS.astype(float)}, {"Transaction ID": IDS.astype(str)}),
        ({"beleg": [f"b-{value}" for value in IDS]}, {"beleg": [f"b-{value}" for value in IDS]}),
        ({"index": POSITIONS, "txn_id": IDS}, {"index": np.argsort(ORDER), "txn_id": IDS}),
        ({"beleg": [f"b-{value}" for value in IDS]}, {"beleg": [f"B-{value}" for value in IDS]}),
        ({"txn_id": [f"b-{value}" for value in IDS]}, {"txn_id": [f"B-{value}" for value in IDS]}),
        ({"beleg": CASED_IDS}, {"beleg": CASED_IDS}),
    ],
    ids=[
        *("same", "other spelling and type", "unknown name", "beside row numbers"),
        *("unknown name in upper case", "upper case", "distinct only by case"),
    ],
)
@pytest.mark.parametrize("mask", [None, POSITIONS % 3 == 0], ids=["all rows", "held-out rows"])
def test_scores_in_another_order_are_joined_on_the_id(read_scores, row_columns, score_columns, mask):
    expected = SCORES if mask is None else SCORES[mask]
    np.testing.assert_array_equal(read_scores(row_columns, score_columns, mask=mask), expected)


def test_declared_or_named_id_decides_between_two_candidates(read_scores):
    columns = {"first": IDS, "second": IDS}, {"first": IDS, "second": IDS[::-1]}
    with pytest.raises(InputError, match="--key"):
        read_scores(*columns)
    np.testing.assert_array_equal(read_scores(*columns, schema=replace(SCHEMA, id="first")), SCORES)
    np.testing.assert_array_equal(read_scores(*columns, key_name="second"), SCORES[::-1])


@pytest.mark.parametrize(
    ("row_columns", "score_columns", "message"),
    [
        ({"id": IDS}, {"id": IDS + 7}, "column 'id': no score for 1 row, such as '9000000000'"),
        ({"id": POSITIONS // 2}, {"id": POSITIONS // 2}, "more than once"),
        ({"beleg": IDS}, {"beleg": IDS + 7}, "column 'beleg': no score for 1 row"),
        ({"Txn Ref": IDS}, {"reference": IDS}, "'reference' of .* 'Txn Ref' of .* another order"),
        ({"Txn Ref": IDS}, {"reference": [*IDS[:-1], 5]}, "'reference' of .* another order"),
        ({"Txn Ref": IDS}, {"reference": [*IDS[:-1], IDS[0]]}, "'reference' of .* another order"),
        ({"beleg": [*IDS[:-1], IDS[0]]}, {"beleg": IDS}, "'beleg' in another order"),
        ({"index": POSITIONS}, {"index": POSITIONS}, "'index' in another order"),
        ({"amount": SCORES}, {"amount": SCORES}, "'amount' in another order"),
        ({"fraud": POSITIONS % 9 == 0}, {"fraud": POSITIONS % 9 == 0}, "'fraud' in another order"),
    ],
)
def test_scores_that_cannot_be_paired_are_refused(read_scores, row_columns, score_columns, message):
    with pytest.raises(InputError, match=message):
        read_scores(row_columns, score_columns)


@pytest.mark.parametrize(
    ("row_columns", "score_columns"),
    [
        ({}, {}),
        ({"id": POSITIONS // 2}, {"id": POSITIONS // 2}),
        ({"amount": SCORES + 0.001}, {"amount": SCORES}),
        ({"written_at": IDS}, {"written_at": IDS + 1}),
        ({"Txn Ref": IDS}, {"reference": IDS}),
    ],
    ids=["no shared column", "repeated ids", "rounded feature", "unrelated column", "renamed id"],
)
def test_scores_in_row_order_need_no_id(read_scores, row_columns, score_columns):
    np.testing.assert_array_equal(read_scores(row_columns, score_columns, order=POSITIONS), SCORES)


@pytest.mark.parametrize("first_id", ["AB-1", " AB-1  ", "17.0"])
def test_ids_are_joined_in_their_canonical_spelling(read_scores, first_id):
    others = [f"Tx_{value}" for value in IDS[1:]]
    canonical = first_id.strip().removesuffix(".0")
    scores = read_scores({"id": [first_id, *others]}, {"id": [canonical, *others]})
    np.testing.assert_array_equal(scores, SCORES)


@pytest.mark.parametrize("mask", [None, POSITIONS % 3 > 0], ids=["all rows", "held-out rows"])
def test_repeated_ids_in_the_order_of_the_rows_are_paired_by_position(read_scores, mask):
    scores = read_scores({"id": POSITIONS // 2 * 1.0}, {"id": POSITIONS // 2}, order=POSITIONS, mask=mask)
    np.testing.assert_array_equal(scores, SCORES if mask is None else SCORES[mask])


def test_row_numbers_with_another_start_and_one_changed_id_are_in_order(read_scores):
    columns = {"index": POSITIONS, "Txn Ref": IDS}, {"index": POSITIONS + 1, "other_ref": [*IDS[:-1], 5]}
    np.testing.assert_array_equal(read_scores(*columns, order=POSITIONS), SCORES)


@pytest.mark.parametrize(
    ("row_columns", "score_columns"),
    [
        ({"beleg": 1 + POSITIONS + POSITIONS // 20}, {"index": POSITIONS}),
        ({"index": POSITIONS}, {"rank": ORDER + 1}),
        ({"beleg": IDS}, {"": POSITIONS}),
    ],
)
def test_positions_and_ranks_beside_the_scores_are_no_reordered_ids(read_scores, row_columns, score_columns):
    np.testing.assert_array_equal(read_scores(row_columns, score_columns, order=POSITIONS), SCORES)
