"""The stored form of a run and of a schedule, which is also what an operator is shown."""

from typing import Annotated, Literal

from msgspec import Meta, Struct

from fallowmere.runs.spec import Digest, KeyFingerprint, RunId, RunName
from fallowmere.runs.status import RunStatus

MIN_PERIOD_SECONDS = 1.0
MAX_PERIOD_SECONDS = 366 * 86_400.0

PeriodSeconds = Annotated[float, Meta(ge=MIN_PERIOD_SECONDS, le=MAX_PERIOD_SECONDS)]
# The version that is current when the run starts, the number of a version, or None for a cold start.
ParentChoice = Literal["current"] | Annotated[int, Meta(ge=1)] | None


class RunEntry(Struct, frozen=True, kw_only=True):
    """A run. Its times are Unix times on a leader's clock, for display only.

    Attributes:
        sequence: Its index in the order of submission. The provisioned run has 0.
        spec_digest: That of the spec's text. It changes until round 0, which fixes the parent and key.
        parent: As submitted.
        parent_run: The run whose latest committed model it was submitted to continue from.
        schedule: The schedule that has submitted it, for the period with the index `period`.
        bundle_key_fingerprint: That of the category key in the leader's bundle at the submission.
        stream: `CommitRecord.run_id`, once round 0 is committed.
        parent_version: The version that it began from.
        baseline_version: The version that was current when it began.
        is_overridden: The operator has changed the current version since it began or was extended.
        last_round: The latest committed round when the status last changed.
        model_digest: That of the final model's blob, if it is finished.
        version: The number of the version that it has produced.
        interim_version: That of its network, published before its trees because its name had no version.
        failure: Why it has failed, or why it is finished although `rounds.count` was raised.
        end_sequence: Orders the ended runs, of which the earliest are dropped.
        unconfirmed_digest: The `SubmitRun.command_digest`, while the answer to it may have been lost.
    """

    format_version: Literal[1] = 1
    id: RunId
    name: RunName
    status: RunStatus = RunStatus.QUEUED
    sequence: int
    spec_digest: Digest
    parent: ParentChoice = None
    parent_run: RunId | None = None
    schedule: RunId | None = None
    period: int | None = None
    bundle_key_fingerprint: KeyFingerprint | None = None
    stream: str | None = None
    parent_version: int | None = None
    baseline_version: int | None = None
    is_overridden: bool = False
    last_round: int | None = None
    model_digest: Digest | None = None
    version: int | None = None
    interim_version: int | None = None
    failure: str | None = None
    submit_time: float
    start_time: float | None = None
    end_time: float | None = None
    end_sequence: int = 0
    unconfirmed_digest: Digest | None = None


class ScheduleEntry(Struct, frozen=True, kw_only=True):
    """Submits the spec `spec_digest` once in each period. Period 0 begins at `submit_time`.

    Attributes:
        status: Running, paused or cancelled.
        bundle_key_fingerprint: As in `RunEntry`.
        next_period: The index of the next run. It only grows, whatever the clock does.
        next_time: The Unix time from which that run is due.
        skipped_count: The periods without a run, because no server was up or the previous run was unfinished.
        last_run: The latest run that it has submitted.
        end_sequence: Orders the cancelled schedules, of which the earliest are dropped.
        unconfirmed_digest: As in `RunEntry`.
    """

    format_version: Literal[1] = 1
    id: RunId
    name: RunName
    status: RunStatus = RunStatus.RUNNING
    spec_digest: Digest
    parent: ParentChoice = None
    bundle_key_fingerprint: KeyFingerprint | None = None
    every_seconds: PeriodSeconds
    submit_time: float
    next_period: int = 0
    next_time: float
    skipped_count: int = 0
    last_run: RunId | None = None
    end_sequence: int = 0
    unconfirmed_digest: Digest | None = None


class LostResult(Struct, frozen=True):
    """The last round of `run`, or its `version` of the model `name`. A leader found it lost at `time`."""

    run: RunId
    name: RunName
    version: int | None
    time: float
