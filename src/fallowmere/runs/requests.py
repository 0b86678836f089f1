"""What an operator asks the leader, and its answers.

Each request is the JSON body of a POST to `OPERATOR_PATH`, and is answered with a `ServiceStatus`. A
coordinator that does not lead refuses with `Reason.NOT_LEADER`. Every request may be repeated.
"""

from typing import Literal

from msgspec import Struct

from fallowmere.runs.entries import LostResult, ParentChoice, PeriodSeconds, RunEntry, ScheduleEntry
from fallowmere.runs.spec import MAX_SPEC_BYTES, Digest, RunId, RunName, RunSpec
from fallowmere.runs.versions import ModelSeries, UnconfirmedChange

OPERATOR_PATH = "/v1/operator"
MAX_REQUEST_BYTES = MAX_SPEC_BYTES + 1024
# After this long, an equal command is no repeat of an unanswered one.
RETRY_WINDOW_SECONDS = 3600.0


class _Request(Struct, frozen=True, tag=True, forbid_unknown_fields=True):
    pass


class SubmitRun(_Request, frozen=True, kw_only=True):
    """Queue a run, or create a schedule with `every_seconds`. `spec.id`, drawn at random, becomes its id.

    The leader fills in the spec's parent and baseline. `training.warm_start` must not be set.

    Attributes:
        parent_run: In place of `parent`, a run from whose latest committed round to continue.
        command_digest: The same for equal commands. Until `ConfirmSubmission`, the leader answers another
            request with this digest with the run or the schedule of the first, whatever its `spec.id`.
    """

    spec: RunSpec
    parent: ParentChoice = None
    parent_run: RunId | None = None
    every_seconds: PeriodSeconds | None = None
    command_digest: Digest | None = None


class ConfirmSubmission(_Request, frozen=True):
    """State that the operator has received an answer about the run or the schedule `id`."""

    id: RunId


class ControlRun(_Request, frozen=True):
    """Pause, resume or cancel the run or the schedule `id`."""

    id: RunId
    action: Literal["pause", "resume", "cancel"]


class ListRuns(_Request, frozen=True):
    """List all runs, schedules and models."""


class ShowRun(_Request, frozen=True):
    """Show the run or the schedule `id`, with its spec."""

    id: RunId


class PromoteVersion(_Request, frozen=True):
    """Make the version `number` of the model `name` current.

    Attributes:
        is_implicit: The operator has named no version, so `number` depends on whether an earlier attempt has
            taken effect. Until `ConfirmModelChange`, the leader takes another such request for a repeat.
    """

    name: RunName
    number: int
    is_implicit: bool = False


class RollBackVersion(_Request, frozen=True):
    """Undo the promotion of `number`, the current version of `name`. See `PromoteVersion.is_implicit`."""

    name: RunName
    number: int
    is_implicit: bool = False


class ConfirmModelChange(_Request, frozen=True):
    """State that the operator has received the answer about `change` of the model `name`."""

    name: RunName
    change: UnconfirmedChange


Confirmation = ConfirmSubmission | ConfirmModelChange
OperatorRequest = (
    SubmitRun | ControlRun | ListRuns | ShowRun | PromoteVersion | RollBackVersion | Confirmation
)


class RunProgress(Struct, frozen=True, kw_only=True):
    """The latest committed `round` of a run, its `metrics`, and the `stage` of the next round."""

    round: int
    stage: str = ""
    metrics: dict[str, float]


class ServiceStatus(Struct, frozen=True, kw_only=True):
    """The runs, schedules and models that a request concerns, oldest first, after it has taken effect.

    A request about a schedule also gets that schedule's runs, and one about a run the model of its name.

    Attributes:
        progress: By run id, for the running runs.
        load_delays: By run id, why the leader cannot load a running run at present.
        lost_results: What a recent restore has lost, as far as the banks' catalogs list it.
        spec: Only in the answer to `ShowRun`.
    """

    runs: tuple[RunEntry, ...] = ()
    schedules: tuple[ScheduleEntry, ...] = ()
    models: tuple[ModelSeries, ...] = ()
    progress: dict[str, RunProgress] = {}
    load_delays: dict[str, str] = {}
    lost_results: tuple[LostResult, ...] = ()
    spec: RunSpec | None = None
