"""Joint search over the baselines' options: an evolution strategy with successive halving.

python -m benchmarks.learning.tuning real-typical-100 fedadam fedadam-finetune [--trials 40]

A trial perturbs all options at once around the best trials so far, and stops at the first evaluation at which
it is not among the best recent ones. Trials are stored, so a search resumes. Parallel trials finish in any
order, so two searches differ.
"""

import statistics
from collections.abc import Sequence
from pathlib import Path

import click
import msgspec
import numpy as np

from benchmarks.learning.reporting import map_in_processes, print_table
from benchmarks.learning.runs import create_run, create_simulator, iterate_checkpoints
from benchmarks.learning.storage import Dataset, get_root_directory, parse_dataset
from fallowmere.bilevel.problem import HeadMode
from fallowmere.bilevel.registry import parse_options
from fallowmere.files import write_atomically

Options = dict[str, int | float]

ELITE_COUNT = 6
RECENT_TRIAL_COUNT = 24
PROMOTED_SHARE = 0.4
# These set the length of a run or of an iteration, so trials that differ in them are not comparable.
FIXED_OPTIONS = ("pretraining_rounds", "inner_iterations", "neumann_steps")
PRIVATE_HEAD_OPTIONS = ("head_warmup_steps", "head_fit_steps", "neumann_terms")
# Limits on a bank's compute, which the score does not charge for.
MAX_COUNTS = {
    "head_warmup_steps": 100,
    "head_fit_steps": 400,
    "neumann_terms": 5,
    "outer_steps": 60,
    "gradient_batches": 20,
}


class Trial(msgspec.Struct, frozen=True):
    """Options, and the mean average precision at each evaluation that their run reached."""

    options: Options
    precisions: list[float]

    def get_score(self, evaluation_count: int | None = None) -> float:
        """Return the mean of the first `evaluation_count` precisions, which rewards speed and stability."""
        return statistics.fmean(self.precisions[:evaluation_count])


class Search(msgspec.Struct, frozen=True):
    """The search for one algorithm's defaults in one head mode."""

    dataset: Dataset
    algorithm: str
    head: HeadMode

    @property
    def directory(self) -> Path:
        """The directory with one file for each finished trial."""
        return (
            get_root_directory() / "results" / "tuning" / f"{self.dataset.name}-{self.algorithm}-{self.head}"
        )

    @property
    def evaluated_rounds(self) -> tuple[int, ...]:
        """The rounds after which a trial is evaluated and may be stopped. A FedNest iteration has 7."""
        return (70, 140, 280) if self.algorithm == "fednest" else (20, 40, 80)

    def get_defaults(self) -> Options:
        """Return the default of each searched option."""
        excluded = FIXED_OPTIONS + (PRIVATE_HEAD_OPTIONS if self.head == "global" else ())
        if self.algorithm == "trusted-only":
            excluded += ("half_weight_batches",)
        defaults = msgspec.structs.asdict(parse_options(self.algorithm, self.head, {}))
        return {name: value for name, value in defaults.items() if name not in excluded}

    def load_trials(self) -> list[Trial]:
        """Return the finished trials in the order in which they started."""
        paths = sorted(self.directory.glob("*.json"))
        return [msgspec.json.decode(path.read_bytes(), type=Trial) for path in paths]


def encode_options(options: Options) -> np.ndarray:
    """Return a point of the search space: the logit of each decay and the logarithm of other options."""
    return np.log(
        [value / (1 - value) if name.endswith("_decay") else value for name, value in options.items()]
    )


def decode_options(names: Sequence[str], point: np.ndarray) -> Options:
    """Invert `encode_options`, rounding to two significant digits."""
    options = {}
    for name, value in zip(names, np.exp(point).tolist(), strict=True):
        if name in MAX_COUNTS:
            options[name] = min(max(round(value), 1), MAX_COUNTS[name])
        elif name.endswith("_decay"):
            options[name] = round(max(0.01, 1 - float(f"{1 / (1 + value):.2g}")), 9)
        else:
            options[name] = float(f"{value:.2g}")
    return options


def rank_trials(trials: Sequence[Trial]) -> list[Trial]:
    """Return `trials` with the best first. A stopped trial ranks below all that ran longer."""
    return sorted(trials, key=lambda trial: (len(trial.precisions), trial.get_score()), reverse=True)


def propose_options(defaults: Options, trials: Sequence[Trial], rng: np.random.Generator) -> Options:
    """Return the mean of the best `trials`, plus the difference of two of them, plus Gaussian noise.

    The difference follows directions in which options trade off, such as a local against a server step.
    """
    elite = rank_trials(trials)[: min(ELITE_COUNT, 1 + len(trials) // 6)]
    points = np.array(
        [encode_options(defaults | trial.options) for trial in elite] or [encode_options(defaults)]
    )
    first, second = rng.choice(points, 2)
    noise = rng.uniform(0.2, 0.9) * rng.standard_normal(len(defaults))
    return decode_options(list(defaults), points.mean(axis=0) + 0.6 * (first - second) + noise)


def is_promoted(trial: Trial, trials: Sequence[Trial]) -> bool:
    """Return whether `trial` is in the best `PROMOTED_SHARE` of the recent `trials` that ran as long."""
    count = len(trial.precisions)
    scores = [other.get_score(count) for other in trials if len(other.precisions) >= count]
    if len(scores) < ELITE_COUNT:
        return True  # Otherwise one lucky trial would stop all others.
    return trial.get_score() >= np.quantile(scores[-RECENT_TRIAL_COUNT:], 1 - PROMOTED_SHARE)


def measure_trial(search: Search, options: Options, *, may_stop: bool) -> Trial:
    """Train with `options` up to the last evaluation or, if `may_stop`, until the trial is not promoted."""
    run = create_run(
        search.dataset, search.evaluated_rounds, algorithm=search.algorithm, head=search.head, options=options
    )
    trial = Trial(options, [])
    for checkpoint in iterate_checkpoints(run, create_simulator(run)):
        trial = Trial(options, [*trial.precisions, checkpoint.average_precision])
        if may_stop and not is_promoted(trial, search.load_trials()):
            break
    return trial


def run_trial(job: tuple[Search, int]) -> None:
    """Measure and store the trial with the given index, unless it is stored. Trial 0 has the defaults."""
    search, index = job
    path = search.directory / f"{index:04d}.json"
    if path.exists():
        return
    options = search.get_defaults()
    if index > 0:
        options = propose_options(options, search.load_trials(), np.random.default_rng(index))
    trial = measure_trial(search, options, may_stop=index > 0)
    path.parent.mkdir(parents=True, exist_ok=True)
    write_atomically(path, msgspec.json.encode(trial))


def format_result(search: Search) -> list[object]:
    """Return the table row of a finished search."""
    trials = search.load_trials()
    best = rank_trials(trials)[0]
    precisions = [", ".join(f"{value:.4f}" for value in trial.precisions) for trial in (trials[0], best)]
    return [
        search.algorithm,
        search.head,
        len(trials),
        search.evaluated_rounds,
        *precisions,
        best.options,
    ]


@click.command()
@click.argument("dataset", type=parse_dataset)
@click.argument("algorithms", nargs=-1, required=True)
@click.option("--head", "heads", multiple=True, default=("global", "local"))
@click.option("--trials", "trial_count", default=40, help="For each algorithm and head mode.")
def main(dataset: Dataset, algorithms: Sequence[str], heads: Sequence[HeadMode], trial_count: int) -> None:
    """Tune ALGORITHMS on DATASET, and print their best options."""
    dataset.generate()
    searches = [Search(dataset, algorithm, head) for algorithm in algorithms for head in heads]
    # Interleaving the searches lets each trial see more finished ones.
    map_in_processes(run_trial, [(search, index) for index in range(trial_count) for search in searches])
    header = [
        "Algorithm",
        "Head",
        "Trials",
        "Rounds",
        "AP of trial 0",
        "AP of the best",
        "Best options",
    ]
    print_table("Tuned options", header, map(format_result, searches))


if __name__ == "__main__":
    main()
