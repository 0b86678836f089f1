"""The duration of rounds on the reference network in virtual time, under churn and faults of an aggregator.

python -m benchmarks.round_simulation [--banks 600] [--rounds 100] [--trials 3] [--case healthy]
"""

from concurrent.futures import ProcessPoolExecutor
from functools import partial
from typing import Any

import click
import numpy as np

from benchmarks.learning.reporting import print_table
from fallowmere.concurrency import count_cores
from tests.simulation.reference import FAULT_ROUND, FIRST_TIMED_ROUND, SERVER_FAULTS, ReferenceWorld, Workload
from tests.simulation.scenario import FIRST_RUN

CASES: dict[str, dict[str, Any]] = {
    "healthy": {},
    "dropout": {"dropout_rate": 0.3},
    "slow_banks": {"slow_share": 0.1},
    "groups": {"has_groups": True},
    "groups_uneven": {"has_groups": True, "is_uneven": True},
    "groups_dropout": {"has_groups": True, "dropout_rate": 0.3},
    "groups_slow_banks": {"has_groups": True, "slow_share": 0.1},
    "groups_of_120": {"has_groups": True, "cohort_size": 120},
    "groups_of_240": {"has_groups": True, "cohort_size": 240},
    "four_runs": {"has_groups": True, "run_count": 4},
    "slow_links": {"has_groups": True, "aggregator_bytes_per_second": 1.25e6},
    "four_runs_on_full_links": {"has_groups": True, "run_count": 4, "aggregator_bytes_per_second": 30e6},
    **{fault: {"fault": fault} for fault in SERVER_FAULTS},
}
HEADER = [
    "case",
    "p50",
    "p99",
    "worst",
    "fault's cost",
    "banks a round",
    "never merged",
    "suspensions",
    "slow banks' turns",
    "far banks' turns",
    "computed / merged",
]


def measure_trial(workload: Workload, seed: int) -> list[float]:
    """Return the figures of `HEADER`. With a fault, they are of the rounds from `FAULT_ROUND` on.

    A kind of banks' turns are its share of the contributions, divided by its share of the banks.
    """
    world = ReferenceWorld(workload, seed)
    if violations := world.run_checks(seed, {}).violations:
        raise click.ClickException(f"{workload}, seed {seed}: {violations}")
    first_round = FAULT_ROUND if workload.fault else FIRST_TIMED_ROUND
    seconds = np.array(world.list_round_seconds()[first_round:])
    commits = world.history.select_run(FIRST_RUN).commits
    cohorts = [{entry.bank for entry in record.contributions} for _, record in commits]
    slow_share = sum(len(cohort & world.slow_banks) for cohort in cohorts) / sum(map(len, cohorts))
    far_share = sum(len(cohort & world.far_banks) for cohort in cohorts) / sum(map(len, cohorts))
    computation_count = sum(item.run == FIRST_RUN for item in world.history.computations.values())
    return [
        *np.quantile(seconds, [0.5, 0.99, 1]),
        (seconds - np.median(seconds)).sum() if workload.fault else 0,
        -np.mean([len(cohort) for cohort in cohorts[first_round:]]),
        workload.bank_count - len(set().union(*cohorts)),
        world.history.coverage["aggregator_suspended"],
        -slow_share / workload.slow_share if workload.slow_share else 0,
        -far_share * workload.bank_count / len(world.far_banks),
        computation_count / sum(map(len, cohorts)),
    ]


@click.command(context_settings={"show_default": True})
@click.option("--banks", "bank_count", type=click.IntRange(min=2), default=600)
@click.option("--rounds", "round_count", type=click.IntRange(min=FAULT_ROUND + 10), default=100)
@click.option("--trials", "trial_count", type=click.IntRange(min=1), default=3)
@click.option("--case", "cases", type=click.Choice(CASES), multiple=True, default=list(CASES))
def main(bank_count: int, round_count: int, trial_count: int, cases: tuple[str, ...]) -> None:
    """Print the worst trial's figures for each case."""
    rows = []
    with ProcessPoolExecutor(count_cores()) as executor:
        trials = {
            case: executor.map(
                partial(measure_trial, Workload(bank_count, round_count, **CASES[case])), range(trial_count)
            )
            for case in cases
        }
        for case, figures in trials.items():
            # The bank count and the turns are negated, so that their maximum is the worst too.
            rows.append((case, *(f"{abs(value):.3g}" for value in np.max(list(figures), axis=0))))
    print_table(f"Virtual seconds of a round with {bank_count} banks", HEADER, rows)


if __name__ == "__main__":
    main()
