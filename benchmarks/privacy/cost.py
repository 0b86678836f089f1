"""Measures the average precision that the vocabulary costs, against a model that reads every plain hash.

Usage: python -m benchmarks.privacy.cost DATA_DIR... [--model small|full] [--rounds N] [--seed S]...
"""

import tempfile
from contextlib import nullcontext
from functools import partial
from pathlib import Path
from unittest.mock import patch

import click

from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from fallowmere.data.vocabulary import Vocabulary
from fallowmere.protocol.settings import DEFAULT_COHORT_SIZE
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

SCORED_BANK_COUNT = 120


def compare_runs(
    data_directory: Path, cache_directory: Path, round_count: int, settings: TrainingSettings
) -> tuple[float, float, int]:
    """Return the mean average precision without and with the vocabulary, and the vocabulary's size."""
    precisions = []
    for encoding in (
        patch.object(Vocabulary, "encode_hashes", lambda _, hashes: hashes.copy()),
        nullcontext(),
    ):
        with encoding:
            simulator = Simulator(settings, data_directory, cache_directory)
            for _ in range(round_count):
                simulator.run_round(simulator.draw_cohort(DEFAULT_COHORT_SIZE))
            precisions.append(
                simulator.evaluate(simulator.bank_ids[:SCORED_BANK_COUNT]).mean_average_precision
            )
    return *precisions, len(simulator.get_model().scaling.vocabulary.values)


@click.command(help=__doc__)
@click.argument("data_directories", nargs=-1, required=True, type=click.Path(exists=True, path_type=Path))
@click.option("--model", default="full")
@click.option("--rounds", "round_count", default=25)
@click.option("--seed", "seeds", type=int, multiple=True, default=(201, 202, 203))
def main(data_directories: tuple[Path, ...], model: str, round_count: int, seeds: tuple[int, ...]) -> None:
    def measure_directory(directory: Path) -> list[str]:
        settings = [TrainingSettings(model=model, seed=seed) for seed in seeds]
        with tempfile.TemporaryDirectory() as cache_directory:
            compare = partial(compare_runs, directory, Path(cache_directory), round_count)
            plain, protected, sizes = zip(*map_in_processes(compare, settings), strict=True)
        changes = [after / before - 1 for before, after in zip(plain, protected, strict=True)]
        columns = (plain, ".4f"), (protected, ".4f"), (changes, "+.1%"), (sizes, ",.0f")
        return [directory.name, *(format_range(*column) for column in columns)]

    header = "data", "plain hashes", "vocabulary", "change", "shared values"
    print_table("Mean average precision", header, map(measure_directory, data_directories))


if __name__ == "__main__":
    main()
