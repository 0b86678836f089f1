"""Retrains drawn consortia after an ordinary change, and checks the promotion against the true probabilities.

python -m benchmarks.learning.retraining --count 200
"""

import tempfile
from collections.abc import Sequence
from dataclasses import dataclass
from pathlib import Path
from typing import NamedTuple, get_args

import click
import msgspec
import numpy as np
import pyarrow.parquet as pq
from numpy.typing import NDArray

from benchmarks.learning.expected_precision import compute_expected_precision
from benchmarks.learning.reporting import map_in_processes, print_table
from benchmarks.learning.retraining_data import PROBABILITY, WRONG_EXTRACTS, Change, Consortium
from fallowmere.bilevel.problem import HeadMode
from fallowmere.data.reader import iterate_rows
from fallowmere.data.schema import SCHEMA_FILE_NAME, load_schema
from fallowmere.hashing import Buffer
from fallowmere.protocol.settings import is_final_round
from fallowmere.runs.parents import adapt_parent, inherit_split
from fallowmere.runs.promotion import judge_against_baseline
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

CHANGES: tuple[Change, ...] = get_args(Change)
# The shares of average precision that a promoted version may lose: the banks' mean, and one large bank's.
MAX_MEAN_LOSS, MAX_BANK_LOSS, MIN_CHECKED_FRAUD_COUNT = 0.03, 0.1, 200
CLEAR_GAIN = 0.03  # A version that gains this share must be promoted, if all banks took part.
_FRAUD_RATE, _ROUND_COUNT_WITHOUT_TREES = 0.02, 50


@dataclass(frozen=True)
class Scenario:
    """A consortium, the settings of both runs, and what changes between them."""

    consortium: Consortium
    head: HeadMode
    has_trees: bool
    change: Change
    is_warm_start: bool = True


class Version(NamedTuple):
    """A run's model and final metrics, and each bank's expected average precision on new rows."""

    blob: Buffer
    metrics: dict[str, float]
    precisions: NDArray[np.float64]


class Outcome(NamedTuple):
    """The relative changes of average precision at the banks whose tables are right."""

    is_promoted: bool
    mean_gain: float
    least_bank_gain: float
    metrics: dict[str, float]

    def list_violations(self, scenario: Scenario) -> list[str]:
        """Return the limits that the promotion has broken."""
        is_complete = scenario.change != "absent_bank" or scenario.is_warm_start
        checks = {
            "promoted a worse version": self.is_promoted and self.mean_gain < -MAX_MEAN_LOSS,
            "harmed a bank": self.is_promoted and self.least_bank_gain < -MAX_BANK_LOSS,
            "rejected a better version": is_complete and not self.is_promoted and self.mean_gain > CLEAR_GAIN,
        }
        return [name for name, is_violated in checks.items() if is_violated]


def draw_scenario(seed: int) -> Scenario:
    """Return the scenario of `seed`. Consecutive seeds have each change in turn."""
    rng = np.random.default_rng([seed, 3])
    bank_count = int(rng.integers(4, 8))
    shares = rng.permutation(np.geomspace(1, rng.choice([1, 30]), bank_count))
    row_counts = tuple(int(count) for count in rng.integers(150_000, 300_000) * shares / shares.sum())
    head: HeadMode = "local" if rng.random() < 0.6 else "global"
    change = CHANGES[seed % len(CHANGES)]
    return Scenario(Consortium(seed, row_counts), head, rng.random() < 0.5, change, rng.random() < 0.8)


def train_version(scenario: Scenario, directory: Path, current: Version | None = None) -> Version:
    """Return the first version, or the one after the change if `current` is given."""
    scenario.consortium.write_tables(directory, scenario.change if current else None)
    schema = inherit_split(load_schema(directory / SCHEMA_FILE_NAME), current.blob if current else None)
    (directory / SCHEMA_FILE_NAME).write_bytes(msgspec.json.encode(schema))
    simulator = Simulator(
        TrainingSettings(head=scenario.head),
        directory,
        directory.with_suffix(".cache"),
        round_count=None if scenario.has_trees else _ROUND_COUNT_WITHOUT_TREES,
        parent=adapt_parent(current.blob, schema) if current and scenario.is_warm_start else None,
        baseline=current.blob if current else None,
        is_masked=True,
        has_trees=scenario.has_trees,
    )
    present_ids = simulator.bank_ids[current is not None and scenario.change == "absent_bank" :]
    while not is_final_round(simulator.server.round_count, simulator.round, simulator.result.metrics):
        simulator.run_round(present_ids)
    precisions = np.array([_measure_precision(simulator, directory, name) for name in simulator.bank_ids])
    return Version(simulator.server.export_model(simulator.state), simulator.result.metrics, precisions)


def _measure_precision(simulator: Simulator, directory: Path, bank_id: str) -> float:
    model, path = simulator.get_model(), directory / bank_id / "test.parquet"
    parameters = simulator.clients[bank_id].personalize_model(model, None)
    batches = iterate_rows(path, simulator.schema, model.scaling.restore_null_codes(parameters))
    with simulator.learner.limit_threads():
        scores = np.concatenate([simulator.learner.model.score(parameters, rows) for rows in batches])
    probabilities = pq.read_table(path)[PROBABILITY].to_numpy()
    return compute_expected_precision(scores, probabilities, np.ones(len(scores)))


def judge_retraining(scenario: Scenario, first: Version, second: Version) -> Outcome:
    """Return whether the service would promote `second`, and what the banks would gain."""
    start = int(scenario.change in WRONG_EXTRACTS)
    before, after = first.precisions[start:], second.precisions[start:]
    is_large = _FRAUD_RATE * np.array(scenario.consortium.row_counts[start:]) >= MIN_CHECKED_FRAUD_COUNT
    return Outcome(
        judge_against_baseline(second.metrics, 1, scenario.is_warm_start)[0],
        float(after.mean() / before.mean() - 1),
        float((after / before)[is_large].min(initial=np.inf) - 1),
        second.metrics,
    )


def measure_retraining(seed: int) -> Outcome:
    """Run both trainings of the scenario of `seed`."""
    scenario = draw_scenario(seed)
    with tempfile.TemporaryDirectory() as name:
        first = train_version(scenario, Path(name) / "first")
        return judge_retraining(scenario, first, train_version(scenario, Path(name) / "second", first))


def _summarize_outcomes(pairs: Sequence[tuple[Scenario, Outcome]]) -> list[str]:
    promoted = [outcome for _, outcome in pairs if outcome.is_promoted]
    return [
        f"{len(promoted)} of {len(pairs)}",
        f"{sum(outcome.mean_gain for outcome in promoted) / len(pairs):+.1%}",
        f"{min((outcome.mean_gain for outcome in promoted), default=0):+.1%}",
        f"{min((outcome.least_bank_gain for outcome in promoted), default=0):+.1%}",
        str(sum(bool(outcome.list_violations(scenario)) for scenario, outcome in pairs)),
    ]


@click.command()
@click.option("--count", default=200, help="The number of retrainings.")
@click.option("--first-seed", default=0)
def main(count: int, first_seed: int) -> None:
    """Print the outcomes of each change and every violation. Exit with 1 if there is one."""
    seeds = range(first_seed, first_seed + count)
    outcomes = map_in_processes(measure_retraining, seeds)
    pairs = list(zip(map(draw_scenario, seeds), outcomes, strict=True))
    groups = {change: [pair for pair in pairs if pair[0].change == change] for change in CHANGES}
    print_table(
        f"{count} retrainings, change of the current version's expected average precision",
        ["Change", "Promoted", "Mean", "Worst consortium", "Worst bank", "Violations"],
        [[change, *_summarize_outcomes(group)] for change, group in groups.items() if group],
    )
    failures = [(scenario, outcome) for scenario, outcome in pairs if outcome.list_violations(scenario)]
    for scenario, outcome in failures:
        click.echo(f"{outcome.list_violations(scenario)}: {scenario}, {outcome[:3]}")
    raise SystemExit(bool(failures))


if __name__ == "__main__":
    main()
