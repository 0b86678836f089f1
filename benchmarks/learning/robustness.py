"""What dropout, wrong label columns, uninformative columns and its own stopping rule cost the default.

python -m benchmarks.learning.robustness dropout|wrong-labels|columns|stopping DATASET...
"""

from collections.abc import Callable, Sequence

import click
import numpy as np
from msgspec.structs import replace

from benchmarks.learning.references import measure_pooled
from benchmarks.learning.reporting import print_table
from benchmarks.learning.runs import (
    Run,
    create_run,
    find_best_checkpoint,
    list_misconfigured_banks,
    map_runs,
    measure_run,
)
from benchmarks.learning.storage import Dataset, parse_dataset
from fallowmere.data.files.layout import list_banks
from fallowmere.protocol.settings import MAX_AUTOMATIC_ROUND_COUNT

DROPOUT_RATE = 0.3
STOPPING_EVALUATED_ROUNDS = tuple(range(5, MAX_AUTOMATIC_ROUND_COUNT, 5))


def format_change(before: float, after: float) -> str:
    """Return two average precisions and their relative difference."""
    return f"{before:.4f} to {after:.4f} ({after / before - 1:+.1%})"


def format_final_change(*runs: Run) -> str:
    """Return the change in final quality between two runs."""
    return format_change(*(measure_run(run)[-1].average_precision for run in runs))


def format_wrong_labels(*runs: Run) -> str:
    """Return the change between two runs at the banks that use the right label column."""
    excluded = list_misconfigured_banks(list_banks(runs[0].dataset.directory))
    qualities = [measure_run(run)[-1].quality.banks for run in runs]
    bank_ids = [name for name in qualities[0] if name not in excluded]
    return format_change(
        *(np.mean([banks[name].average_precision for name in bank_ids]) for banks in qualities)
    )


def format_columns(*runs: Run) -> str:
    """Return the change between two runs, and that of pooled LightGBM between their data sets."""
    trees = [measure_pooled(run.dataset)[0].by_model["LightGBM"] for run in runs]
    return f"{format_final_change(*runs)}; LightGBM {format_change(*trees)}"


def format_stopping(run: Run) -> str:
    """Return the change from the best evaluated round to the delivered model."""
    checkpoints = measure_run(run)
    peak, final = find_best_checkpoint(checkpoints), checkpoints[-1]
    change = format_change(peak.average_precision, final.average_precision)
    return f"{change}, rounds {peak.round_count} and {final.round_count}"


# The runs for a data set, and the function that compares them.
EXPERIMENTS: dict[str, tuple[Callable[[Dataset], list[Run]], Callable[..., str]]] = {
    "dropout": (
        lambda dataset: [create_run(dataset), replace(create_run(dataset), dropout_rate=DROPOUT_RATE)],
        format_final_change,
    ),
    "wrong-labels": (
        lambda dataset: [
            replace(create_run(dataset), omits_misconfigured=True),
            create_run(replace(dataset, regime="misconfigured")),
        ],
        format_wrong_labels,
    ),
    "columns": (
        lambda dataset: [create_run(dataset), create_run(replace(dataset, regime="wide"))],
        format_columns,
    ),
    "stopping": (
        lambda dataset: [replace(create_run(dataset), evaluated_rounds=STOPPING_EVALUATED_ROUNDS)],
        format_stopping,
    ),
}


@click.command()
@click.argument("experiment", type=click.Choice(list(EXPERIMENTS)))
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
def main(experiment: str, datasets: Sequence[Dataset]) -> None:
    """Print the change in mean average precision. wrong-labels and columns need typical DATASETS."""
    list_runs, format_result = EXPERIMENTS[experiment]
    runs = [run for dataset in datasets for run in list_runs(dataset)]
    for run in runs:
        run.dataset.generate()
    map_runs(measure_run, runs)
    rows = [[dataset.name, format_result(*list_runs(dataset))] for dataset in datasets]
    print_table(experiment, ["Data", "Mean AP"], rows)


if __name__ == "__main__":
    main()
