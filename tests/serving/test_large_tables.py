"""Workers, small tasks and scores on disk change no result."""

import json
import os
import pty
import signal
import subprocess
import sys
from contextlib import suppress
from functools import partial
from pathlib import Path

import numpy as np
import psutil
import pyarrow as pa
import pyarrow.csv
import pyarrow.parquet as pq
import pytest

from fallowmere.data.formats.tables import read_batches
from fallowmere.data.reader import encode_batch
from fallowmere.memory import create_memory_file
from fallowmere.serving import own_scores, parallel, predict, score_chunks, worker_pool
from fallowmere.serving.export import export_model
from tests.serving.test_export import create_random_model
from tests.support.commands import invoke_command, run_command
from tests.support.tables import SCHEMA, create_table, replace_column

TABLE = pa.concat_tables([create_table()] * 50)
TABLE = replace_column(TABLE, "amount", np.random.default_rng(0).lognormal(3, 1, len(TABLE)))
TABLE = TABLE.append_column("transaction_id", pa.array(f"t{index}" for index in range(len(TABLE))))
VARIANTS = {
    "plain": TABLE,
    "categories that need evidence": replace_column(
        TABLE, "card type", ["debit"] * 1000 + ["1,234"] * 1999 + ["1,5"]
    ),
    "numbers as text": replace_column(TABLE, "amount", ["1,234"] * (len(TABLE) - 1) + ["1,234.5"]),
}


@pytest.fixture(autouse=True)
def _create_export(tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    export_model(create_random_model(), None, tmp_path / "model")


def set_limits(monkeypatch, worker_count):
    monkeypatch.setattr(worker_pool, "count_cores", lambda: worker_count)
    if worker_count > 1:
        monkeypatch.setattr(worker_pool, "LOCAL_SECONDS", 0)
        monkeypatch.setattr(parallel, "TASK_CELL_COUNT", 0)
        monkeypatch.setattr(parallel, "MIN_TASK_ROW_COUNT", 97)
        monkeypatch.setattr(predict, "REASON_ROW_COUNT", 40)
        monkeypatch.setattr(score_chunks, "CHUNK_ROW_COUNT", 71)
        monkeypatch.setattr(score_chunks, "MAX_RESIDENT_BYTES", 1000)


@pytest.mark.parametrize("suffix", ["parquet", "csv"])
@pytest.mark.parametrize("variant", VARIANTS)
def test_predict_with_workers_writes_the_same_rows(monkeypatch, variant, suffix):
    (pq.write_table if suffix == "parquet" else pyarrow.csv.write_csv)(VARIANTS[variant], f"table.{suffix}")
    outputs = []
    for worker_count in (1, 8):
        set_limits(monkeypatch, worker_count)
        options = "--output", "scores.parquet", "--key", "transaction_id", "--reasons", 1
        run_command("predict", "model", f"table.{suffix}", *options)
        outputs.append(pq.read_table("scores.parquet"))
    np.testing.assert_array_equal(outputs[1]["score"], outputs[0]["score"])
    assert outputs[1]["transaction_id"].equals(TABLE["transaction_id"])
    assert outputs[1]["reason_1_value"].equals(outputs[0]["reason_1_value"])


def test_items_are_computed_in_workers_that_may_die(monkeypatch):
    set_limits(monkeypatch, 4)
    parent, children = os.getpid(), psutil.Process().children()

    def compute_item(item):
        if item % 7 == 6 and os.getpid() != parent:
            os.kill(os.getpid(), signal.SIGKILL)
        return item, os.getpid()

    items, pids = zip(*worker_pool.map_in_workers(compute_item, range(50)), strict=True)
    assert items == tuple(range(50))
    assert 10 <= pids.count(parent) < 25
    assert set(psutil.Process().children()) <= set(children)


def test_workers_start_in_a_python_without_memfd_create(monkeypatch):
    set_limits(monkeypatch, 2)
    monkeypatch.delattr(os, "memfd_create", raising=False)
    pids = list(worker_pool.map_in_workers(lambda _: os.getpid(), range(10)))
    assert pids.count(os.getpid()) == worker_pool.LOCAL_ITEM_COUNT
    with os.fdopen(create_memory_file("test"), "w+b") as file:
        assert not os.get_inheritable(file.fileno())
    with pytest.raises(OSError, match="Invalid argument"):
        create_memory_file("n" * 300)


def test_plain_batches_reach_the_workers(monkeypatch):
    set_limits(monkeypatch, 4)
    pq.write_table(TABLE, "table.parquet")
    batches = read_batches(
        Path("table.parquet"), SCHEMA.feature_columns, schema=SCHEMA, keeps_dictionaries=True
    )
    encode = partial(encode_batch, schema=SCHEMA)
    pids = list(parallel.map_batches(batches, SCHEMA, encode, lambda *_: os.getpid(), can_fork=True))
    assert pids.count(os.getpid()) == worker_pool.LOCAL_ITEM_COUNT < len(pids)


def test_first_invalid_row_is_named_and_nothing_is_written(monkeypatch, tmp_path):
    set_limits(monkeypatch, 8)
    values = [1.0] * len(TABLE)
    values[500] = values[600] = values[2900] = 2.0**60
    pq.write_table(replace_column(TABLE, "card type", values), "table.parquet")
    result = invoke_command("predict", "model", "table.parquet", "--output", "scores.parquet")
    assert (result.exit_code, "row 501" in result.output) == (1, True), result.output
    assert not list(tmp_path.glob("*scores*"))


@pytest.mark.parametrize("is_shuffled", [False, True])
def test_evaluate_with_scores_on_disk_gives_the_same_report(monkeypatch, is_shuffled):
    pq.write_table(TABLE, "table.parquet")
    rng = np.random.default_rng(1)
    own = pa.table({"transaction_id": TABLE["transaction_id"], "score": rng.random(len(TABLE))})
    pq.write_table(
        own.take(rng.permutation(len(own))) if is_shuffled else own, "own.parquet", row_group_size=700
    )
    reports = []
    for worker_count in (1, 8):
        set_limits(monkeypatch, worker_count)
        if worker_count > 1 and not is_shuffled:
            monkeypatch.delattr(own_scores._Pairing, "join_rows")
        output = run_command(
            "evaluate", "model", "--table", "table.parquet", "--scores", "own.parquet", "--json"
        )
        numbers = []
        reports.append((json.loads(output, parse_float=lambda text: numbers.append(float(text))), numbers))  # noqa: B023
    assert reports[1][0] == reports[0][0]
    np.testing.assert_allclose(reports[1][1], reports[0][1], rtol=1e-4)


def test_progress_bar_is_shown_only_on_a_terminal():
    pq.write_table(TABLE, "table.parquet")
    arguments = "predict", "model", "table.parquet", "--output", "scores.parquet"
    assert "Scoring" not in run_command(*arguments)
    reader, writer = pty.openpty()
    subprocess.run([sys.executable, "-m", "fallowmere", *arguments], stderr=writer, check=True, timeout=60)
    os.close(writer)
    output = b""
    with suppress(OSError), os.fdopen(reader, "rb", 0) as terminal:
        while chunk := terminal.read(4096):
            output += chunk
    assert b"Scoring" in output
    assert f"{len(TABLE)}/{len(TABLE)}".encode() in output
