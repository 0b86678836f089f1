"""A table is read whole and exactly once, or refused with the cause."""

import csv
import io
import json
import os
from pathlib import Path

import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq
import pytest

from fallowmere.data.formats import csv_files
from fallowmere.data.formats.tables import read_batches
from fallowmere.errors import InputError


def read_column(path, name="id"):
    return [
        value for batch in read_batches(path, ["id"], [name]) for value in batch.columns[name].to_pylist()
    ]


def write_notes(tmp_path, note, first_index):
    """Write 100,000 rows, of which every 100th from `first_index` has the raw cell `note`."""
    rows = (
        f"{index},{note if index >= first_index and index % 100 == 0 else 'x'},end\n"
        for index in range(100_000)
    )
    (path := tmp_path / "train.csv").write_text("id,note,last\n" + "".join(rows))
    return path


def write_part(path, *ids):
    path.parent.mkdir(parents=True, exist_ok=True)
    pq.write_table(pa.table({"id": list(ids)}), path)


@pytest.mark.parametrize("first_index", [0, 95_000])
@pytest.mark.parametrize(
    ("note", "expected"),
    [
        (r'"TV 55\""', 'TV 55"'),
        (r'"TV 55\", black"', 'TV 55", black'),
        (r'"\"a\" \\ b"', '"a" \\ b'),
        ('"TV 55"""', 'TV 55"'),
        ('TV 55"', 'TV 55"'),
        ('"C:\\"', "C:\\"),
        ('"1, Main St\nSpringfield"', "1, Main St\nSpringfield"),
    ],
)
def test_quoted_cell_loses_no_row(tmp_path, note, expected, first_index):
    notes = read_column(write_notes(tmp_path, note, first_index), "note")
    assert (len(notes), set(notes)) == (100_000, {"x", expected})


@pytest.mark.parametrize("first_index", [0, 99_900])
@pytest.mark.parametrize("note", ['"', '"TV 55', '"TV 55" black"'])
def test_stray_quote_is_refused_with_its_row(tmp_path, note, first_index):
    with pytest.raises(InputError, match=f"row {first_index + 2}: .*quote"):
        read_column(write_notes(tmp_path, note, first_index))


@pytest.mark.parametrize("separator", ",;\t|")
def test_standard_quoting_round_trips_across_blocks(tmp_path, monkeypatch, separator):
    monkeypatch.setattr(csv_files, "BLOCK_BYTES", 97)
    rng, text = np.random.default_rng(0), io.StringIO()
    notes = ["".join(rng.choice([*'"\r\n é', separator], rng.integers(6))) for _ in range(3000)]
    rows = [[index, "", "", note, "", ""] for index, note in enumerate(notes)]
    csv.writer(text, delimiter=separator).writerows([["id", "a", "b", "note", "c", "d"], *rows])
    (tmp_path / "train.csv").write_bytes(text.getvalue().encode())
    assert read_column(tmp_path / "train.csv", "note") == notes


def test_unreadable_partition_is_refused(tmp_path, monkeypatch):
    for month in (1, 2):
        write_part(tmp_path / f"month={month}" / "part.parquet", month)

    # File modes do not stop root.
    def deny_access(function):
        def list_directory(path):
            if Path(path).name == "month=2":
                raise PermissionError(13, "Permission denied", str(path))
            return function(path)

        return list_directory

    with monkeypatch.context() as patch, pytest.raises(InputError, match="month=2: Permission denied"):
        for name in ("listdir", "scandir"):
            patch.setattr(os, name, deny_access(getattr(os, name)))
        read_column(tmp_path)


def test_linked_and_underscored_partitions_are_read(tmp_path):
    write_part(tmp_path / "train" / "_month=1" / "part.parquet", 1)
    write_part(tmp_path / "archive" / "part.parquet", 2)
    (tmp_path / "train" / "_month=2").symlink_to(tmp_path / "archive")
    assert read_column(tmp_path / "train") == [1, 2]


@pytest.mark.parametrize(
    ("target", "cause"), [("a", "read twice"), (".", "read twice"), ("unmounted", "No such file")]
)
def test_invalid_link_is_refused(tmp_path, target, cause):
    write_part(tmp_path / "a" / "part.parquet", 1)
    (tmp_path / "latest").symlink_to(target)
    with pytest.raises(InputError, match=cause):
        read_column(tmp_path)


@pytest.mark.parametrize(
    ("marker", "cause"),
    [
        ("metadata/00001-ab.metadata.json", "Iceberg"),
        (".hoodie/hoodie.properties", "Hudi"),
        ("snapshot/snapshot-1", "Paimon"),
        ("delta_0000002_0000002/000000_0", "Hive"),
        ("_spark_metadata/0", "Spark stream"),
        ("_temporary/0/task/part.parquet", "has not finished"),
        ("_started_7", "has not finished"),
        ("data/_committed_7", "superseded"),
        ("data/part.csv.gz", "two forms of one file"),
    ],
)
def test_directory_with_superseded_or_missing_files_is_refused(tmp_path, marker, cause):
    write_part(tmp_path / "data" / "part.parquet", 1)
    (tmp_path / marker).parent.mkdir(parents=True, exist_ok=True)
    (tmp_path / marker).write_text('{"added":[],"removed":["part.parquet"]}')
    with pytest.raises(InputError, match=cause):
        read_column(tmp_path)


def write_commit(directory, version, *actions):
    (directory / "_delta_log").mkdir(exist_ok=True)
    (directory / "_delta_log" / f"{version:020}.json").write_text("\n".join(map(json.dumps, actions)))


@pytest.fixture
def delta_table(tmp_path):
    """Part 1 is superseded by part 2, and part 3 was never committed."""
    for index in range(4):
        write_part(tmp_path / "day=a b" / f"part-{index}.parquet", index)
    files = [{"path": f"day=a%20b/part-{index}.parquet"} for index in range(3)]
    write_commit(tmp_path, 0, {"add": files[0]}, {"add": files[1]})
    write_commit(tmp_path, 1, {"add": files[2]}, {"remove": files[1]})
    return tmp_path


def test_delta_table_has_only_its_current_rows(delta_table):
    assert read_column(delta_table) == [0, 2]
    assert read_column(delta_table, "day") == ["a b"] * 2
    with pytest.raises(InputError, match=r"is part of .* Delta Lake"):
        read_column(delta_table / "day=a b")


def test_delta_log_is_replayed_from_its_checkpoint(delta_table):
    (delta_table / "_delta_log" / f"{0:020}.json").unlink()
    with pytest.raises(InputError, match=r"0\.json: No such file"):
        read_column(delta_table)
    checkpoint = pa.table({"add": [{"path": f"day=a%20b/part-{index}.parquet"} for index in (0, 1)] + [None]})
    pq.write_table(checkpoint, delta_table / "_delta_log" / f"{0:020}.checkpoint.parquet")
    assert read_column(delta_table) == [0, 2]


@pytest.mark.parametrize(
    ("action", "cause"),
    [
        ({"add": {"path": "part.parquet", "deletionVector": {"storageType": "u"}}}, "deletion vectors"),
        ({"metaData": {"configuration": {"delta.columnMapping.mode": "name"}}}, "column mapping"),
        ({"add": {"path": "../other.parquet"}}, "outside its directory"),
        ({"add": {"path": "vacuumed.parquet"}}, "vacuumed.parquet"),
        ({"add": 3}, "cannot read .*_delta_log"),
    ],
)
def test_unsupported_delta_table_is_refused(delta_table, action, cause):
    write_commit(delta_table, 2, action)
    with pytest.raises(InputError, match=cause):
        read_column(delta_table)
