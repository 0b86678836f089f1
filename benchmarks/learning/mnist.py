"""FedNest's hyper-representation task on non-iid MNIST.

100 clients hold two label-sorted shards each, 20% of which is their validation set, and 10 take part in a
round.
"""

from dataclasses import dataclass

import click
import numpy as np

from benchmarks.learning.mnist_data import Digits, load_mnist
from benchmarks.learning.mnist_problem import ENCODER_SHAPES, DigitProblem, ForwardPass, initialize_parameters
from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.learning.storage import REPORTED_SEEDS, load_or_compute
from fallowmere.bilevel.default.structure import Structure
from fallowmere.bilevel.problem import ENCODER
from fallowmere.bilevel.registry import create_algorithm
from tests.support.federation import Federation

CLIENT_COUNT, COHORT_SIZE, SHARD_SIZE, VALIDATION_SIZE = 100, 10, 300, 120


@dataclass(frozen=True)
class Method:
    """An algorithm's settings. A new cohort is drawn in the rounds `cohort_rounds` of each `period`."""

    algorithm: str
    local_steps: int
    options: dict[str, float]
    evaluated_rounds: tuple[int, ...]
    period: int = 1
    cohort_rounds: tuple[int, ...] = (0,)


def configure_fednest(outer_steps: int) -> Method:
    """Return the published settings: T = 1, N = 5, five inner epochs, one cohort each for y and for x.

    The published Neumann step is 0.01, but the authors' code averages the partial sums, which leaves 3.28
    of the 6 terms. `auxiliary_step` gives the plain series that same total weight.
    """
    options = {
        "encoder_step": 0.01,
        "head_step": 0.01,
        "auxiliary_step": 0.0055,
        "auxiliary_radius": 1e6,
        "neumann_steps": 5,
        "outer_steps": outer_steps,
        "gradient_batches": 8,
        "average_decay": 0.0,
    }
    return Method(
        "fednest", 40, options, (100, 200, 400, 1000, 2000, 3000, 4000), period=10, cohort_rounds=(0, 2)
    )


METHODS = {
    "fednest-1": configure_fednest(1),
    "fednest-5": configure_fednest(5),
    "default": Method("default", 20, {}, (25, 50, 100, 200, 400)),
}


def create_clients(digits: Digits, rng: np.random.Generator) -> list[DigitProblem]:
    """Deal two shards of the label-sorted digits to each client."""
    shards = np.argsort(digits.labels, kind="stable").reshape(-1, SHARD_SIZE)
    shares = rng.permuted(rng.permutation(shards).reshape(CLIENT_COUNT, -1), axis=1)
    return [
        DigitProblem(digits[share[VALIDATION_SIZE:]], digits[share[:VALIDATION_SIZE]]) for share in shares
    ]


def train_classifier(method: Method, seed: int) -> dict[int, float]:
    """Return the test accuracy in percent after each of the method's evaluated rounds."""
    rng = np.random.default_rng(seed)
    train, test = load_mnist()
    algorithm = create_algorithm(
        method.algorithm, "global", method.local_steps, method.options, Structure({ENCODER: ENCODER_SHAPES})
    )
    federation = Federation(algorithm, create_clients(train, rng), initialize_parameters(rng), seed)
    accuracies = {}
    for round_index in range(method.evaluated_rounds[-1]):
        if round_index % method.period in method.cohort_rounds:
            cohort = rng.choice(CLIENT_COUNT, COHORT_SIZE, replace=False)
        federation.run_round(cohort)
        if round_index + 1 in method.evaluated_rounds:
            predictions = ForwardPass(federation.personalize(0), (test, 1.0)).probabilities.argmax(axis=1)
            accuracies[round_index + 1] = 100 * float(np.mean(predictions == test.labels))
            print(
                f"{method.algorithm} seed {seed} round {round_index + 1}: {accuracies[round_index + 1]:.2f}%",
                flush=True,
            )
    return accuracies


def measure_accuracy(job: tuple[Method, int]) -> dict[str, float]:
    """Return `train_classifier`, from disk if it has been measured."""
    return load_or_compute("mnist", job, dict[str, float], lambda: train_classifier(*job))


@click.command()
@click.argument("names", nargs=-1, type=click.Choice(list(METHODS)))
@click.option("--seed", "seeds", multiple=True, default=REPORTED_SEEDS)
def main(names: tuple[str, ...], seeds: tuple[int, ...]) -> None:
    """Print the test accuracy of the methods NAMES, by default of all: mean and range over the seeds."""
    names = names or tuple(METHODS)
    results = iter(
        map_in_processes(measure_accuracy, [(METHODS[name], seed) for name in names for seed in seeds])
    )
    rows = []
    for name in names:
        runs = [next(results) for _ in seeds]
        rows += [[name, count, format_range([run[count] for run in runs], ".1f")] for count in runs[0]]
    print_table("MNIST hyper-representation", ["Method", "Rounds", "Accuracy, %"], rows)


if __name__ == "__main__":
    main()
