"""Each change of a run's status, as a function from one `ServiceState` to the next. `now` is a Unix time."""

from msgspec.structs import replace

from fallowmere.errors import InputError
from fallowmere.protocol.records import CommitRecord
from fallowmere.runs.entries import ParentChoice, RunEntry
from fallowmere.runs.promotion import add_version
from fallowmere.runs.spec import RunSpec, compute_spec_digest, decode_spec, encode_spec
from fallowmere.runs.state import ServiceState
from fallowmere.runs.status import RunEvent, RunStatus, apply_event
from fallowmere.runs.versions import ModelSeries

MAX_RUNNING_RUN_COUNT = 4
MAX_FAILURE_LENGTH = 500


def queue_run(
    state: ServiceState,
    spec_text: str,
    now: float,
    *,
    parent: ParentChoice = None,
    parent_run: str | None = None,
    schedule: str | None = None,
    period: int | None = None,
    bundle_key_fingerprint: int | None = None,
) -> ServiceState:
    """Add a run with the spec `spec_text` behind all others."""
    spec = decode_spec(spec_text)
    entry = RunEntry(
        id=spec.id,
        name=spec.name,
        sequence=max((entry.sequence + 1 for entry in state.runs.values()), default=0),
        spec_digest=compute_spec_digest(spec_text),
        parent=parent,
        parent_run=parent_run,
        schedule=schedule,
        period=period,
        bundle_key_fingerprint=bundle_key_fingerprint,
        submit_time=now,
    )
    return state.put_spec(spec_text).put_run(entry)


def import_run(spec_text: str, head: CommitRecord, release: str) -> ServiceState:
    """Return the state of a deployment with only the provisioned run, whose latest record is `head`."""
    state = queue_run(ServiceState(), spec_text, head.time)
    (entry,) = state.runs.values()
    entry = replace(entry, status=RunStatus.RUNNING, start_time=head.time)
    return record_commit(state.put_run(entry), entry.id, head, release)


def select_next_run(state: ServiceState) -> RunEntry | None:
    """Return the oldest queued run that can start now, if fewer than the limit are running."""
    if sum(entry.status is RunStatus.RUNNING for entry in state.runs.values()) >= MAX_RUNNING_RUN_COUNT:
        return None
    queued = (entry for entry in state.runs.values() if entry.status is RunStatus.QUEUED)
    return next((entry for entry in queued if not _is_waiting_for_parent(state, entry)), None)


def is_first_version_pending(state: ServiceState, name: str, before: int | None = None) -> bool:
    """Return whether a run whose sequence is below `before` has yet to finish the first version of `name`."""
    current = state.find_current_version(name)
    return any(
        entry.name == name
        and not entry.status.has_ended
        and (before is None or entry.sequence < before)
        and (current is None or (current.number, None) == (entry.interim_version, entry.version))
        for entry in state.runs.values()
    )


def _is_waiting_for_parent(state: ServiceState, entry: RunEntry) -> bool:
    is_resolved = entry.parent != "current" or entry.stream is not None
    return not is_resolved and is_first_version_pending(state, entry.name, entry.sequence)


def resolve_parent(state: ServiceState, spec: RunSpec, parent: ParentChoice) -> tuple[RunSpec, int | None]:
    """Return `spec` with its parent and baseline models, and the parent's number, or raise `InputError`."""
    current = state.find_current_version(spec.name)
    version = state.get_series(spec.name).get_version(parent) if isinstance(parent, int) else None
    if parent == "current":
        version = current
    resolved = replace(
        spec,
        parent_model=version.model_digest if version else None,
        baseline_model=current.model_digest if current else None,
    )
    return resolved, version.number if version else None


def start_run(state: ServiceState, run_id: str, now: float, parent_round: int | None = None) -> ServiceState:
    """Give a queued run a slot. Before its round 0, this resolves its parent and baseline.

    Args:
        parent_round: The latest committed round of its `parent_run`, if it has one.
    """
    entry = state.runs[run_id]
    entry = replace(entry, status=apply_event(entry.status, RunEvent.START), last_round=None)
    if entry.stream is not None:
        return state.put_run(entry)
    try:
        # Only the first period of a schedule starts cold in place of the current version.
        if entry.parent == "current" and entry.schedule is None:
            state.get_series(entry.name)
        spec, parent_version = resolve_parent(state, state.get_spec(entry), entry.parent)
    except InputError as error:
        return fail_run(state, run_id, str(error), None, now)
    text = encode_spec(replace(spec, parent_run=entry.parent_run, parent_round=parent_round))
    current = state.find_current_version(entry.name)
    return state.put_spec(text).put_run(
        replace(
            entry,
            spec_digest=compute_spec_digest(text),
            parent_version=parent_version,
            baseline_version=current.number if current else None,
            is_overridden=False,
            start_time=now,
        )
    )


def record_commit(
    state: ServiceState, run_id: str, record: CommitRecord, release: str, is_interim: bool = False
) -> ServiceState:
    """Return the state that is written together with `record`, a round of the running run `run_id`.

    A record with a model finishes the run, unless it `is_interim`.
    """
    entry = replace(state.runs[run_id], stream=record.run_id)
    if record.round == 0 and record.spec:
        state, entry = (
            state.put_spec(record.spec),
            replace(entry, spec_digest=compute_spec_digest(record.spec)),
        )
    if record.model is None or (is_interim and entry.name in state.models):
        return state.put_run(entry)
    state, number = add_version(state, entry, record, release)
    if is_interim:
        return state.put_run(replace(entry, interim_version=number))
    entry = replace(entry, model_digest=record.model, version=number, is_overridden=False)
    return _change_status(state, entry, RunEvent.FINISH, record.round, record.time)


def restore_finished_run(state: ServiceState, run_id: str, head: CommitRecord, now: float) -> ServiceState:
    """Undo an extension of `run_id` that was withdrawn before it added a round to `head`."""
    entry = replace(state.runs[run_id], model_digest=head.model, is_overridden=False)
    return _change_status(state, entry, RunEvent.FINISH, head.round, now)


def refuse_extension(state: ServiceState, run_id: str, is_requested: bool) -> ServiceState:
    """Note in the finished and expired run `run_id` why it stays finished, while that `is_requested`."""
    cause = (
        "it cannot be extended to the bundle's rounds.count, because retention.finished_runs has deleted its "
        f"states; `fallowmere run submit --parent-run {run_id}` continues from its final model"
    )
    return state.put_run(replace(state.runs[run_id], failure=cause if is_requested else None))


def fail_run(
    state: ServiceState, run_id: str, cause: str, last_round: int | None, now: float
) -> ServiceState:
    """End the run `run_id`, whose latest committed round is `last_round`, because of `cause`."""
    # The text of an exception may have surrogates, which JSON cannot encode.
    failure = cause[:MAX_FAILURE_LENGTH].encode(errors="backslashreplace").decode()
    return _change_status(state, replace(state.runs[run_id], failure=failure), RunEvent.FAIL, last_round, now)


def control_run(
    state: ServiceState, run_id: str, event: RunEvent, last_round: int | None, now: float
) -> ServiceState:
    """Pause, resume, extend or cancel the run `run_id`, or raise `InputError`."""
    entry = state.get_run(run_id)
    if apply_event(entry.status, event) is entry.status:
        return state
    return _change_status(state, replace(entry, failure=None, model_digest=None), event, last_round, now)


def apply_series_change(state: ServiceState, series: ModelSeries) -> ServiceState:
    """Store `series` after an operator's promotion or rollback, which no earlier run may undo."""
    if series.current_number != state.get_series(series.name).current_number:
        for entry in state.runs.values():
            if entry.name == series.name and entry.status not in (RunStatus.FINISHED, RunStatus.CANCELLED):
                state = state.put_run(replace(entry, is_overridden=True))
    return state.put_series(series)


def _change_status(
    state: ServiceState, entry: RunEntry, event: RunEvent, last_round: int | None, now: float
) -> ServiceState:
    status = apply_event(entry.status, event)
    return state.put_run(
        replace(
            entry,
            status=status,
            last_round=last_round,
            end_time=now if status.has_ended else None,
            end_sequence=max(other.end_sequence for other in state.runs.values()) + 1,
        )
    )
