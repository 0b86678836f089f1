"""Quality and hours when banks drop out, rejoin late or stay absent, and when stale state is let in."""

import dataclasses
import itertools
import statistics
from collections.abc import Sequence
from typing import Literal

import click
import msgspec
import numpy as np

from benchmarks.learning.comparison import (
    Method,
    SeedResults,
    format_hours,
    list_methods,
    list_runs,
    load_results,
)
from benchmarks.learning.references import POOLED_CLEAN, Consortium
from benchmarks.learning.reporting import format_range, map_in_processes, print_table
from benchmarks.learning.runs import Checkpoint, Run, measure_run, record_checkpoints
from benchmarks.learning.storage import REPORTED_SEEDS, Dataset, load_or_compute
from fallowmere.bilevel.default.state import DIRECTION
from fallowmere.bilevel.problem import Arrays
from fallowmere.data.generator.settings import REGIMES
from fallowmere.data.generator.truth import load_truth
from fallowmere.training.client import ClientTrainer
from fallowmere.training.quality import Quality
from fallowmere.training.simulator import Simulator
from fallowmere.training.views import View

DROPOUT_RATE = 0.3
ABSENCE_ROUNDS = 50
LONG_ABSENCE_SHARE = 1 / 3  # Of the banks that drop out; the others are available again at once.


class Scenario(msgspec.Struct, frozen=True):
    """What goes wrong.

    Attributes:
        dropout_rate: The share of each cohort that drops out. It is charged for a whole upload.
        is_region_absent: The first bank's region never takes part, but is evaluated.
        stale_part: What a returning bank takes from the view of the round in which it left. The product
            never does this: it refuses such a contribution, and takes momentum from the committed state.
            With `momentum`, a bank's own cached direction does not expire either.
    """

    dropout_rate: float = 0.0
    is_region_absent: bool = False
    stale_part: Literal["nothing", "momentum", "everything"] = "nothing"


SCENARIOS = {
    "No churn": Scenario(),
    "30% dropout, late rejoins": Scenario(DROPOUT_RATE),
    "One region absent": Scenario(is_region_absent=True),
    "Both": Scenario(DROPOUT_RATE, is_region_absent=True),
    "Dropout, stale momentum let in": Scenario(DROPOUT_RATE, stale_part="momentum"),
    "Dropout, stale contributions let in": Scenario(DROPOUT_RATE, stale_part="everything"),
}


def list_absent_region(dataset: Dataset) -> set[str]:
    """Return the ids of the banks in the first bank's region."""
    banks = load_truth(dataset.directory).banks
    region = banks[min(banks)].region
    return {bank_id for bank_id, bank in banks.items() if bank.region == region}


class ChurningConsortium:
    """Draws a simulator's cohorts under a scenario, and gives returning banks their stale view."""

    def __init__(self, simulator: Simulator, run: Run, scenario: Scenario) -> None:
        self.simulator, self.cohort_size, self.scenario = simulator, run.cohort_size, scenario
        self.rng = np.random.default_rng(run.dataset.seed)
        self.departure_rounds: dict[str, int] = {}
        self.past_views: dict[int, Arrays] = {}
        self.never_present = list_absent_region(run.dataset) if scenario.is_region_absent else set()
        simulator.clients = {
            name: ReturningClient(self, name, client) for name, client in simulator.clients.items()
        }

    def draw_cohort(self) -> list[str]:
        """Return the banks that contribute to the next round."""
        simulator = self.simulator
        away = {
            name for name, left in self.departure_rounds.items() if simulator.round < left + ABSENCE_ROUNDS
        }
        contributors = []
        for bank_id in simulator.draw_cohort(self.cohort_size, absent=away | self.never_present):
            if self.rng.random() >= self.scenario.dropout_rate:
                contributors.append(bank_id)
                continue
            simulator.uploaded_bytes[bank_id] += simulator.snapshot.layout.payload_size
            if self.rng.random() < LONG_ABSENCE_SHARE:
                self.departure_rounds[bank_id] = simulator.round
        return contributors

    def select_view(self, bank_id: str, view: View) -> View:
        """Return the view that the bank trains on."""
        self.past_views[self.simulator.round] = view.arrays
        if bank_id not in self.departure_rounds or self.scenario.stale_part == "nothing":
            return view
        stale = self.past_views[self.departure_rounds.pop(bank_id)]
        if self.scenario.stale_part == "momentum":
            stale = {key: vector for key, vector in stale.items() if key.startswith(f"{DIRECTION}/")}
        return dataclasses.replace(view, arrays=view.arrays | stale)


class ReturningClient:
    """A `ClientTrainer` whose view the scenario may replace."""

    def __init__(self, consortium: ChurningConsortium, bank_id: str, client: ClientTrainer) -> None:
        self.consortium, self.bank_id, self.client = consortium, bank_id, client
        self.personalize_model = client.personalize_model

    def train_on_view(self, view: View, private_state: bytes | None) -> tuple[bytes, bytes]:
        """Return the bank's payload and private state."""
        return self.client.train_on_view(self.consortium.select_view(self.bank_id, view), private_state)


def measure_churn(job: tuple[Dataset, Method, Scenario]) -> list[Checkpoint]:
    """Return the checkpoints of the default under one scenario, from disk if they have been measured."""
    dataset, method, scenario = job
    [run] = list_runs(dataset, method)
    if scenario == Scenario():
        return measure_run(run)
    options = {"absence_decay": 1.0} if scenario.stale_part == "momentum" else {}
    settings = msgspec.structs.replace(run.settings, options=options)

    def train() -> list[Checkpoint]:
        simulator = Simulator(settings, dataset.directory, dataset.cache_directory)
        consortium = ChurningConsortium(simulator, run, scenario)
        return record_checkpoints(simulator, run.evaluated_rounds, consortium.draw_cohort)

    return load_or_compute("churn", (run, scenario), list[Checkpoint], train)


def format_scenario(results: dict[Dataset, SeedResults], method: Method, scenario: Scenario) -> list[str]:
    """Return the final quality, its change from no churn, and the hours to a useful model."""
    finals, changes, hours = [], [], []
    for dataset, result in results.items():
        checkpoints = measure_churn((dataset, method, scenario))
        finals.append(checkpoints[-1].average_precision)
        changes.append(finals[-1] / result.checkpoints[method][-1].average_precision - 1)
        hours.append(format_hours(result, checkpoints, SeedResults.is_useful))
    return [f"{statistics.fmean(finals):.3f}", format_range(changes, "+.1%"), ", ".join(hours)]


def measure_pooled_without_region(dataset: Dataset) -> float:
    """Return the mean AP of the pooled clean reference when it lacks the absent region's training rows."""

    def train() -> list[Quality]:
        consortium = Consortium(dataset, "small")
        consortium.bank_ids = sorted(set(consortium.bank_ids) - list_absent_region(dataset))
        return consortium.measure_pooled_clean(POOLED_CLEAN)

    qualities = load_or_compute("references", (dataset, POOLED_CLEAN, "region absent"), list[Quality], train)
    return max(quality.mean_average_precision for quality in qualities)


@click.command()
@click.option("--regime", default="typical", type=click.Choice(list(REGIMES)))
@click.option("--seed", "seeds", multiple=True, default=REPORTED_SEEDS)
def main(regime: str, seeds: Sequence[int]) -> None:
    """Print the default's final quality and hours in each scenario. Run `comparison` first to save time."""
    datasets = [Dataset(regime, seed) for seed in seeds]
    for dataset in datasets:
        dataset.generate()
    methods = list_methods("default")
    map_in_processes(measure_churn, itertools.product(datasets, methods, SCENARIOS.values()))
    results = {dataset: load_results(dataset, ["default"], "global") for dataset in datasets}
    header = ["Scenario", "Final mean AP", "Change", "Hours (uploads) to useful"]
    for method in methods:
        rows = [[name, *format_scenario(results, method, item)] for name, item in SCENARIOS.items()]
        print_table(f"Churn, {regime}, {method.label}", header, rows)
    pooled = map_in_processes(measure_pooled_without_region, datasets)
    changes = np.divide(pooled, [result.criteria.pooled for result in results.values()]) - 1
    row = ["One region absent", f"{statistics.fmean(pooled):.3f}", format_range(changes, "+.1%")]
    print_table("Pooled clean labels", header[:3], [row])


if __name__ == "__main__":
    main()
