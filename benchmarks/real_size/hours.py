"""Hours to a useful model in runs of `benchmarks.performance.host` on the banks of `real_size.data`.

python -m benchmarks.real_size.hours [RUN_DIR] [--seed 0]

It needs the extracts of all banks, with the results of `real_size.alone`. Pooled clean labels and the
single-level baselines are first trained on the extracts, unless their results are stored.
"""

from collections.abc import Callable
from functools import partial
from operator import call
from pathlib import Path

import click
from msgspec.structs import replace

from benchmarks.cluster.hours import print_hours
from benchmarks.learning.comparison import SINGLE_LEVEL, Method, list_runs, load_checkpoints
from benchmarks.learning.references import Consortium, Recipe
from benchmarks.learning.reporting import map_in_processes, print_table
from benchmarks.learning.runs import Run, find_best_checkpoint, measure_run
from benchmarks.learning.storage import load_or_compute
from benchmarks.learning.usefulness import UsefulnessCriteria
from benchmarks.performance.report import read_launch_time
from benchmarks.real_size.alone import compute_alone_precision
from benchmarks.real_size.data import CLEAN, MODEL_NAME, Extract, bank_count_option, seed_option
from fallowmere.bilevel.problem import EMBEDDING, ENCODER, HEAD
from fallowmere.data.layout import list_banks
from fallowmere.training.quality import Quality

# Tuned on seed 100 (journal/main-job.md).
POOLED_CLEAN = Recipe({ENCODER: 1e-3, EMBEDDING: 1e-3, HEAD: 1e-3}, (160_000, 240_000, 320_000), 0.998)


def measure_pooled_clean(extract: Extract) -> list[Quality]:
    """Return the quality at each stopping point of one model for the true labels of all banks."""
    clean = replace(extract, labels=CLEAN)
    return load_or_compute(
        "references",
        (clean, POOLED_CLEAN),
        list[Quality],
        lambda: Consortium(clean, MODEL_NAME).measure_pooled(
            clean.directory, clean.cache_directory, POOLED_CLEAN
        ),
    )


def measure_criteria(extract: Extract) -> UsefulnessCriteria:
    """Return and print what a useful model must reach."""
    map_in_processes(extract.index_bank, list_banks(extract.directory))
    runs: dict[str, list[Run]] = {
        name: list_runs(extract, Method(name, is_economical=False), MODEL_NAME) for name in SINGLE_LEVEL
    }
    all_runs = [run for group in runs.values() for run in group]
    jobs: list[Callable[[], object]] = [partial(measure_run, run) for run in all_runs]
    map_in_processes(call, [partial(measure_pooled_clean, extract), *jobs])
    criteria = UsefulnessCriteria(
        compute_alone_precision(extract),
        max(quality.mean_average_precision for quality in measure_pooled_clean(extract)),
        load_checkpoints(all_runs),
    )
    rows = [("each bank alone", criteria.alone), ("pooled clean labels", criteria.pooled)]
    rows += [
        (name, find_best_checkpoint(load_checkpoints(group)).average_precision)
        for name, group in runs.items()
    ]
    print_table("References", ["method", "best mean AP"], [(name, f"{value:.4f}") for name, value in rows])
    return criteria


@click.command(context_settings={"show_default": True})
@click.argument("run_path", metavar="[RUN_DIR]", required=False, type=click.Path(exists=True, path_type=Path))
@bank_count_option
@seed_option
def main(run_path: Path | None, bank_count: int, seed: int) -> None:
    """Print the references, then the checkpoints of RUN_DIR, which holds the directories of all machines."""
    extract = Extract(seed=seed, bank_count=bank_count)
    criteria = measure_criteria(extract)
    if run_path:
        print_hours(run_path, read_launch_time(run_path), extract, criteria)


if __name__ == "__main__":
    main()
