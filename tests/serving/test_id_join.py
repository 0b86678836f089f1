"""A join through partitions on disk gives each row its own score, or fails."""

import errno
import tempfile
from pathlib import Path

import numpy as np
import pyarrow as pa
import pytest

from fallowmere.errors import FallowmereError
from fallowmere.serving import id_join, score_chunks
from fallowmere.serving.id_join import IdColumn, JoinError, join_scores
from fallowmere.serving.score_chunks import SpilledVector

IDS = [f"tx-{index}" for index in range(1000)]


@pytest.fixture(autouse=True)
def _lower_limits(monkeypatch):
    monkeypatch.setattr(id_join, "PARTITION_ROW_COUNT", 30)
    monkeypatch.setattr(id_join, "_MAX_RESIDENT_BYTES", 500)
    monkeypatch.setattr(score_chunks, "MAX_RESIDENT_BYTES", 1000)


def create_ids(name, ids):
    array = pa.array(ids, pa.large_string())
    return IdColumn(Path(name), len(ids), (array[start : start + 77] for start in range(0, len(ids), 77)))


def join_shuffled_scores(row_ids, score_ids):
    """The score of each of `score_ids` is its index."""
    order = np.random.default_rng(0).permutation(len(score_ids))
    shuffled = create_ids("scores", [score_ids[index] for index in order])
    return join_scores("id", create_ids("rows", row_ids), shuffled, SpilledVector([order], np.float64))


@pytest.mark.parametrize("indices", [range(1000), range(999, 0, -3), range(5, 7), range(0)], ids=str)
def test_each_row_gets_its_score_and_other_scores_are_ignored(indices):
    scores = join_shuffled_scores([IDS[index] for index in indices], [*IDS, "other", "other", ""])
    np.testing.assert_array_equal(scores[:], list(indices))
    assert isinstance(scores, SpilledVector) == (len(indices) > 125)


@pytest.mark.parametrize(
    ("row_ids", "score_ids", "message"),
    [
        (IDS, IDS[:400] + IDS[:3], "no score for 600 rows, such as 'tx-400'"),
        (IDS, [], "no score for 1,000 rows, such as 'tx-0'"),
        ([*IDS, "tx-17"], IDS, "rows has 'tx-17' more than once"),
        (IDS, [*IDS, "tx-17"], "scores has 'tx-17' more than once"),
    ],
    ids=["missing", "empty", "repeated row", "repeated score"],
)
def test_error_covers_all_partitions(row_ids, score_ids, message):
    with pytest.raises(JoinError, match=message):
        join_shuffled_scores(row_ids, score_ids)


def test_full_disk_names_the_temporary_directory(monkeypatch):
    def refuse_file(*_, **__):
        raise OSError(errno.ENOSPC, "No space left on device")

    monkeypatch.setattr(tempfile, "TemporaryFile", refuse_file)
    with pytest.raises(FallowmereError, match=r"No space left.*TMPDIR"):
        join_scores("id", create_ids("rows", IDS), create_ids("scores", IDS), np.zeros(len(IDS)))
