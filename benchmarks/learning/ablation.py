"""What each ingredient of the default algorithm gains: the quality with only that one removed."""

import statistics

import click

from benchmarks.learning.reporting import format_range, print_table
from benchmarks.learning.runs import create_run, map_runs, measure_run
from benchmarks.learning.storage import Dataset, parse_dataset

EVALUATED_ROUNDS = (40, 80)
VARIANTS: dict[str, dict[str, float]] = {
    "Default": {},
    # With this much damping the step follows the gradient, and `max_change` sets its size.
    "No preconditioner": {"damping": 30.0, "server_step": 3000.0},
    "No server momentum": {"momentum": 0.0},
    "No source weights": {"source_step": 0.0},
    "No hypergradient in the encoder": {"trusted_weight": 0.0},
    "No variance reduction": {"correction": 0.0},
    "No local steps on the shared blocks": {"local_step": 0.0},
    "No tables": {"table_step": 0.0},
    "No priors": {"prior_scale": 1e-3},
}


@click.command()
@click.argument("datasets", nargs=-1, required=True, type=parse_dataset)
def main(datasets: tuple[Dataset, ...]) -> None:
    """Print each variant's mean AP, and the mean and range of its difference from the default."""
    for dataset in datasets:
        dataset.generate()
    runs = [
        create_run(dataset, EVALUATED_ROUNDS, options=options)
        for options in VARIANTS.values()
        for dataset in datasets
    ]
    results = iter(map_runs(measure_run, runs))
    checkpoints = {variant: [next(results) for _ in datasets] for variant in VARIANTS}
    rows = []
    for variant, by_seed in checkpoints.items():
        row = [variant]
        for index in range(len(EVALUATED_ROUNDS)):
            values, defaults = (
                [run[index].average_precision for run in group] for group in (by_seed, checkpoints["Default"])
            )
            differences = [value - default for value, default in zip(values, defaults, strict=True)]
            row += [f"{statistics.fmean(values):.3f}", format_range(differences, "+.3f")]
        rows.append(row)
    header = [cell for count in EVALUATED_ROUNDS for cell in (f"AP, round {count}", "Difference")]
    print_table("Ablation", ["Variant", *header], rows)


if __name__ == "__main__":
    main()
