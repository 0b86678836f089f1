"""One training run in the simulator, and the quality that it reaches over its rounds."""

import time
from collections.abc import Callable, Sequence

import msgspec

from benchmarks.learning.storage import Dataset, load_or_compute
from fallowmere.training.quality import Quality
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.simulator import Simulator

COHORT_SIZE = 30
EVALUATED_BANK_COUNT = 120
# What a bank's meter counts on a real cluster beyond its payloads (journal/upload-size.md): the handshake
# and first poll, and the three requests of each contribution.
CONNECTION_BYTES, CONTRIBUTION_BYTES = 1675, 790


class Checkpoint(msgspec.Struct, frozen=True):
    """A run after `round_count` rounds, the first of which fits the scaling.

    Attributes:
        upload_count: The uploads of all banks.
        busiest_bytes: The most that one bank has sent, protocol overhead included.
        total_bytes: What all banks together have sent.
        compute_seconds: The sum over the rounds of the simulator's CPU time divided by the cohort size,
            which stands in for wall time with one machine per bank and no network.
    """

    round_count: int
    upload_count: int
    busiest_bytes: int
    total_bytes: int
    compute_seconds: float
    quality: Quality

    @property
    def average_precision(self) -> float:
        """The mean average precision over the evaluated banks."""
        return self.quality.mean_average_precision


class Run(msgspec.Struct, frozen=True):
    """What to train, and after which rounds to evaluate it."""

    dataset: Dataset
    settings: TrainingSettings
    evaluated_rounds: tuple[int, ...]
    cohort_size: int = COHORT_SIZE


def select_evaluated_banks(bank_ids: Sequence[str]) -> list[str]:
    """Return the banks whose test rows measure quality: at most `EVALUATED_BANK_COUNT`, evenly spaced."""
    return list(bank_ids[:: -(-len(bank_ids) // EVALUATED_BANK_COUNT)])


def list_evaluated_rounds(round_count: int) -> tuple[int, ...]:
    """Return multiples of 5 that are further apart once they are large, then `round_count`.

    Every multiple of 20 is included. Those are the last rounds before the busiest of 600 banks uploads
    again, so no method is charged for an upload because of a late evaluation.
    """
    rounds = [5]
    while rounds[-1] < round_count:
        rounds.append(rounds[-1] + (5 if rounds[-1] < 50 else 10 if rounds[-1] < 80 else 20))
    return (*rounds[:-1], round_count)


def list_sent_bytes(simulator: Simulator) -> list[int]:
    """Return what each bank's meter would show on a cluster without faults."""
    return [
        CONNECTION_BYTES
        + CONTRIBUTION_BYTES * simulator.selection_counts[name]
        + simulator.uploaded_bytes[name]
        for name in simulator.bank_ids
    ]


def record_checkpoints(
    simulator: Simulator, evaluated_rounds: Sequence[int], draw_cohort: Callable[[], Sequence[str]]
) -> list[Checkpoint]:
    """Train up to the last of `evaluated_rounds`, and evaluate after each of them."""
    checkpoints, compute_seconds = [], 0.0
    for round_count in evaluated_rounds:
        while simulator.round < round_count:
            cohort, start_time = draw_cohort(), time.process_time()
            simulator.run_round(cohort)
            compute_seconds += (time.process_time() - start_time) / len(cohort)
        quality = simulator.evaluate(select_evaluated_banks(simulator.bank_ids))
        upload_count, sent_bytes = simulator.selection_counts.total(), list_sent_bytes(simulator)
        checkpoints.append(
            Checkpoint(round_count, upload_count, max(sent_bytes), sum(sent_bytes), compute_seconds, quality)
        )
    return checkpoints


def measure_run(run: Run) -> list[Checkpoint]:
    """Return the checkpoints of `run`, from disk if it has been measured."""

    def train() -> list[Checkpoint]:
        simulator = Simulator(run.settings, run.dataset.directory, run.dataset.cache_directory)
        return record_checkpoints(
            simulator, run.evaluated_rounds, lambda: simulator.draw_cohort(run.cohort_size)
        )

    return load_or_compute("runs", run, list[Checkpoint], train)


def find_best_checkpoint(checkpoints: Sequence[Checkpoint]) -> Checkpoint:
    """Return the checkpoint with the highest mean average precision."""
    return max(checkpoints, key=lambda checkpoint: checkpoint.average_precision)
