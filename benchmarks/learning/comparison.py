"""Quality and hours to a useful model of every algorithm, against the references.

All algorithms use the same model and codec, and run in two setups: the product's defaults, and their own
best cohort size and bits. A baseline is reported at its best checkpoint of either on the test rows; the
default is reported at the last checkpoint of each.
"""

import itertools
import statistics
from collections.abc import Callable, Iterable, Mapping, Sequence
from dataclasses import dataclass
from typing import NamedTuple

import click

from benchmarks.learning.references import References, measure_references
from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.learning.runs import Checkpoint, Run, find_best_checkpoint, list_evaluated_rounds, measure_run
from benchmarks.learning.setups import ECONOMICAL, STANDARD, Setup
from benchmarks.learning.storage import REFERENCE_BANK_COUNT, REPORTED_SEEDS, Dataset
from benchmarks.learning.usefulness import (
    UsefulnessCriteria,
    compute_hours,
    compute_share_worse,
)
from fallowmere.data.generator.settings import REGIMES
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.training.quality import Quality
from fallowmere.training.settings import TrainingSettings, get_parameter_count

# Rounds are those of the standard cohort.
ROUND_COUNT = 160
FEDNEST_ROUND_COUNT = 560  # 80 iterations of 7 rounds upload as much as 160 rounds of the others.
# The best switch depends on the bytes available, so each is run.
PRETRAINING_ROUNDS = (10, 20, 30, 40, 50, 60, 120)
FINETUNING_ROUNDS = 40
PUBLISHED = ("fedbioacc", "fedbio", "simfbo", "fednest")
SINGLE_LEVEL = ("fedadam-finetune", "trusted-only", "fedadam")
ALGORITHMS = ("default", *PUBLISHED, *SINGLE_LEVEL, "fedavg")


class Method(NamedTuple):
    """An algorithm in the standard setup or in its economical one."""

    algorithm: str
    is_economical: bool

    def get_setup(self, head: str) -> Setup:
        """Return the setup. Its options were tuned for a global head, so private heads do not get them."""
        setup = ECONOMICAL[self.algorithm] if self.is_economical else STANDARD
        return setup if head == "global" else Setup(setup.cohort_size, setup.bits)

    @property
    def label(self) -> str:
        """The name in a table."""
        return f"`{self.algorithm}`, economical" if self.is_economical else f"`{self.algorithm}`"


def list_methods(*algorithms: str) -> list[Method]:
    """Return each of `algorithms` in both setups."""
    return [Method(algorithm, is_economical) for algorithm in algorithms for is_economical in (False, True)]


def list_runs(dataset: Dataset, method: Method, model: str = "small", head: str = "global") -> list[Run]:
    """Return the runs whose checkpoints together represent `method`."""
    setup = method.get_setup(head)

    def create_run(evaluated_rounds: Iterable[int], **options: int) -> Run:
        settings = TrainingSettings(
            algorithm=method.algorithm, head=head, model=model, seed=dataset.seed, options=options
        )
        scaled_rounds = tuple(map(setup.scale_rounds, evaluated_rounds))
        return Run(dataset, setup.apply(settings), scaled_rounds, setup.cohort_size)

    if method.algorithm == "fedadam-finetune":
        offsets = list_evaluated_rounds(FINETUNING_ROUNDS)
        return [
            create_run([switch + offset for offset in offsets], pretraining_rounds=setup.scale_rounds(switch))
            for switch in PRETRAINING_ROUNDS
        ]
    round_count = FEDNEST_ROUND_COUNT if method.algorithm == "fednest" else ROUND_COUNT
    return [create_run(list_evaluated_rounds(round_count))]


def list_baseline_runs(dataset: Dataset, algorithms: Sequence[str], model: str = "small") -> list[Run]:
    """Return the runs of `algorithms` in both setups, with a global head."""
    return [run for method in list_methods(*algorithms) for run in list_runs(dataset, method, model)]


def load_checkpoints(runs: Sequence[Run]) -> list[Checkpoint]:
    """Return the checkpoints of all `runs`, in the order of their bytes."""
    return sorted(itertools.chain(*map(measure_run, runs)), key=lambda checkpoint: checkpoint.total_bytes)


def load_criteria(dataset: Dataset, model: str = "small") -> UsefulnessCriteria:
    """Return what a useful model must reach on `dataset`. Whatever is not on disk is measured first."""
    references = measure_references(dataset, model)
    checkpoints = map_in_processes(measure_run, list_baseline_runs(dataset, SINGLE_LEVEL, model))
    return UsefulnessCriteria(
        references.alone.mean_average_precision,
        references.pooled_clean.mean_average_precision,
        list(itertools.chain(*checkpoints)),
    )


@dataclass(frozen=True)
class SeedResults:
    """Everything that was measured on one data set."""

    references: References
    criteria: UsefulnessCriteria
    parameter_count: int
    published_checkpoints: list[Checkpoint]
    checkpoints: dict[Method, list[Checkpoint]]

    def list_checkpoints(self, methods: Sequence[Method]) -> list[Checkpoint]:
        """Return the checkpoints of all `methods`."""
        return [checkpoint for method in methods for checkpoint in self.checkpoints[method]]

    def get_reported_quality(self, methods: Sequence[Method]) -> Quality:
        """Return the quality at the default's last checkpoint, or at the best of a baseline's `methods`."""
        checkpoints = self.list_checkpoints(methods)
        is_default = methods[0].algorithm == "default"
        return (checkpoints[-1] if is_default else find_best_checkpoint(checkpoints)).quality

    def get_hours(self, checkpoint: Checkpoint) -> float:
        """Return the hours that the run took up to `checkpoint`."""
        return compute_hours(checkpoint.compute_seconds, checkpoint.busiest_bytes, self.parameter_count)

    def matches_best(self, checkpoint: Checkpoint, others: Sequence[Checkpoint]) -> bool:
        """Return whether `checkpoint` closes 95% as much of the gap as the best of `others`.

        The margin keeps noise on a method's plateau from deciding when it first gets there.
        """
        share, best_share = (
            self.criteria.compute_gap_share(item.average_precision)
            for item in (checkpoint, find_best_checkpoint(others))
        )
        return share >= 0.95 * best_share

    def matches_published(self, checkpoint: Checkpoint) -> bool:
        """Return whether `checkpoint` is at the level of the best published bilevel method."""
        return self.matches_best(checkpoint, self.published_checkpoints)

    def matches_baselines(self, checkpoint: Checkpoint) -> bool:
        """Return whether `checkpoint` is at the level of the best bilevel or single-level baseline."""
        return self.matches_best(
            checkpoint, [*self.published_checkpoints, *self.criteria.baseline_checkpoints]
        )

    def is_useful(self, checkpoint: Checkpoint) -> bool:
        """Return whether `checkpoint` meets both conditions."""
        return self.criteria.is_useful(checkpoint.average_precision, checkpoint.total_bytes)

    def find_first_checkpoint(
        self, checkpoints: Sequence[Checkpoint], condition: "Condition"
    ) -> Checkpoint | None:
        """Return the one of `checkpoints` with the fewest hours at which `condition` holds, if any."""
        return min((item for item in checkpoints if condition(self, item)), key=self.get_hours, default=None)


Condition = Callable[[SeedResults, Checkpoint], bool]


def load_results(dataset: Dataset, algorithms: Sequence[str], head: str) -> SeedResults:
    """Return the measurements of `algorithms` on `dataset`."""
    schema = load_schema(dataset.directory / SCHEMA_FILE_NAME)
    return SeedResults(
        measure_references(dataset),
        load_criteria(dataset),
        get_parameter_count(TrainingSettings(), schema),
        load_checkpoints(list_baseline_runs(dataset, PUBLISHED)),
        {item: load_checkpoints(list_runs(dataset, item, head=head)) for item in list_methods(*algorithms)},
    )


def format_quality(seeds: Sequence[SeedResults], qualities: Sequence[Quality]) -> list[str]:
    """Return the quality columns, given one quality for each seed."""
    pairs = list(zip(seeds, qualities, strict=True))
    gap_shares = [seed.criteria.compute_gap_share(quality.mean_average_precision) for seed, quality in pairs]
    worse_shares = [compute_share_worse(quality, seed.references.alone) for seed, quality in pairs]
    return [
        f"{statistics.fmean(quality.mean_average_precision for quality in qualities):.3f}",
        format_range(gap_shares, ".0%"),
        f"{statistics.fmean(quality.p10_average_precision for quality in qualities):.3f}",
        f"{statistics.fmean(quality.mean_recall for quality in qualities):.3f}",
        f"{statistics.fmean(worse_shares):.0%}",
    ]


def format_hours(seed: SeedResults, checkpoints: Sequence[Checkpoint], condition: Condition) -> str:
    """Return the hours and the uploads of all banks after which `condition` first holds, or a dash."""
    first = seed.find_first_checkpoint(checkpoints, condition)
    return "-" if first is None else f"{seed.get_hours(first):.3f} ({first.upload_count})"


def format_speedup(seed: SeedResults, own: Method, baselines: Sequence[Method], condition: Condition) -> str:
    """Return the fewest hours after which one of `baselines` meets `condition`, over those of `own`.

    A baseline that never meets it counts with its whole run, which makes the ratio a lower bound.
    """
    own_first = seed.find_first_checkpoint(seed.checkpoints[own], condition)
    if own_first is None:
        return "-"
    costs = []
    for method in baselines:
        first = seed.find_first_checkpoint(seed.checkpoints[method], condition)
        costs.append((seed.get_hours(first or seed.checkpoints[method][-1]), first is None))
    hours, is_lower_bound = min(costs)
    return f"{'>' if is_lower_bound else ''}{hours / seed.get_hours(own_first):.1f}"


def print_speedups(results: Mapping[str, Sequence[SeedResults]]) -> None:
    """Print by what factor the default is faster than the fastest baseline, for each regime and seed."""
    levels: list[tuple[str, str, Sequence[str], Condition]] = [
        ("useful", "bilevel", PUBLISHED, SeedResults.is_useful),
        ("published level", "bilevel", PUBLISHED, SeedResults.matches_published),
        ("best baseline's level", "all", ALGORITHMS[1:], SeedResults.matches_baselines),
    ]
    standard, economical = list_methods("default")
    rows = []
    for (level, group, algorithms, condition), (regime, seeds) in itertools.product(levels, results.items()):
        pairs = [
            (economical, list_methods(*algorithms)),
            (standard, [Method(algorithm, is_economical=False) for algorithm in algorithms]),
        ]
        cells = [", ".join(format_speedup(seed, *pair, condition) for seed in seeds) for pair in pairs]
        rows.append([level, group, regime, *cells])
    print_table("Speed-up", ["Target", "Baselines", "Regime", "Own setups", "Standard setup for all"], rows)


def format_method(seeds: Sequence[SeedResults], methods: Sequence[Method]) -> list[str]:
    """Return the table row for the best of `methods`."""
    return [
        methods[0].label,
        *format_quality(seeds, [seed.get_reported_quality(methods) for seed in seeds]),
        *(
            ", ".join(format_hours(seed, seed.list_checkpoints(methods), condition) for seed in seeds)
            for condition in (SeedResults.matches_published, SeedResults.is_useful)
        ),
    ]


def print_comparison(title: str, seeds: Sequence[SeedResults], algorithms: Sequence[str]) -> None:
    """Print one regime's table."""
    groups = [[method] for method in list_methods("default") if "default" in algorithms]
    groups += [list_methods(algorithm) for algorithm in algorithms if algorithm != "default"]
    rows = [format_method(seeds, methods) for methods in groups]
    for name in References.__struct_fields__:
        qualities = [getattr(seed.references, name) for seed in seeds]
        rows.append([name.replace("_", " "), *format_quality(seeds, qualities), "", ""])
    header = ["Method", "Mean AP", "Gap closed", "p10 AP", "Recall", "Worse than alone"]
    print_table(title, [*header, "Hours (uploads) to published level", "Hours (uploads) to useful"], rows)


@click.command()
@click.argument("algorithms", nargs=-1, type=click.Choice(ALGORITHMS))
@click.option("--regime", "regimes", multiple=True, default=tuple(REGIMES), type=click.Choice(list(REGIMES)))
@click.option("--seed", "seeds", multiple=True, default=REPORTED_SEEDS)
@click.option("--banks", "bank_count", default=REFERENCE_BANK_COUNT)
@click.option("--head", default="global", type=click.Choice(["global", "local"]))
def main(
    algorithms: Sequence[str], regimes: Sequence[str], seeds: Sequence[int], bank_count: int, head: str
) -> None:
    """Compare ALGORITHMS, by default all. The levels that they must reach always come from a global head."""
    algorithms = algorithms or ALGORITHMS
    datasets = [Dataset(regime, seed, bank_count) for regime in regimes for seed in seeds]
    for dataset in datasets:
        dataset.generate()
    map_in_processes(measure_references, datasets)
    jobs = dict.fromkeys(
        [
            *itertools.product(list_methods(*algorithms), [head]),
            *itertools.product(list_methods(*PUBLISHED, *SINGLE_LEVEL), ["global"]),
        ]
    )
    runs = [run for dataset in datasets for item, mode in jobs for run in list_runs(dataset, item, head=mode)]
    map_in_processes(measure_run, runs)
    results = {
        regime: [load_results(dataset, algorithms, head) for dataset in datasets if dataset.regime == regime]
        for regime in regimes
    }
    for regime, seed_results in results.items():
        print_comparison(f"{regime}, {head} head", seed_results, algorithms)
    if set(algorithms) == set(ALGORITHMS):
        print_speedups(results)


if __name__ == "__main__":
    main()
