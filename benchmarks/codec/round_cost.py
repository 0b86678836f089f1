"""Measures the processor time and the bytes of each stage of a round, also with a tenfold table.

Both runs take their rounds alternately in this process. Each bank's view is checked against the server's.

Usage: python -m benchmarks.codec.round_cost DATA_DIR [--rounds N] [--cohort-size N]
"""

import tempfile
import time
from collections import Counter, defaultdict
from collections.abc import Callable
from pathlib import Path
from typing import Any

import click
import msgspec
import numpy as np

from benchmarks.learning.reporting import limit_threads, print_table
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.view_parts import select_parts
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.memory import tune_server_memory
from fallowmere.training.job import create_learner
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator
from fallowmere.training.views import ViewCache

TABLE_FACTORS = (1, 10)


class MeasuredRun:
    """A simulator whose rounds pass through a leaf's sum, the leader's merge and one bank's view cache."""

    def __init__(self, simulator: Simulator) -> None:
        self.simulator = simulator
        self.samples: defaultdict[str, list[float]] = defaultdict(list)
        self._cache = ViewCache()

    def run_round(self, cohort_size: int) -> None:
        """Commit one round and record its costs."""
        simulator, costs = self.simulator, Counter()

        def time_call(stage: str, function: Callable[..., Any], *arguments: object) -> Any:
            start_time = time.process_time()
            result = function(*arguments)
            costs[f"{stage}, ms"] += 1000 * (time.process_time() - start_time)
            return result

        parts = simulator.state.publisher.get_part_blobs()
        time_call("Apply the view at a bank", self._cache.update, simulator.result.view, parts)
        view = time_call("Apply the view at a bank", self._cache.get_view)
        if simulator.round % 10 == 0:
            np.testing.assert_equal(view.arrays, simulator.get_view().arrays)
        leaf_sum, total = IntegerSum(view.header.layout), IntegerSum(view.header.layout)
        for bank_id in simulator.draw_cohort(cohort_size):
            train, private_state = (
                simulator.clients[bank_id].train_on_view,
                simulator.private_states.get(bank_id),
            )
            payload, simulator.private_states[bank_id] = time_call(
                "Train, whole cohort", train, view, private_state
            )
            time_call("Add the uploads", leaf_sum.add_payload, payload)
        serialized = time_call("Serialize and parse the sum", leaf_sum.to_bytes)
        time_call("Serialize and parse the sum", total.add_bytes, serialized, leaf_sum.payload_count)
        assert not time_call("Merge and apply", simulator.commit_sum, total)["skipped"]
        result, parts = simulator.result, simulator.state.publisher.get_part_blobs()
        sizes = {
            "Upload": len(payload),
            "Sum": len(serialized),
            "To a follower": len(result.state) + len(result.view) + sum(map(len, result.new_parts.values())),
        }
        for gap in (1, 20, 100, None):
            digests = select_parts(result.view_parts, simulator.round - gap if gap else -1)
            if gap is None or gap < simulator.round:
                label = f"To a bank with a view of age {gap}" if gap else "To a bank without a view"
                sizes[label] = len(result.view) + sum(len(parts[digest]) for digest in digests)
        for name, value in (
            dict(costs) | {f"{name}, kB": size / 1e3 for name, size in sizes.items()}
        ).items():
            self.samples[name].append(value)


@click.command(help=__doc__)
@click.argument("data_directory", type=Path)
@click.option("--rounds", "round_count", default=120)
@click.option("--cohort-size", default=60)
def main(data_directory: Path, round_count: int, cohort_size: int) -> None:
    """Print the median and, in parentheses, the maximum of each cost."""
    limit_threads()
    tune_server_memory()
    settings, runs = TrainingSettings(model="full"), []
    learner = create_learner(settings, load_schema(data_directory / SCHEMA_FILE_NAME))
    with tempfile.TemporaryDirectory() as cache_directory:
        for factor in TABLE_FACTORS:
            row_count = factor * learner.dimensions.embedding_rows
            resized = learner.resize(msgspec.structs.replace(learner.dimensions, embedding_rows=row_count))
            simulator = Simulator(settings, data_directory, Path(cache_directory), resized)
            simulator.run_round(simulator.draw_cohort(cohort_size))
            runs.append(MeasuredRun(simulator))
        for run in round_count * runs:
            run.run_round(cohort_size)
    for run in runs:
        run.samples["Final model, kB"].append(
            len(run.simulator.server.export_model(run.simulator.state)) / 1e3
        )
    rows = [
        [name, *(f"{np.median(run.samples[name]):,.1f} ({max(run.samples[name]):,.1f})" for run in runs)]
        for name in runs[0].samples
    ]
    print_table("Costs of a round", ["", *(f"Table x{factor}" for factor in TABLE_FACTORS)], rows)


if __name__ == "__main__":
    main()
