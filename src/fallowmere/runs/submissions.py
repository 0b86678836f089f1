"""Accepts or refuses what an operator submits, as far as that needs no model code and no blob."""

from msgspec.structs import replace

from fallowmere.errors import InputError
from fallowmere.runs.approval import BUILTIN_MODELS
from fallowmere.runs.entries import RunEntry, ScheduleEntry
from fallowmere.runs.lifecycle import is_first_version_pending, queue_run
from fallowmere.runs.requests import RETRY_WINDOW_SECONDS, SubmitRun
from fallowmere.runs.schedules import submit_period
from fallowmere.runs.spec import RunSpec, compute_spec_digest, encode_spec
from fallowmere.runs.state import ServiceState
from fallowmere.runs.status import RunStatus

MAX_UNFINISHED_RUN_COUNT = 32
MAX_SCHEDULE_COUNT = 16
MAX_MODEL_COUNT = 32
# Each replica keeps the specs of all listed runs in memory. 1,000 columns with long names take 200 kB.
MAX_SUBMITTED_SPEC_BYTES = 256 << 10
# A bank cannot interrupt a computation, so an endless one would take a core from every other run.
MAX_LOCAL_STEP_COUNT = 1000

_RESOLVED_FIELDS = ("parent_digest", "parent_model", "baseline_model", "parent_run", "parent_round")


def is_repeated_submission(state: ServiceState, request: SubmitRun) -> bool:
    """Return whether `request` was accepted before. Raise `InputError` if another one has its id."""
    spec = request.spec
    if (entry := state.runs.get(spec.id) or state.schedules.get(spec.id)) is None:
        return False
    stored = state.get_spec(entry)
    every_seconds = entry.every_seconds if isinstance(entry, ScheduleEntry) else None
    parent_run = entry.parent_run if isinstance(entry, RunEntry) else None
    if (stored.name, stored.training, stored.schema, stored.rounds) != (
        (spec.name, spec.training, spec.schema, spec.rounds)
    ) or (entry.parent, parent_run, every_seconds) != (
        request.parent,
        request.parent_run,
        request.every_seconds,
    ):
        raise InputError(f"the id {spec.id} belongs to a run or a schedule with other settings")
    return True


def find_submission(state: ServiceState, request: SubmitRun, now: float) -> str | None:
    """Return the id of the entry that `request`, or an equal command that may lack its answer, has made."""
    if request.spec.id in state.runs or request.spec.id in state.schedules:
        return request.spec.id
    entries: list[RunEntry | ScheduleEntry] = [*state.runs.values(), *state.schedules.values()]
    for entry in entries if request.command_digest else ():
        is_recent = abs(now - entry.submit_time) < RETRY_WINDOW_SECONDS
        is_equal = entry.unconfirmed_digest == request.command_digest
        if is_equal and is_recent and entry.status is not RunStatus.CANCELLED:
            return entry.id
    return None


def set_unconfirmed_digest(state: ServiceState, entry_id: str, digest: str | None) -> ServiceState:
    """Set the `unconfirmed_digest` of the run or the schedule `entry_id`, if it is listed."""
    if entry_id in state.runs:
        return state.put_run(replace(state.runs[entry_id], unconfirmed_digest=digest))
    if entry_id in state.schedules:
        return state.put_schedule(replace(state.schedules[entry_id], unconfirmed_digest=digest))
    return state


def check_spec(spec: RunSpec, provisioned_model: str) -> None:
    """Raise `InputError` unless a coordinator whose bundle names `provisioned_model` may load `spec`."""
    if (size := len(encode_spec(spec).encode())) > MAX_SUBMITTED_SPEC_BYTES:
        raise InputError(f"the run spec has {size} bytes; the limit is {MAX_SUBMITTED_SPEC_BYTES}")
    if spec.training.model not in (allowed := BUILTIN_MODELS | {provisioned_model}):
        raise InputError(
            f"training.model is {spec.training.model!r}, but a coordinator loads only the built-in models "
            f"and the one in its bundle: {', '.join(sorted(allowed))}"
        )
    if (step_count := spec.training.local_step_count) > MAX_LOCAL_STEP_COUNT:
        raise InputError(f"training.local_steps is {step_count}; the limit is {MAX_LOCAL_STEP_COUNT}")
    if spec.training.warm_start is not None:
        raise InputError("training.warm_start is a path on one machine; name a version as the parent instead")
    if names := [name for name in _RESOLVED_FIELDS if getattr(spec, name) is not None]:
        raise InputError(f"the spec sets {', '.join(names)}, which the leader resolves when the run starts")


def submit_run(
    state: ServiceState, request: SubmitRun, now: float, bundle_key_fingerprint: int | None = None
) -> ServiceState:
    """Queue the run of `request`, or add its schedule and queue the first period. Raise `InputError`."""
    if is_repeated_submission(state, request) or find_submission(state, request, now):
        return state
    _check_limits(state, request)
    _check_parent(state, request)
    spec, text = request.spec, encode_spec(request.spec)
    if request.every_seconds is None:
        state = queue_run(
            state,
            text,
            now,
            parent=request.parent,
            parent_run=request.parent_run,
            bundle_key_fingerprint=bundle_key_fingerprint,
        )
        return set_unconfirmed_digest(state, spec.id, request.command_digest)
    entry = ScheduleEntry(
        id=spec.id,
        name=spec.name,
        spec_digest=compute_spec_digest(text),
        parent=request.parent,
        bundle_key_fingerprint=bundle_key_fingerprint,
        every_seconds=request.every_seconds,
        submit_time=now,
        next_time=now,
        unconfirmed_digest=request.command_digest,
    )
    return submit_period(state.put_spec(text).put_schedule(entry), entry.id, now)


def inherit_key(spec: RunSpec, provisioned: RunSpec, bundle_key_fingerprint: int | None) -> RunSpec:
    """Return `spec` with the category key of `provisioned`, the spec in the coordinator's bundle.

    A key that `spec` declares holds until the bundle's is replaced, which had `bundle_key_fingerprint` then.
    """
    if spec.is_key_declared and provisioned.key_fingerprint == bundle_key_fingerprint:
        return spec
    return replace(
        spec, key_fingerprint=provisioned.key_fingerprint, is_key_declared=provisioned.is_key_declared
    )


def check_resume(state: ServiceState, run_id: str) -> None:
    """Raise `InputError` if `run_id` has failed, and there is no room for it among the unfinished runs."""
    if (entry := state.get_run(run_id)).status is not RunStatus.FAILED:
        return
    for other in _check_unfinished_runs(state):
        if entry.schedule is not None and other.schedule == entry.schedule:
            raise InputError(f"run {other.id} of its schedule is unfinished; resume it after that has ended")


def _check_unfinished_runs(state: ServiceState) -> list[RunEntry]:
    """Return them, or raise `InputError` if there can be no further one."""
    runs = [entry for entry in state.runs.values() if not entry.status.has_ended]
    if len(runs) >= MAX_UNFINISHED_RUN_COUNT:
        raise InputError(f"there are {len(runs)} unfinished runs; the limit is {MAX_UNFINISHED_RUN_COUNT}")
    return runs


def _check_limits(state: ServiceState, request: SubmitRun) -> None:
    runs = _check_unfinished_runs(state)
    schedules = [entry for entry in state.schedules.values() if not entry.status.has_ended]
    if request.every_seconds is not None and len(schedules) >= MAX_SCHEDULE_COUNT:
        raise InputError(f"there are {len(schedules)} schedules; the limit is {MAX_SCHEDULE_COUNT}")
    names = {*state.models, *(entry.name for entry in runs), *(entry.name for entry in schedules)}
    if request.spec.name not in names and len(names) >= MAX_MODEL_COUNT:
        raise InputError(f"there are {len(names)} model names; the limit is {MAX_MODEL_COUNT}")
    # Each name is a directory at the banks, whose file systems may ignore letter case.
    for name in names - {request.spec.name}:
        if name.casefold() == request.spec.name.casefold():
            raise InputError(f"the name {request.spec.name!r} differs from {name!r} only in letter case")


def _check_parent(state: ServiceState, request: SubmitRun) -> None:
    name = request.spec.name
    if request.parent_run is not None:
        if request.parent is not None or request.every_seconds is not None:
            raise InputError("a run that continues from parent_run can have no other parent and no schedule")
        if state.get_run(request.parent_run).stream is None:
            raise InputError(f"run {request.parent_run} has no committed round to continue from")
    elif isinstance(request.parent, int):
        state.get_series(name).get_version(request.parent)
    elif request.parent and request.every_seconds is None and not is_first_version_pending(state, name):
        state.get_series(name)
