"""Answers the requests of `runs.requests` at the leader."""

import time

from msgspec.structs import replace

from fallowmere.coordinator.run_factory import RunFactory
from fallowmere.coordinator.service import RunService
from fallowmere.errors import InputError
from fallowmere.runs.losses import list_recent_losses
from fallowmere.runs.model_changes import change_model
from fallowmere.runs.requests import (
    ConfirmModelChange,
    ConfirmSubmission,
    ControlRun,
    ListRuns,
    OperatorRequest,
    PromoteVersion,
    RollBackVersion,
    RunProgress,
    ServiceStatus,
    ShowRun,
    SubmitRun,
)
from fallowmere.runs.schedules import control_schedule
from fallowmere.runs.state import list_published_versions
from fallowmere.runs.status import RunEvent, RunStatus
from fallowmere.runs.submissions import (
    find_submission,
    is_repeated_submission,
    set_unconfirmed_digest,
    submit_run,
)


async def answer_request(service: RunService, factory: RunFactory, request: OperatorRequest) -> ServiceStatus:
    """Carry out `request` and return what it concerns, or raise `InputError` or `LeadershipLostError`."""
    store = service.store
    match request:
        case ListRuns():
            return describe_service(service)
        case ShowRun():
            entry = store.state.schedules.get(request.id) or store.state.get_run(request.id)
            return replace(_describe_entry(service, request.id), spec=store.state.get_spec(entry))
        case SubmitRun():
            return _describe_entry(service, await _submit_run(service, factory, request))
        case ConfirmSubmission():
            await store.update_state(lambda state: set_unconfirmed_digest(state, request.id, None))
            return ServiceStatus()
        case ControlRun():
            event = RunEvent(request.action)
            if request.id in store.state.schedules:
                await store.update_state(lambda state: control_schedule(state, request.id, event))
            else:
                await service.apply_event(request.id, event)
            return _describe_entry(service, request.id)
        case PromoteVersion() | RollBackVersion() | ConfirmModelChange():
            state = await store.update_state(lambda state: change_model(state, request, time.time()))
            return ServiceStatus(models=(state.models[request.name],))


def describe_service(service: RunService) -> ServiceStatus:
    """Return all stored runs, schedules and models."""
    state, drivers = service.store.state, service.runner.drivers if service.runner else {}
    progress = {
        run: RunProgress(
            round=driver.machine.head.round, stage=driver.stage_name, metrics=driver.machine.head.metrics
        )
        for run, driver in drivers.items()
        if run in state.runs and state.runs[run].status is RunStatus.RUNNING
    }
    return ServiceStatus(
        runs=tuple(state.runs.values()),
        schedules=tuple(state.schedules.values()),
        models=tuple(series for _, series in sorted(state.models.items())),
        progress=progress,
        load_delays=dict(service.load_delays),
        lost_results=list_recent_losses(state, time.time()),
    )


def summarize_service(service: RunService) -> ServiceStatus:
    """Return `describe_service` with only the versions in the catalog."""
    status = describe_service(service)
    models = (replace(series, versions=list_published_versions(series)) for series in status.models)
    return replace(status, models=tuple(models))


def _describe_entry(service: RunService, entry_id: str) -> ServiceStatus:
    status = describe_service(service)
    runs = tuple(entry for entry in status.runs if entry_id in (entry.id, entry.schedule))
    schedules = tuple(entry for entry in status.schedules if entry.id == entry_id)
    names = {entry.name for entry in runs} | {entry.name for entry in schedules}
    return ServiceStatus(
        runs=runs,
        schedules=schedules,
        models=tuple(series for series in status.models if series.name in names),
        progress={entry.id: status.progress[entry.id] for entry in runs if entry.id in status.progress},
        load_delays=status.load_delays,
    )


async def _submit_run(service: RunService, factory: RunFactory, request: SubmitRun) -> str:
    """Return the id of the run or the schedule that stands for `request`."""
    state = service.store.state
    if is_repeated_submission(state, request):
        return request.spec.id
    if entry_id := find_submission(state, request, time.time()):
        return entry_id
    if await service.has_begun(request.spec.id) and request.spec.id not in service.store.state.runs:
        raise InputError(f"an earlier attempt has made the run {request.spec.id}, which has ended since")
    # The limits and the parent's number are refused before any model is built.
    submit_run(state, request, time.time())
    request = replace(request, spec=await factory.complete_submission(request, state))
    fingerprint = factory.stored_run.spec.key_fingerprint
    state = await service.store.update_state(
        lambda state: submit_run(state, request, time.time(), fingerprint)
    )
    return find_submission(state, request, time.time()) or request.spec.id
