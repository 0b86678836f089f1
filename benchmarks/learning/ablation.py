"""What each ingredient of the default algorithm gains: the quality with only that one removed."""

import statistics

import click

from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.learning.runs import Run, measure_run
from benchmarks.learning.storage import REFERENCE_BANK_COUNT, REPORTED_SEEDS, Dataset
from fallowmere.training.settings import TrainingSettings

EVALUATED_ROUNDS = (25, 100)
NO_WEIGHTS = {"weighting_step": 0.0, "offsets_step": 0.0}
VARIANTS: dict[str, dict] = {
    "Default": {},
    "No example weights": {"options": NO_WEIGHTS},
    "No hypergradient in the encoder": {"options": {"hypergradient_coefficient": 0.0}},
    # The pure hypergradient needs an accurate auxiliary vector, and diverges once local steps have shrunk.
    "No training loss in the encoder": {"options": {"train_coefficient": 0.0, "local_decay_rounds": 1e9}},
    # With this much damping the step is proportional to the momentum. Its size was tuned on seed 100.
    "No spectral equalization": {"options": {"spectral_damping": 1000.0, "spectral_step": 100.0}},
    "No server momentum": {"options": {"initial_momentum": 0.0, "server_momentum": 0.0}},
    "No variance reduction": {"options": {"correction": 0.0}},
    "Constant local step sizes": {"options": {"local_decay_rounds": 1e9}},
    "No extra steps at large banks": {"options": {"max_step_multiple": 1.0}},
    "Equal weight for all banks": {"options": {"half_importance_batches": 1e-6}},
    "No weight decay": {"options": {"weight_decay": 0.0, "weighting_decay": 0.0}},
    "No input penalty": {"options": {"input_penalty": 0.0}},
    "No embedding penalty": {"options": {"embedding_penalty": 0.0}},
    "No annealing": {"options": {"annealing_start": 1e9}},
    "No embedding": {"options": {"embedding_step": 0.0}},
    "5 local steps": {"local_steps": 5},
    "No compression": {"upload_bits": 32, "download_bits": 32},
}


@click.command()
@click.option("--banks", "bank_count", default=REFERENCE_BANK_COUNT)
@click.option("--seed", "seeds", multiple=True, default=REPORTED_SEEDS)
def main(bank_count: int, seeds: tuple[int, ...]) -> None:
    """Print each variant's mean AP, and the mean and range of its difference from the default."""
    datasets = [Dataset("typical", seed, bank_count) for seed in seeds]
    for dataset in datasets:
        dataset.generate()
    runs = [
        Run(dataset, TrainingSettings(seed=dataset.seed, **changes), EVALUATED_ROUNDS)
        for changes in VARIANTS.values()
        for dataset in datasets
    ]
    results = iter(map_in_processes(measure_run, runs))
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
    print_table(f"Ablation, {bank_count} banks", ["Variant", *header], rows)


if __name__ == "__main__":
    main()
