"""The default against the references and the single-level baselines, and in each head mode.

python -m benchmarks.learning.comparison real-typical-0 typical-0 ulb-0
"""

from collections.abc import Sequence

import click

from benchmarks.learning.references import USEFUL_GAP_SHARE, measure_references
from benchmarks.learning.reporting import print_table
from benchmarks.learning.runs import Checkpoint, Run, create_run, find_best_checkpoint, map_runs, measure_run
from benchmarks.learning.scores import (
    compute_mean_interval,
    compute_share_significantly_worse,
    count_banks_significantly_worse,
    read_test_labels,
    resample_differences,
    unpack_scores,
)
from benchmarks.learning.storage import Dataset, parse_dataset

HEAD_MODES = ("global", "local")
# `simulate` fine-tunes in the last 20 rounds of a run, so fine-tuning has a short run and a long one.
BASELINE_ROUNDS = (
    ("fedadam", (10, 20, 40, 80, 150)),
    ("fedadam-finetune", (70, 80)),
    ("fedadam-finetune", (140, 150)),
)


def list_baseline_runs(dataset: Dataset) -> list[Run]:
    """Return the runs of the single-level baselines, with the default's cohort size."""
    return [
        create_run(dataset, rounds, algorithm=algorithm, head=head)
        for algorithm, rounds in BASELINE_ROUNDS
        for head in HEAD_MODES
    ]


def find_useful_round(
    checkpoints: Sequence[Checkpoint], threshold: float, baseline_checkpoints: Sequence[Checkpoint]
) -> int | None:
    """Return the first round that reaches `threshold` and beats all baselines up to that round."""
    for checkpoint in checkpoints:
        earlier = [other for other in baseline_checkpoints if other.round_count <= checkpoint.round_count]
        precision = checkpoint.average_precision
        if precision >= threshold and all(precision > other.average_precision for other in earlier):
            return checkpoint.round_count
    return None


def compare_methods(dataset: Dataset) -> dict[str, object]:
    """Return the cells of a data set's table row, by column name."""
    references, labels = measure_references(dataset), read_test_labels(dataset)
    head_runs, baseline_runs = (
        [create_run(dataset, head=head) for head in HEAD_MODES],
        list_baseline_runs(dataset),
    )
    shared, private, *baselines = map_runs(measure_run, [*head_runs, *baseline_runs])
    default = private if create_run(dataset).settings.head_mode == "local" else shared
    final, baseline_checkpoints = default[-1], [checkpoint for run in baselines for checkpoint in run]
    fedadam = find_best_checkpoint(
        [measure_run(run)[-1] for run in baseline_runs if run.settings.algorithm == "fedadam"]
    )
    over_alone, over_fedadam = (
        resample_differences(labels, unpack_scores(final.scores), unpack_scores(other.scores))
        for other in (references.alone, fedadam)
    )
    precisions = {
        "Alone": references.alone,
        "Pooled": references.pooled,
        "Pooled, global": references.pooled_global,
        "FedAdam": fedadam,
        "Best baseline": find_best_checkpoint(baseline_checkpoints),
        "Round 80": [checkpoint for checkpoint in default if checkpoint.round_count <= 80][-1],
        "Default": final,
        "Global": shared[-1],
        "Local": private[-1],
    }
    threshold = references.compute_threshold(USEFUL_GAP_SHARE)
    return {
        "Data": dataset.name,
        **{name: f"{result.average_precision:.4f}" for name, result in precisions.items()},
        "Useful in round": find_useful_round(default, threshold, baseline_checkpoints) or "-",
        "Last round": final.round_count,
        "Gap closed": f"{references.compute_gap_share(final.average_precision):.0%}",
        "Significantly worse than alone": f"{compute_share_significantly_worse(over_alone):.1%}",
        "Banks after Holm's correction": count_banks_significantly_worse(over_alone),
        "Over FedAdam": "{:+.3f} to {:+.3f}".format(*compute_mean_interval(over_fedadam)),
        "p10 AP": f"{final.quality.p10_average_precision:.3f}",
        "Recall": f"{final.quality.mean_recall:.3f}",
        "Calibration": f"{final.quality.calibration_ratio:.2f}",
        "Bank seconds": f"{final.bank_seconds:.3f}",
        "Busiest MB": f"{final.busiest_bytes / 1e6:.2f}",
    }


@click.command()
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
def main(datasets: Sequence[Dataset]) -> None:
    """Print one row for each of DATASETS, which are named [real-]REGIME-SEED[-BANK_COUNT]."""
    rows = [compare_methods(dataset) for dataset in datasets]
    print_table("Comparison", list(rows[0]), [row.values() for row in rows])


if __name__ == "__main__":
    main()
