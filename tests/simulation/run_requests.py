"""Submits, pauses, resumes and cancels runs, at any coordinator that believes it leads."""

import asyncio
from collections import Counter
from contextlib import suppress

from fallowmere.concurrency import get_loop_time
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.runs.lifecycle import queue_run
from fallowmere.runs.spec import encode_spec
from fallowmere.runs.status import RunEvent, RunStatus, TransitionError
from tests.simulation.history import Stop
from tests.simulation.scenario import create_spec

RETRY_SECONDS = 0.1


class Operator:
    """Repeats each request until a leader's state shows its effect.

    Attributes:
        requests: The latest pause, resume or cancel for each run.
    """

    def __init__(self, world):
        self.requests = {}
        self._world = world
        self._tasks = {}
        self._resume_counts = Counter()

    async def send_requests(self):
        world = self._world
        while True:
            await asyncio.sleep(RETRY_SECONDS)
            for name, service in world.services.items():
                for run in world.scenario.runs:
                    self._begin_request(name, service, run)

    def send_request(self, run):
        for name, service in self._world.services.items():
            self._begin_request(name, service, run)

    def _begin_request(self, name, service, run):
        task = self._tasks.get((name, run))
        if (task and not task.done()) or get_loop_time() < self._world.scenario.runs[run].submit_seconds:
            return
        entry, event = service.store.state.runs.get(run), self.requests.get(run)
        if (
            entry is None
            or (
                event
                and not entry.status.has_ended
                and (entry.status is RunStatus.PAUSED) != (event is RunEvent.PAUSE)
            )
            or (event is RunEvent.CANCEL and not entry.status.has_ended)
        ):
            process = self._world.replicas.machines[name].process
            self._tasks[name, run] = process.spawn(self._send_request(service, run, entry and event))
        elif entry.status.has_ended and entry.stream is None:
            self._world.discard_run(run)

    async def _send_request(self, service, run, event):
        history, text = self._world.history, encode_spec(create_spec(run))
        with suppress(LeadershipLostError, TransitionError):
            if event is None:
                await service.store.update_state(
                    lambda state: state if run in state.runs else queue_run(state, text, get_loop_time())
                )
                return
            if event is RunEvent.RESUME:
                self._resume_counts[run] += 1
                history.end_pauses(run)
            resume_count = self._resume_counts[run]
            await service.apply_event(run, event)
            history.coverage[f"run:{event}"] += 1
            if event is RunEvent.CANCEL or (
                event is RunEvent.PAUSE and resume_count == self._resume_counts[run]
            ):
                history.stops.append(Stop(run, event, get_loop_time()))
