"""Client drift: 20 local steps on heterogeneous quadratics, against the exact hypergradient.

A cohort's error is drift plus sampling noise. `--stateless` isolates the drift of a small cohort: all banks
take part, so there is no sampling noise, but none keeps its cached direction.
"""

import random
from functools import partial
from typing import Any

import click
import msgspec
import numpy as np

from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.learning.storage import REPORTED_SEEDS, load_or_compute
from fallowmere.bilevel.registry import create_algorithm
from fallowmere.protocol.selection import Selector
from tests.support.federation import Federation
from tests.support.quadratic import (
    DEFAULT_OPTIONS,
    compute_hypergradient,
    compute_outer_loss,
    create_banks,
    create_point,
    get_point,
    join_outer,
)

LOCAL_STEPS = 20
OUTER_STEP, INNER_STEP = 0.01, 0.05
PUBLISHED_OPTIONS = {
    "encoder_step": OUTER_STEP,
    "embedding_step": OUTER_STEP,
    "weighting_step": OUTER_STEP,
    "head_step": INNER_STEP,
    "auxiliary_step": INNER_STEP,
    "auxiliary_radius": 1e3,
}
METHODS = {
    "Uncorrected local steps (FedBiO)": ("fedbio", PUBLISHED_OPTIONS),
    "FedBiOAcc": ("fedbioacc", PUBLISHED_OPTIONS | {"fresh_weight": 0.1, "schedule_steps": 4000}),
    "Default without variance reduction": ("default", DEFAULT_OPTIONS | {"correction": 0.0}),
    "Default": ("default", DEFAULT_OPTIONS),
}


class DriftResult(msgspec.Struct, frozen=True):
    """The first two fields are means over the last tenth of the run, relative to the initial hypergradient.

    Attributes:
        estimate_error: The distance from the mean outer direction at the server's (x, y, v) to the exact
            hypergradient at x.
        hypergradient_norm: The norm of the exact hypergradient at x.
        excess_loss: The final outer loss above its minimum, as a share of the initial excess.
        largest_rise: The largest increase of that share from one round to the next, in the second half.
    """

    estimate_error: float
    hypergradient_norm: float
    excess_loss: float
    largest_rise: float


def compute_minimum_loss(banks: list, size: int) -> float:
    """Return the minimum of the outer loss, whose gradient is affine in x."""
    offset = compute_hypergradient(banks, "global", np.zeros(size))
    hessian = np.array([compute_hypergradient(banks, "global", unit) - offset for unit in np.eye(size)])
    return compute_outer_loss(banks, "global", np.linalg.solve(hessian, -offset))


def simulate_drift(
    method: str, seed: int, bank_count: int, cohort_size: int, round_count: int, is_stateless: bool
) -> DriftResult:
    """Train one of METHODS with one seed and a global head."""
    name, options = METHODS[method]
    if name == "default":
        options = options | {"max_rounds": round_count}
    rng = np.random.default_rng(seed)
    banks, start = create_banks(rng, bank_count), create_point(rng)
    federation = Federation(create_algorithm(name, "global", LOCAL_STEPS, options), banks, start)
    losses, errors, norms = [compute_outer_loss(banks, "global", join_outer(start))], [], []
    selector = Selector(random.Random(seed), [str(index) for index in range(bank_count)])
    for round_index in range(round_count):
        federation.run_round([int(bank) for bank in selector.select_cohort(cohort_size)])
        if is_stateless:
            federation.discard_private_states()
        point = get_point(federation)
        x = join_outer(point)
        losses.append(compute_outer_loss(banks, "global", x))
        if round_index >= 0.9 * round_count:
            exact = compute_hypergradient(banks, "global", x)
            estimate = np.mean([join_outer(bank.compute_directions(point, 0)) for bank in banks], axis=0)
            errors.append(np.linalg.norm(estimate - exact))
            norms.append(np.linalg.norm(exact))
    initial_norm = np.linalg.norm(compute_hypergradient(banks, "global", join_outer(start)))
    excess = np.array(losses) - compute_minimum_loss(banks, len(x))
    excess /= excess[0]
    largest_rise = max(np.diff(excess[round_count // 2 :]).max(), 0)
    figures = (np.mean(errors) / initial_norm, np.mean(norms) / initial_norm, excess[-1], largest_rise)
    return DriftResult(*map(float, figures))


def measure_drift(job: tuple[str, int], **setting: Any) -> DriftResult:
    """Return `simulate_drift`, from disk if it has been measured."""
    key = (job, METHODS[job[0]], setting)
    return load_or_compute("drift", key, DriftResult, lambda: simulate_drift(*job, **setting))


@click.command()
@click.option("--banks", "bank_count", default=1000)
@click.option("--cohort", "cohort_size", type=int, help="By default all banks.")
@click.option("--rounds", "round_count", default=100)
@click.option("--stateless", "is_stateless", is_flag=True, help="Discard what banks keep between rounds.")
@click.option("--seed", "seeds", multiple=True, default=REPORTED_SEEDS)
def main(
    bank_count: int, cohort_size: int | None, round_count: int, is_stateless: bool, seeds: tuple[int, ...]
) -> None:
    """Print each method's error: the mean over the seeds, and the range."""
    cohort_size = cohort_size or bank_count
    measure = partial(
        measure_drift,
        bank_count=bank_count,
        cohort_size=cohort_size,
        round_count=round_count,
        is_stateless=is_stateless,
    )
    results = iter(map_in_processes(measure, [(method, seed) for method in METHODS for seed in seeds]))
    rows = []
    for method in METHODS:
        columns = zip(*(msgspec.structs.astuple(next(results)) for _ in seeds), strict=True)
        rows.append([method, *(format_range(values, ".1e") for values in columns)])
    header = ["Method", "Estimate error", "Hypergradient norm", "Excess loss", "Largest rise"]
    title = f"Drift, {bank_count} banks, cohort {cohort_size}, {round_count} rounds"
    print_table(f"{title}, stateless" if is_stateless else title, header, rows)


if __name__ == "__main__":
    main()
