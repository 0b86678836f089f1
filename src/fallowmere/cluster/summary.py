"""The result of a local run, as `summary.json` holds it."""

from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.client.held_out_quality import read_held_out_quality
from fallowmere.client.meter import read_meter
from fallowmere.cluster.launcher import LaunchResult
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.cluster.settings import REAL_WINDOW_SECONDS
from fallowmere.config import RunConfig
from fallowmere.protocol.settings import Policy
from fallowmere.training.quality import BankQuality, evaluate_predictions
from fallowmere.transport.identity import Role


class Summary(msgspec.Struct, frozen=True, kw_only=True):
    """What a finished run achieved and cost. A quality figure is None if no test table has both classes.

    Attributes:
        wall_seconds: The time of all launches, start-up and scoring included.
        budget_hours: `max_uploaded_bytes` divided by `hourly_budget_bytes`: how long the busiest bank
            needs for its uploads under the real budget, whatever the window of this run.
        hours: The greater of the wall time and `budget_hours`.
        recall_at_1_percent_fpr: The mean recall at a false-positive rate of 1%.
        held_out_average_precision: The mean on the trusted rows that each bank held out of training. It
            needs no test labels, but it is noisy, and so few rows bias it upward.
        calibration_ratio: Predicted over actual frauds.
        is_budget_window_shortened: The run allowed an hour's bytes in each `budget_window_seconds`.
        max_uploaded_bytes: All that the busiest bank sent, TLS, control messages and retries included.
        injected_faults: Faults of the schedule that began in the last launch.
        crash_count: Exits of a node in the last launch that no injected fault caused.
    """

    format_version: Literal[1] = 1
    algorithm: str
    head: str
    model: str
    seed: int
    bank_count: int
    committed_rounds: int
    aborted_attempts: int
    wall_seconds: float
    budget_hours: float
    hours: float
    mean_average_precision: float | None
    p10_average_precision: float | None
    recall_at_1_percent_fpr: float | None
    calibration_ratio: float | None
    held_out_average_precision: float | None = None
    hourly_budget_bytes: float
    budget_window_seconds: float
    is_budget_window_shortened: bool
    max_uploaded_bytes: int
    total_uploaded_bytes: int
    injected_faults: int
    crash_count: int
    banks: dict[str, BankQuality]


def get_hourly_budget(policy: Policy) -> float:
    """Return the bytes that a bank may send in an hour. A window under an hour stands for an hour."""
    return policy.budget_bytes * REAL_WINDOW_SECONDS / max(policy.window_seconds, REAL_WINDOW_SECONDS)


def create_summary(
    run: RunConfig, directory: RunDirectory, data_directory: Path, result: LaunchResult, wall_seconds: float
) -> Summary:
    """Score the predictions and read the banks' meters."""
    policy = run.get_policy()
    quality = evaluate_predictions(data_directory, directory.predictions_directory)
    state_directories = {bank: directory.get_state_directory(Role.CLIENT, bank) for bank in run.banks}
    uploaded = [read_meter(state_directory).total_bytes for state_directory in state_directories.values()]
    budget_hours = max(uploaded) / get_hourly_budget(policy)
    return Summary(
        algorithm=run.training.algorithm,
        head=run.training.head_mode,
        model=run.training.model,
        seed=run.training.seed,
        bank_count=len(run.banks),
        committed_rounds=result.committed_rounds,
        aborted_attempts=result.aborted_attempts,
        wall_seconds=wall_seconds,
        budget_hours=budget_hours,
        hours=max(budget_hours, wall_seconds / 3600),
        mean_average_precision=quality.mean_average_precision,
        p10_average_precision=quality.p10_average_precision,
        recall_at_1_percent_fpr=quality.mean_recall,
        calibration_ratio=quality.calibration_ratio,
        held_out_average_precision=read_held_out_quality(state_directories).mean_average_precision,
        hourly_budget_bytes=get_hourly_budget(policy),
        budget_window_seconds=policy.window_seconds,
        is_budget_window_shortened=policy.window_seconds < REAL_WINDOW_SECONDS,
        max_uploaded_bytes=max(uploaded),
        total_uploaded_bytes=sum(uploaded),
        injected_faults=result.injected_faults,
        crash_count=result.crash_count,
        banks=quality.banks,
    )
