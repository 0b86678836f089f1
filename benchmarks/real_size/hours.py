"""Hours to a useful model in runs of `benchmarks.performance.host` on the banks of `real_size.data`.

python -m benchmarks.real_size.hours [RUN_DIR] [--seed 0]

It needs the extracts of all banks, with the results of `real_size.alone`. Pooled clean labels and the
single-level baselines are first trained on the extracts, unless their results are stored.
"""

import itertools
from functools import partial
from operator import call
from pathlib import Path

import click
from msgspec.structs import replace

from benchmarks.cluster.hours import print_hours
from benchmarks.learning.comparison import (
    FINETUNING_ROUNDS,
    SINGLE_LEVEL,
    list_baseline_runs,
)
from benchmarks.learning.references import Consortium, Recipe
from benchmarks.learning.reporting import map_in_processes, print_table
from benchmarks.learning.runs import Run, find_best_checkpoint, list_evaluated_rounds, measure_run
from benchmarks.learning.storage import load_or_compute
from benchmarks.learning.usefulness import UsefulnessCriteria
from benchmarks.performance.report import read_launch_time
from benchmarks.real_size.alone import compute_alone_precision
from benchmarks.real_size.data import CLEAN, MODEL_NAME, Extract, bank_count_option, seed_option
from fallowmere.bilevel.problem import EMBEDDING, ENCODER, HEAD
from fallowmere.data.layout import list_banks
from fallowmere.training.quality import Quality
from fallowmere.training.settings import TrainingSettings

# Tuned on seed 100 (journal/main-job.md).
POOLED_CLEAN = Recipe({ENCODER: 1e-3, EMBEDDING: 1e-3, HEAD: 1e-3}, (160_000, 240_000, 320_000), 0.998)
# A global head takes hundreds of rounds at this size, so the best baseline gets as many.
LATE_PRETRAINING_ROUNDS = (960, 480, 240)
PRIVATE_HEAD_ROUNDS = (*list_evaluated_rounds(160), 240, 320)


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


def list_single_level_runs(extract: Extract) -> list[Run]:
    """Return the usual baselines, longest first, with later fine-tuning and with private heads too."""
    settings = TrainingSettings(algorithm="fedadam-finetune", model=MODEL_NAME, seed=extract.seed)
    late_runs = [
        Run(
            extract,
            replace(settings, options={"pretraining_rounds": switch}),
            tuple(switch + offset for offset in list_evaluated_rounds(FINETUNING_ROUNDS)),
        )
        for switch in LATE_PRETRAINING_ROUNDS
    ]
    private_run = Run(extract, replace(settings, algorithm="fedadam", head="local"), PRIVATE_HEAD_ROUNDS)
    return [*late_runs, private_run, *list_baseline_runs(extract, SINGLE_LEVEL, MODEL_NAME)]


def measure_criteria(extract: Extract) -> UsefulnessCriteria:
    """Return and print what a useful model must reach."""
    map_in_processes(extract.index_bank, list_banks(extract.directory))
    runs = list_single_level_runs(extract)
    pooled_qualities, *checkpoint_lists = map_in_processes(
        call, [partial(measure_pooled_clean, extract), *(partial(measure_run, run) for run in runs)]
    )
    criteria = UsefulnessCriteria(
        compute_alone_precision(extract),
        max(quality.mean_average_precision for quality in pooled_qualities),
        list(itertools.chain(*checkpoint_lists)),
    )
    rows = [("each bank alone", "", "", criteria.alone), ("pooled clean labels", "", "", criteria.pooled)]
    for run, best in zip(runs, map(find_best_checkpoint, checkpoint_lists), strict=True):
        name = f"`{run.settings.algorithm}`, {run.settings.head} head"
        rows.append((name, run.cohort_size, best.round_count, best.average_precision))
    print_table(
        "References",
        ["method", "cohort", "best round", "mean AP"],
        [(*cells, f"{precision:.4f}") for *cells, precision in rows],
    )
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
