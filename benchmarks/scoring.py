"""The latency of one row, and the speed and memory of `predict`, `evaluate` and `explain` on a large table.

python -m benchmarks.scoring RUN_DIR DATA_DIR [--rows 80000000] [--compare OTHER_PYTHON]

RUN_DIR is a finished `simulate` of DATA_DIR with trees. The large table has copies of the first bank's
training file, in TMPDIR. The commands' figures include their start. `taskset` sets the number of cores.
"""

import json
import os
import shutil
import subprocess
import sys
import tempfile
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from dataclasses import replace
from pathlib import Path

import click
import lightgbm
import numpy as np
import psutil
import pyarrow as pa
import pyarrow.parquet as pq

from benchmarks.learning.reporting import print_table
from fallowmere import api
from fallowmere.bilevel.problem import FOREST, MEMBER_BLOCKS
from fallowmere.concurrency import count_cores
from fallowmere.data.files.layout import list_banks
from fallowmere.data.reader import iterate_rows
from fallowmere.data.rows import concatenate_rows
from fallowmere.models.fraud.tree_member import TreeMember, restore_nulls
from fallowmere.serving import small_tables
from fallowmere.serving.export import export_model, load_export
from fallowmere.trees.forest import unpack_forest

CALL_COUNT = 3000
TREE_ROW_COUNT = 200_000
# Arrow's default row group. A reader's memory grows with it.
FILE_ROW_COUNT = 1 << 20


def measure_latencies(export_path: Path, table_path: Path, repeat_count: int) -> list[tuple[str, ...]]:
    """Score different rows one at a time, and check each score against that of `predict`."""
    with tempfile.TemporaryDirectory() as directory:
        api.predict_table(export_path, table_path, output_path := Path(directory, "scores.parquet"))
        expected = pq.read_table(output_path)["score"].to_numpy()[:CALL_COUNT]
    scorer, table = api.load_scorer(export_path), pq.read_table(table_path)[:CALL_COUNT]
    frame, rows = table.to_pandas(), table.to_pylist()
    forms = {
        "dict": rows,
        "dict of padded texts": [
            {name: f"{value}  " if isinstance(value, str) else value for name, value in row.items()}
            for row in rows
        ],
        "Arrow": [table[index : index + 1] for index in range(len(table))],
        "DataFrame": [frame.iloc[index : index + 1] for index in range(len(table))],
    }
    quantiles, differences = {form: [] for form in forms}, dict.fromkeys(forms, 0.0)
    for form, inputs in list(forms.items()) * repeat_count:
        # A new process has hashed no text yet.
        small_tables._hash_text.cache_clear()
        seconds, scores = [], []
        for row in inputs:
            started_at = time.perf_counter()
            result = scorer.score_rows(row)
            seconds.append(time.perf_counter() - started_at)
            scores.append(result.scores[0])
        quantiles[form].append([f"{1e3 * value:.2f}" for value in np.quantile(seconds, [0.5, 0.99])])
        differences[form] = max(differences[form], np.abs(scores / expected - 1).max())
    return [
        (form, *map(", ".join, zip(*quantiles[form], strict=True)), f"{differences[form]:.0e}")
        for form in forms
    ]


def compare_trees(export_path: Path, table_path: Path) -> list[tuple[str, ...]]:
    """Time the trees, with their binning, and as many of LightGBM's with as many leaves, on one core."""
    model = load_export(export_path)
    schema, trees = model.header.schema, unpack_forest(model.parameters[FOREST].tobytes()).trees
    rows = concatenate_rows(list(iterate_rows(table_path, schema, model.scaling, with_label=True)))[
        :TREE_ROW_COUNT
    ]
    member = TreeMember(model.parameters, len(schema.numeric), len(schema.categorical))
    matrix = np.column_stack([restore_nulls(rows), rows.categorical]).astype(np.float32)
    options = {
        "objective": "binary",
        "num_leaves": max(len(tree.leaves) for tree in trees),
        "max_depth": max(tree.depth for tree in trees),
        "learning_rate": 0.03,
        "num_threads": 1,
        "verbose": -1,
    }
    booster = lightgbm.train(options, lightgbm.Dataset(matrix, rows.label), len(trees))
    member.compute_logits(rows[:1])
    systems = {
        ("Fallowmere", len(trees), np.mean([len(tree.leaves) for tree in trees])): lambda: (
            member.compute_logits(rows)
        ),
        (
            "LightGBM",
            booster.num_trees(),
            np.mean([tree["num_leaves"] for tree in booster.dump_model()["tree_info"]]),
        ): lambda: booster.predict(matrix, raw_score=True, num_threads=1),
    }
    figures = {system: [] for system in systems}
    for _ in range(3):
        for system, score_rows in systems.items():
            started_at = time.process_time()
            score_rows()
            figures[system].append(f"{1e6 * (time.process_time() - started_at) / len(rows):.2f}")
    return [
        (name, str(count), f"{leaves:.0f}", ", ".join(row)) for (name, count, leaves), row in figures.items()
    ]


def sample_memory(process: psutil.Process, has_ended: threading.Event) -> int:
    """Return the peak memory of `process` and its workers. A page that they share counts once."""
    peak_bytes = 0
    while not has_ended.wait(2):
        with suppress(psutil.Error):
            members = process, *process.children()
            peak_bytes = max(peak_bytes, sum(member.memory_full_info().pss for member in members))
    return peak_bytes


def run_command(python_path: Path, *arguments: object) -> tuple[float, float, int, bytes]:
    """Return the wall and CPU seconds, the peak resident bytes, and the output of a command."""
    started_at = time.perf_counter()
    command = [python_path, "-m", "fallowmere", *map(str, arguments)]
    with subprocess.Popen(command, stdout=subprocess.PIPE) as process, ThreadPoolExecutor(1) as executor:
        peak_bytes = executor.submit(
            sample_memory, psutil.Process(process.pid), has_ended := threading.Event()
        )
        output, (_, status, usage) = process.stdout.read(), os.wait4(process.pid, 0)
        seconds = time.perf_counter() - started_at
        has_ended.set()
    if status:
        raise SystemExit(f"{command} failed")
    return seconds, usage.ru_utime + usage.ru_stime, max(usage.ru_maxrss << 10, peak_bytes.result()), output


def create_large_bank(source: Path, directory: Path, min_row_count: int) -> tuple[int, int]:
    """Return the number of copies of the training file in the new bank, and its number of rows."""
    table = pq.read_table(source / "train.parquet")
    copies_per_file = -(-FILE_ROW_COUNT // len(table))
    (directory / "train").mkdir(parents=True)
    shutil.copy(source / "validation.parquet", directory)
    pq.write_table(
        pa.concat_tables([table] * copies_per_file), first_path := directory / "train" / "part-0.parquet"
    )
    for index in range(1, file_count := -(-min_row_count // (copies_per_file * len(table)))):
        shutil.copy(first_path, directory / "train" / f"part-{index}.parquet")
    (directory / "train" / "_SUCCESS").touch()
    return file_count * copies_per_file, file_count * copies_per_file * len(table)


@click.command(context_settings={"show_default": True})
@click.argument("run_path", metavar="RUN_DIR", type=click.Path(exists=True, path_type=Path))
@click.argument("data_path", metavar="DATA_DIR", type=click.Path(exists=True, path_type=Path))
@click.option(
    "--rows", "min_row_count", type=click.IntRange(min=0), default=80_000_000, help="0 skips the commands."
)
@click.option("--repeats", "repeat_count", type=click.IntRange(min=1), default=3)
@click.option(
    "--compare", "other_python", type=click.Path(path_type=Path), help="Alternate with its release."
)
def main(
    run_path: Path, data_path: Path, min_row_count: int, repeat_count: int, other_python: Path | None
) -> None:
    """Print one table for the latency, one for the trees, and one for the commands."""
    bank = list_banks(data_path)[0]
    with tempfile.TemporaryDirectory() as directory_name:
        directory, bank_path = Path(directory_name), data_path / bank
        mixture, network, table = directory / "mixture", directory / "network", directory / "bank" / "train"
        api.export_model(run_path, mixture, bank=bank)
        model = load_export(mixture)
        blocks = {name: block for name, block in model.parameters.items() if name not in MEMBER_BLOCKS}
        export_model(replace(model, parameters=blocks), None, network)
        header = ["input", "p50, ms", "p99, ms", "relative difference from predict"]
        print_table(
            "One row of the mixture",
            header,
            measure_latencies(mixture, bank_path / "test.parquet", max(repeat_count, 3)),
        )
        header = ["system", "trees", "mean leaves", "CPU microseconds a row"]
        print_table("Trees alone", header, compare_trees(mixture, bank_path / "train.parquet"))
        if not min_row_count:
            return
        copy_count, row_count = create_large_bank(bank_path, table.parent, min_row_count)
        api.predict_table(mixture, bank_path / "train.parquet", directory / "small.parquet")
        expected = pq.read_table(directory / "small.parquet")["score"].to_numpy()
        state_path = shutil.copytree(run_path / "clients" / bank, directory / "state")
        location = run_path / "bundles" / bank, "--state-directory", state_path, "--data", table.parent
        explain = "explain", *location, "--round", model.header.round
        commands = {
            "predict, network": ("predict", network, table, "--output", directory / "scores.parquet"),
            "predict, mixture": ("predict", mixture, table, "--output", directory / "scores.parquet"),
            "evaluate, mixture": ("evaluate", mixture, "--table", table, "--json"),
            "explain, mixture": explain,
        }
        pythons = {"this": Path(sys.executable)} | ({"other": other_python} if other_python else {})
        run_command(pythons["this"], *explain)  # It indexes the table, as a bank's client would have.
        runs = {(name, release): [] for name in commands for release in pythons}
        runs.pop(("explain, mixture", "other"), None)  # Another release may not read this run's files.
        for _ in range(repeat_count):
            for name, release in runs:
                *figures, output = run_command(pythons[release], *commands[name])
                runs[name, release].append(figures)
                if name == "predict, mixture":
                    scores = pq.read_table(directory / "scores.parquet")["score"].to_numpy()
                    for part in scores.reshape(copy_count, -1):
                        np.testing.assert_allclose(part, expected, rtol=1e-4)
                elif name.startswith("evaluate") and json.loads(output)["row_count"] != row_count:
                    raise SystemExit("evaluate has missed rows")
    print_table(
        f"{row_count:,} rows, {count_cores()} cores; one figure for each run",
        ["command", "release", "million rows a second", "CPU microseconds a row", "peak MB"],
        [
            (
                *key,
                ", ".join(f"{row_count / seconds / 1e6:.2f}" for seconds, _, _ in figures),
                ", ".join(f"{1e6 * seconds / row_count:.2f}" for _, seconds, _ in figures),
                ", ".join(f"{byte_count / 1e6:.0f}" for _, _, byte_count in figures),
            )
            for key, figures in runs.items()
        ],
    )


if __name__ == "__main__":
    main()
