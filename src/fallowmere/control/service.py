"""What `fallowmere run` and `fallowmere model` do."""

import asyncio
import logging
import os
import time
from collections.abc import Callable
from contextlib import suppress
from datetime import timedelta
from multiprocessing.pool import ThreadPool
from pathlib import Path
from typing import Any, Literal, cast

import msgspec
from msgspec.structs import replace

from fallowmere.config import NodeConfig
from fallowmere.control.run_files import convert_period, load_submitted_spec
from fallowmere.control.submission_ids import (
    deliver_confirmations,
    discard_requests,
    discard_run_id,
    list_reserved_run_ids,
    reserve_request,
    reserve_run_id,
    store_confirmation,
)
from fallowmere.errors import FallowmereError, InputError
from fallowmere.hashing import compute_digest
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.provisioning.provision import load_operator
from fallowmere.runs import requests
from fallowmere.runs.entries import ParentChoice, RunEntry, ScheduleEntry
from fallowmere.runs.requests import OperatorRequest, ServiceStatus
from fallowmere.runs.spec import DEFAULT_RUN_NAME, RUN_ID_LENGTH, RunId, RunName
from fallowmere.runs.versions import ModelSeries
from fallowmere.struct_fields import convert_argument
from fallowmere.transport.client import create_session
from fallowmere.transport.identity import Role
from fallowmere.transport.leader_requests import post_to_leader

DEFAULT_TIMEOUT_SECONDS = 30.0
# Longer than a failover.
CONFIRMATION_TIMEOUT_SECONDS = 10.0
POLL_INTERVAL_SECONDS = 0.5
MAX_LISTED_IDS = 8

_INPUT_REASONS = frozenset({Reason.MALFORMED, Reason.OVERSIZED, Reason.CONFLICT, Reason.NOT_FOUND})

_logger = logging.getLogger("fallowmere")


class NoLeaderError(FallowmereError):
    """No coordinator has answered as the leader. The request may or may not have taken effect."""


class Service:
    """A running deployment, reached with the operator's bundle in `bundle_directory`.

    Each method waits up to `timeout_seconds` for a leader, and then raises `NoLeaderError`. A request that
    the leader refuses raises `InputError`. A `run_id` may be a unique prefix, and may name a schedule.
    Repeating a call that has raised `NoLeaderError`, within an hour, has the effect of one call.
    """

    def __init__(
        self, bundle_directory: str | os.PathLike[str], timeout_seconds: float = DEFAULT_TIMEOUT_SECONDS
    ) -> None:
        self._operator = load_operator(Path(bundle_directory))
        self._timeout_seconds = timeout_seconds

    def submit_run(
        self,
        run_file: str | os.PathLike[str],
        *,
        name: str | None = None,
        parent: ParentChoice = None,
        parent_run: str | None = None,
        every: str | timedelta | None = None,
    ) -> RunEntry | ScheduleEntry:
        """Queue the run in the TOML file `run_file`, or with `every`, such as `24h`, create a schedule.

        Args:
            name: The model series; by default the file's `name`, or `default`.
            parent: `current` or the number of the version to begin from. None is a cold start.
            parent_run: In place of `parent`, a run from whose latest committed round to continue.
        """
        spec = load_submitted_spec(Path(run_file), self._operator.run)
        request = requests.SubmitRun(
            spec=spec if name is None else replace(spec, name=convert_argument(name, RunName, "name")),
            parent=convert_argument(parent, cast(Any, ParentChoice), "parent"),
            every_seconds=None if every is None else convert_period(every),
            parent_run=None if parent_run is None else self._resolve_id(parent_run),
        )
        content = msgspec.json.encode(request, order="deterministic")
        request = replace(request, command_digest=compute_digest(content))
        directory = self._operator.state_directory
        discard_requests(directory)
        while True:
            earlier_ids = list_reserved_run_ids(directory, content)
            with reserve_run_id(directory, content) as run_id:
                entry = self._send_submission(replace(request, spec=replace(request.spec, id=run_id)))
            # Otherwise another copy of the bundle has completed the earlier command, so this one is new.
            if entry.unconfirmed_digest or run_id not in earlier_ids:
                break
        if entry.id != run_id:
            _logger.warning(
                "An equal submission, whose answer was not confirmed, has made %s. This command counts as "
                "its repeat, and has added nothing.",
                entry.id,
            )
        elif run_id in earlier_ids:
            _logger.warning("%s is the one result of this command and of its unanswered attempts.", entry.id)
        return self._confirm_submission(entry)

    def list_runs(self) -> ServiceStatus:
        """Return all runs, schedules and models."""
        return self._send_request(requests.ListRuns())

    def show_run(self, run_id: str | None = None) -> tuple[RunEntry | ScheduleEntry, ServiceStatus]:
        """Return the run `run_id`, by default the latest, and its spec, progress and model."""
        if run_id is None and (runs := self.list_runs().runs):
            run_id = runs[-1].id
        resolved_id = self._resolve_id(run_id)
        status = self._send_request(requests.ShowRun(resolved_id))
        return get_entry(status, resolved_id), status

    def control_run(
        self, action: Literal["pause", "resume", "cancel"], run_id: str | None = None
    ) -> RunEntry | ScheduleEntry:
        """Apply `action` to `run_id`, which may be omitted if only one run or schedule has not ended."""
        with reserve_request(
            self._operator.state_directory,
            (action, run_id),
            lambda: requests.ControlRun(self._resolve_id(run_id), action),
        ) as request:
            assert isinstance(request, requests.ControlRun)
            # The submitter's command for that run shows that it knows of it. Another operator's does not.
            if discard_run_id(self._operator.state_directory, request.id):
                store_confirmation(self._operator.state_directory, requests.ConfirmSubmission(request.id))
            return get_entry(self._send_change(request), request.id)

    def wait_for_run(
        self, run_id: str, on_progress: Callable[[RunEntry, ServiceStatus], None] | None = None
    ) -> RunEntry | ScheduleEntry:
        """Return the run once it has ended, however long no server answers.

        For a schedule that is its latest run, or the schedule itself if it is cancelled before it has one.
        """
        while True:
            with suppress(NoLeaderError):
                entry, status = self.show_run(run_id)
                run_id = entry.id
                if isinstance(entry, ScheduleEntry) and entry.last_run:
                    run_id = entry.last_run
                    continue
                if entry.status.has_ended:
                    return entry
                if on_progress and isinstance(entry, RunEntry):
                    on_progress(entry, status)
            time.sleep(POLL_INTERVAL_SECONDS)

    def list_models(self) -> tuple[ModelSeries, ...]:
        """Return the versions of every model."""
        return self.list_runs().models

    def get_model(self, name: str | None = None) -> ModelSeries:
        """Return the versions of the model `name`: by default the only model, or else `default`."""
        models = {series.name: series for series in self.list_models()}
        if name is None:
            name = next(iter(models)) if len(models) == 1 else DEFAULT_RUN_NAME
        if name not in models:
            known = f"the models are {', '.join(models)}" if models else "no run has finished yet"
            raise InputError(f"there is no model {name!r}; {known}")
        return models[name]

    def promote_version(self, name: str | None = None, version: int | None = None) -> ModelSeries:
        """Make `version`, by default the latest, current at every bank, whatever its evaluation found."""
        series = self.get_model(name)
        number = series.next_number - 1 if version is None else convert_argument(version, int, "version")
        return self._change_model(series, requests.PromoteVersion(series.name, number, version is None))

    def roll_back_model(self, name: str | None = None, version: int | None = None) -> ModelSeries:
        """Return every bank to `version`, by default the one that was current before the current one."""
        series = self.get_model(name)
        if (current_number := series.current_number) is None:
            raise InputError(f"model {series.name!r} has no current version")
        if version is None or series.promotions[-2:-1] == (version,):
            request = requests.RollBackVersion(series.name, current_number, version is None)
            return self._change_model(series, request)
        return self.promote_version(series.name, version)

    def _send_submission(self, request: requests.SubmitRun) -> RunEntry | ScheduleEntry:
        """Return the entry of `request`, or that of an equal command which does not confirm it in time."""
        deadlines: dict[str, float] = {}
        while True:
            status = self._send_change(request)
            entries: list[RunEntry | ScheduleEntry] = [*status.schedules, *status.runs]
            if any(entry.id == request.spec.id for entry in entries):
                return get_entry(status, request.spec.id)
            for entry in entries:
                if entry.unconfirmed_digest == request.command_digest:
                    # That command may be running at this moment, and this one is then no repeat.
                    deadline = deadlines.setdefault(entry.id, time.monotonic() + CONFIRMATION_TIMEOUT_SECONDS)
                    if time.monotonic() >= deadline:
                        return entry
            time.sleep(POLL_INTERVAL_SECONDS)

    def _confirm_submission(self, entry: RunEntry | ScheduleEntry) -> RunEntry | ScheduleEntry:
        if entry.unconfirmed_digest:
            self._send_confirmation(requests.ConfirmSubmission(entry.id))
        return replace(entry, unconfirmed_digest=None)

    def _change_model(
        self, previous: ModelSeries, request: requests.PromoteVersion | requests.RollBackVersion
    ) -> ModelSeries:
        """Send `request`, which follows from `previous`, and tell the leader that its answer has arrived."""
        (series,) = self._send_change(request).models
        if (change := series.unconfirmed_change) is None:
            return series
        if change == previous.unconfirmed_change:
            _logger.warning(
                "An equal command, whose answer was not confirmed, has made version %d current. This command "
                "counts as its repeat, and has changed nothing.",
                change.number,
            )
        self._send_confirmation(requests.ConfirmModelChange(series.name, change))
        return series

    def _send_change(self, request: OperatorRequest) -> ServiceStatus:
        """Send `request` after the earlier commands' confirmations, so that it counts as no repeat of one."""
        deliver_confirmations(self._operator.state_directory, self._send_request)
        return self._send_request(request)

    def _send_confirmation(self, confirmation: requests.Confirmation) -> None:
        try:
            self._send_request(confirmation, min(self._timeout_seconds, CONFIRMATION_TIMEOUT_SECONDS))
        except NoLeaderError:
            store_confirmation(self._operator.state_directory, confirmation)
            _logger.warning(
                "The command has taken effect, but no leader has answered its confirmation. Within an hour, "
                "an equal command from another or a read-only copy of the bundle may count as its repeat."
            )

    def _resolve_id(self, prefix: str | None) -> str:
        if prefix is not None and len(prefix) == RUN_ID_LENGTH:
            return str(convert_argument(prefix, RunId, "run_id"))
        status = self.list_runs()
        entries: list[RunEntry | ScheduleEntry] = [*status.schedules, *status.runs]
        if prefix is None:
            ids, condition = [entry.id for entry in entries if not entry.status.has_ended], "is unfinished"
        else:
            ids = [entry.id for entry in entries if prefix and entry.id.startswith(prefix)]
            condition = f"has an id that starts with {prefix!r}"
        if not ids:
            raise InputError(f"no run or schedule {condition}; `fallowmere run list` shows all")
        if len(ids) > 1:
            raise InputError(
                f"more than one run or schedule {condition}; name one of {', '.join(ids[-MAX_LISTED_IDS:])}"
            )
        return ids[0]

    def _send_request(self, request: OperatorRequest, timeout_seconds: float | None = None) -> ServiceStatus:
        seconds = self._timeout_seconds if timeout_seconds is None else timeout_seconds
        # The caller's thread may have a running event loop, as in a notebook.
        with ThreadPool(1) as pool:
            return pool.apply(lambda: asyncio.run(send_operator_request(self._operator, request, seconds)))


def get_entry(status: ServiceStatus, entry_id: str) -> RunEntry | ScheduleEntry:
    """Return the run or the schedule `entry_id`, about which `status` is the answer."""
    entries: list[RunEntry | ScheduleEntry] = [*status.schedules, *status.runs]
    return next(entry for entry in entries if entry.id == entry_id)


async def send_operator_request(
    operator: NodeConfig, request: OperatorRequest, timeout_seconds: float
) -> ServiceStatus:
    """Return the leader's answer to `request`, or raise `InputError` or `NoLeaderError`."""
    body = msgspec.json.encode(request)
    if len(body) > requests.MAX_REQUEST_BYTES:
        raise InputError(f"the request has {len(body)} bytes; the limit is {requests.MAX_REQUEST_BYTES}")
    urls = {server.name: server.url + requests.OPERATOR_PATH for server in operator.run.coordinators}
    failures = dict.fromkeys(urls, "no answer within the timeout")
    async with create_session(operator.credentials, Role.COORDINATOR, operator.proxy) as session:
        try:
            async with asyncio.timeout(timeout_seconds):
                answer = await post_to_leader(
                    session, urls, body, failures, lambda refusal: refusal.reason in _INPUT_REASONS
                )
        except RefusalError as refusal:
            raise InputError(refusal.detail) from None
        except TimeoutError:
            causes = "".join(f"\n  {name}: {cause}" for name, cause in failures.items())
            raise NoLeaderError(f"no leader answered within {timeout_seconds:g} s{causes}") from None
    return msgspec.json.decode(answer.body, type=ServiceStatus)
