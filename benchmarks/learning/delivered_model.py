"""Whether a run delivers its best model, and whether warm starts keep the quality of their parent.

python -m benchmarks.learning.delivered_model [--seed 100] [--banks 8] [--warm-starts 10]

Every figure is a change of the mean average precision on test tables with 200 frauds a bank. The data is
generated into a temporary directory. Each warm start has another training seed.
"""

import math
import statistics
import tempfile
from collections.abc import Sequence
from dataclasses import dataclass, field
from functools import partial
from itertools import product
from pathlib import Path

import click

from benchmarks.learning.parallel import map_banks, run_parallel_round
from benchmarks.learning.reporting import map_in_processes, print_table
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.privacy.keys import CategoryKey
from fallowmere.protocol.settings import is_final_round
from fallowmere.serving.export import export_model
from fallowmere.stages.states import EVALUATION_ROUNDS_METRIC
from fallowmere.training.blobs import read_model_blob
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

REPORTED_SEEDS, BANK_COUNTS = (0, 1, 2, 3, 4), (60, 22, 8)
TEST_FRAUD_COUNT = 200
FIRST_CHECKPOINT_ROUND, CHECKPOINT_RATIO = 8, 1.2
BANKS_PER_WORKER = 20
SUBSET_CONSORTIUM_SIZE, SUBSET_SIZE = 22, 4


@dataclass
class Consortium:
    """Generated banks under `directory`."""

    directory: Path
    seed: int
    worker_count: int
    run_count: int = field(default=0, init=False)

    def train_model(
        self, parent: Simulator | None = None, bank_ids: Sequence[str] = (), scores_checkpoints: bool = False
    ) -> tuple[Simulator, list[float]]:
        """Return a finished run by `bank_ids`, or by all banks, and the quality of its checkpoints."""
        warm_start = None
        if parent:
            model = read_model_blob(parent.server.export_model(parent.state))
            warm_start = str(export_model(model, None, self.directory / "export")[0])
        simulator = Simulator(
            TrainingSettings(seed=self.seed + 1000 * self.run_count, warm_start=warm_start),
            self.directory / "data",
            self.directory / "cache",
            category_key=CategoryKey.from_seed(self.seed),
            is_masked=True,
        )
        self.run_count += 1
        checkpoints: list[float] = []
        due_round: float = FIRST_CHECKPOINT_ROUND
        while not is_final_round(None, simulator.round, simulator.result.metrics):
            is_training = EVALUATION_ROUNDS_METRIC not in simulator.result.metrics
            is_last = EVALUATION_ROUNDS_METRIC in run_parallel_round(
                simulator, bank_ids or simulator.bank_ids, self.worker_count
            )
            if scores_checkpoints and is_training and (is_last or simulator.round >= due_round):
                checkpoints.append(self.measure_precision(simulator))
                due_round = CHECKPOINT_RATIO * simulator.round
        return simulator, checkpoints

    def measure_precision(self, simulator: Simulator, bank_ids: Sequence[str] = ()) -> float:
        """Return the mean average precision of the simulator's model at `bank_ids`, or at all banks."""
        qualities = map_banks(
            lambda name: simulator.evaluate([name]), bank_ids or simulator.bank_ids, self.worker_count
        )
        return statistics.fmean(quality.mean_average_precision for quality in qualities.values())


def measure_consortium(warm_start_count: int, size_and_seed: tuple[int, int]) -> list[str]:
    """Return one row of the table."""
    bank_count, seed = size_and_seed
    with tempfile.TemporaryDirectory() as directory:
        consortium = Consortium(Path(directory), seed, math.ceil(bank_count / BANKS_PER_WORKER))
        settings = GeneratorSettings(bank_count=bank_count, seed=seed, test_frauds=TEST_FRAUD_COUNT)
        generate_data(consortium.directory / "data", settings, 1)
        first, checkpoints = consortium.train_model(scores_checkpoints=True)
        delivered = consortium.measure_precision(first)
        ratios = [checkpoints[-1] / max(checkpoints), delivered / max(checkpoints)]
        latest, accepted_count = first, 0
        for index in range(warm_start_count):
            click.echo(
                f"{bank_count} banks, seed {seed}: {ratios}; {accepted_count} of {index} accepted", err=True
            )
            latest = consortium.train_model(latest)[0]
            accepted_count += latest.result.metrics["evaluation_share"] > 0
        ratios.append(consortium.measure_precision(latest) / delivered)
        if bank_count == SUBSET_CONSORTIUM_SIZE:
            sizes = {
                name: client.open_bank(first.get_model().scaling).train.negative_count
                for name, client in first.clients.items()
            }
            start = (bank_count - SUBSET_SIZE) // 2
            subset = sorted(sizes, key=sizes.__getitem__)[start : start + SUBSET_SIZE]
            run = consortium.train_model(first, subset)[0]
            ratios.append(
                consortium.measure_precision(run, subset) / consortium.measure_precision(first, subset)
            )
            ratios.append(consortium.measure_precision(run) / delivered)
    changes = [f"{ratio - 1:+.1%}" for ratio in ratios] + [""] * (5 - len(ratios))
    row = [str(bank_count), str(seed), f"{delivered:.4f}", *changes[:3], str(accepted_count), *changes[3:]]
    click.echo(" ".join(row), err=True)
    return row


@click.command(context_settings={"show_default": True})
@click.option("--seed", "seeds", multiple=True, default=REPORTED_SEEDS)
@click.option("--banks", "bank_counts", multiple=True, default=BANK_COUNTS)
@click.option("--warm-starts", "warm_start_count", default=10)
def main(seeds: Sequence[int], bank_counts: Sequence[int], warm_start_count: int) -> None:
    """Print a row for each consortium."""
    header = [
        "Banks",
        "Seed",
        "Delivered AP",
        "Last round against the best",
        "Delivered against the best",
        f"After {warm_start_count} warm starts",
        "Of them accepted",
        f"Warm start by {SUBSET_SIZE} banks, at those",
        "At all banks",
    ]
    rows = map_in_processes(partial(measure_consortium, warm_start_count), product(bank_counts, seeds))
    print_table("The delivered model", header, rows)


if __name__ == "__main__":
    main()
