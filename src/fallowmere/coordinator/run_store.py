"""Keeps the `ServiceState` in the replicated key-value store, one key for each entry."""

import asyncio
import time
from collections.abc import Awaitable, Callable, Coroutine, Mapping, Sequence
from typing import Any, TypeVar

import msgspec

from fallowmere.concurrency import Signal
from fallowmere.events import log_event
from fallowmere.replication.leadership import Leadership
from fallowmere.replication.replica import Replica
from fallowmere.runs.entries import LostResult, RunEntry, ScheduleEntry
from fallowmere.runs.state import ServiceState, complete_change, list_versions_without_spec
from fallowmere.runs.versions import ModelSeries

_PREFIX = "service/"
_REVISION_KEY = _PREFIX + "revision"
_HISTORIES_KEY = _PREFIX + "histories"
_LOSSES_KEY = _PREFIX + "losses"
_TABLES = ("runs", "schedules", "models", "specs")

_Result = TypeVar("_Result")
Change = Callable[[ServiceState], ServiceState]


def decode_state(values: Mapping[str, bytes]) -> ServiceState:
    """Return the state that the replicated `values` hold."""

    def read_table(name: str) -> dict[str, bytes]:
        prefix = f"{_PREFIX}{name}/"
        return {key.removeprefix(prefix): value for key, value in values.items() if key.startswith(prefix)}

    runs = (msgspec.json.decode(value, type=RunEntry) for value in read_table("runs").values())
    schedules = (msgspec.json.decode(value, type=ScheduleEntry) for value in read_table("schedules").values())
    return ServiceState(
        revision=int(values.get(_REVISION_KEY, 0)),
        histories=tuple(values.get(_HISTORIES_KEY, b"").decode().split()),
        runs={entry.id: entry for entry in sorted(runs, key=lambda entry: entry.sequence)},
        schedules={entry.id: entry for entry in sorted(schedules, key=lambda entry: entry.submit_time)},
        models={
            name: msgspec.json.decode(value, type=ModelSeries) for name, value in read_table("models").items()
        },
        specs={digest: value.decode() for digest, value in read_table("specs").items()},
        lost_results=msgspec.json.decode(values.get(_LOSSES_KEY, b"[]"), type=tuple[LostResult, ...]),
    )


def encode_changes(previous: ServiceState, state: ServiceState) -> tuple[dict[str, bytes], list[str]]:
    """Return the puts and the deletes that turn the keys of `previous` into those of `state`."""
    puts = {_REVISION_KEY: b"%d" % state.revision} if state.revision != previous.revision else {}
    if state.histories != previous.histories:
        puts[_HISTORIES_KEY] = " ".join(state.histories).encode()
    if state.lost_results != previous.lost_results:
        puts[_LOSSES_KEY] = msgspec.json.encode(state.lost_results)
    deletes: list[str] = []
    for table in _TABLES:
        old_values: Mapping[str, Any] = getattr(previous, table)
        new_values: Mapping[str, Any] = getattr(state, table)
        deletes.extend(f"{_PREFIX}{table}/{key}" for key in old_values if key not in new_values)
        for key, value in new_values.items():
            if value != old_values.get(key):
                encoded = value.encode() if isinstance(value, str) else msgspec.json.encode(value)
                puts[f"{_PREFIX}{table}/{key}"] = encoded
    return puts, deletes


async def read_state(replica: Replica) -> ServiceState:
    """Return the state in the copy of `replica`, which may lag."""
    return decode_state(await replica.read_prefix(_PREFIX))


async def find_spec_text(replica: Replica, digest: str) -> bytes | None:
    """Return the stored spec with `digest` from the copy of `replica`, which need not lead."""
    return next(iter((await replica.read_prefix(f"{_PREFIX}specs/{digest}")).values()), None)


async def run_to_completion(coroutine: Coroutine[Any, Any, _Result]) -> _Result:
    """Return the result of `coroutine`, which goes on if the caller is cancelled."""
    task = asyncio.create_task(coroutine)
    # Marks the exception as retrieved if the caller has gone.
    task.add_done_callback(lambda _: task.cancelled() or task.exception())
    return await asyncio.shield(task)


class RunStore:
    """The state during one epoch. Changes apply one at a time, and `state` shows only durable ones.

    Attributes:
        changes: Notified after each change.
    """

    def __init__(self, leadership: Leadership, replica: Replica) -> None:
        self.state = ServiceState()
        self.changes = Signal()
        self._leadership = leadership
        self._replica = replica
        self._lock = asyncio.Lock()

    async def load_state(self) -> None:
        """Read what the earlier epochs have stored."""
        self.state = decode_state(await self._leadership.read_prefix(_PREFIX))

    async def read_settled_state(self) -> ServiceState:
        """Return `state` at a moment without a write of it. Otherwise the log may be ahead of it."""
        async with self._lock:
            return self.state

    async def update_state(self, change: Change) -> ServiceState:
        """Store the result of `change` and return it. An exception of `change` stores nothing."""

        async def write_keys(puts: Mapping[str, bytes], deletes: Sequence[str]) -> None:
            if puts or deletes:
                await self._leadership.write(puts, deletes)

        await self.write_change(change, write_keys)
        return self.state

    async def write_change(
        self, change: Change, write: Callable[[dict[str, bytes], list[str]], Awaitable[_Result]]
    ) -> _Result:
        """Have `write` store the puts and deletes of `change`. It goes on if the caller is cancelled."""
        return await run_to_completion(self._apply_change(change, write))

    async def _apply_change(
        self, change: Change, write: Callable[[dict[str, bytes], list[str]], Awaitable[_Result]]
    ) -> _Result:
        async with self._lock:
            previous = self.state
            state = change(previous)
            for version in list_versions_without_spec(state):
                state = state.put_spec((await self._replica.get_record(version.stream, 0)).spec)
            state = complete_change(previous, state, time.time())
            result = await write(*encode_changes(previous, state))
            self.state = state
            _log_changes(previous, state)
            self.changes.notify()
            return result


def _log_changes(previous: ServiceState, state: ServiceState) -> None:
    for run, entry in state.runs.items():
        if run not in previous.runs or previous.runs[run].status is not entry.status:
            log_event(
                "run_status_changed", run=run, name=entry.name, status=entry.status, cause=entry.failure
            )
    for name, series in state.models.items():
        if name not in previous.models or previous.models[name].current_number != series.current_number:
            log_event("current_version_changed", name=name, version=series.current_number)
            version, replaced = state.find_current_version(name), previous.find_current_version(name)
            if version and (not replaced or version.number == previous.models[name].next_number):
                log_event(
                    "version_promoted",
                    run=version.run_id,
                    round=version.round,
                    version=version.number,
                    model=version.model_digest,
                    replaced_model=replaced and replaced.model_digest,
                )
