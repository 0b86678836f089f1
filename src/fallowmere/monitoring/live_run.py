"""Observes a run through its servers, and remembers their answers for when they stop."""

import asyncio
import dataclasses
import math
import time
from collections import Counter
from contextlib import suppress
from typing import Literal

import msgspec

from fallowmere.files import write_atomically
from fallowmere.monitoring.history import History
from fallowmere.monitoring.observation import Observation, describe_run
from fallowmere.monitoring.servers import REQUEST_ERRORS, Monitor, ServerHealth, ServerReport
from fallowmere.protocol.records import compute_record_digest
from fallowmere.provisioning.bundles import read_revoked_names
from fallowmere.replication.reports import get_majority
from fallowmere.runs.migration import describe_record_differences
from fallowmere.runs.spec import describe_spec_differences
from fallowmere.transport.identity import Role
from fallowmere.transport.refusal_counts import RefusalsByPeer

CACHE_FILE_NAME = "monitoring.json"
SAVE_INTERVAL_SECONDS = 30.0
CONCURRENT_RECORD_REQUESTS = 16


class _Cache(msgspec.Struct):
    """What was observed while the operator's bundle was for the run `spec_id`."""

    format_version: Literal[4] = 4
    spec_id: str = ""
    submitted_run: str | None = None
    history: History = msgspec.field(default_factory=History)
    answer_times: dict[str, float] = {}
    refusals: dict[str, RefusalsByPeer] = {}
    is_history_contradicted: bool = False


class LiveRun:
    """Follows a cluster. Each commit record is fetched once, and cached in the operator's state directory."""

    def __init__(self, monitor: Monitor) -> None:
        self._monitor = monitor
        self._cache_path = monitor.operator.state_directory / CACHE_FILE_NAME
        self._spec = monitor.operator.run.get_spec()
        self._cache = _Cache(spec_id=self._spec.id)
        with suppress(OSError, msgspec.DecodeError, UnicodeDecodeError):
            stored = msgspec.json.decode(self._cache_path.read_bytes(), type=_Cache)
            if stored.spec_id == self._spec.id:
                self._cache = stored
        monitor.submitted_run = self._cache.submitted_run
        self._saved_at = -math.inf
        self._was_finished = False

    async def fetch_observation(self) -> Observation:
        """Ask all servers for their status, and fetch the rounds committed since the previous call."""
        reports = await self._monitor.fetch_reports()
        now, servers = time.time(), [report.health for report in reports]
        leaders = [report for report in reports if report.leader or report.epoch is not None]
        leader_name = leader = service = None
        other_leaders = {}
        if leaders:
            report = max(leaders, key=lambda report: report.epoch or 0)
            leader_name, leader, service = report.health.name, report.leader, report.service
            other_leaders = report.other_leaders
        if (submitted_run := self._monitor.submitted_run) != self._cache.submitted_run:
            self._cache.submitted_run, self._cache.history = submitted_run, History()
            self._saved_at = -math.inf
        leader_round = next((server.round for server in servers if server.name == leader_name), None)
        origin = self._cache.history.origin
        self._discard_contradicted_history(reports)
        await self._update_history(servers, leader_name, leader.round - 1 if leader else leader_round)
        cache = self._cache
        if are_behind := self._list_behind_flags(reports):
            cache.is_history_contradicted = all(are_behind)
        cache.answer_times |= {server.name: now for server in servers if server.is_reachable}
        if origin != cache.history.origin and not submitted_run:
            cache.refusals = {}
        refusal_ages: dict[str, float] = {}
        for report in reports:
            if report.refusals is not None:
                # An aggregator that could not store its counts reports lower ones after a restart.
                known = cache.refusals.setdefault(report.health.name, {})
                for peer, counts in report.refusals.items():
                    known[peer] = dict(Counter(known.get(peer)) | Counter(counts))
            for peer, age in report.admission_refusals.items():
                refusal_ages[peer] = min(age, refusal_ages.get(peer, age))
        observation = Observation(
            run=describe_run(self._monitor.operator.run, cache.history.spec if submitted_run else None),
            run_id=submitted_run or self._spec.id,
            has_settings=not submitted_run or cache.history.spec is not None,
            service=service,
            time=now,
            history=cache.history,
            is_history_contradicted=cache.is_history_contradicted,
            servers=servers,
            leader_name=leader_name,
            leader=leader,
            other_leaders=other_leaders,
            uptime_seconds=max(report.uptime_seconds for report in reports),
            waiting_bank_counts={report.health.name: report.waiting_bank_count for report in reports},
            banks_ahead={
                bank: round_number
                for report in reports
                for bank, round_number in report.banks_ahead.items()
                if leader and round_number >= leader.round
            },
            declined_banks={bank for report in reports for bank in report.declined_banks},
            budget_waits=dict(item for report in reports for item in report.budget_waits.items()),
            refusal_ages=refusal_ages,
            revoked_names=read_revoked_names(self._monitor.operator.bundle_directory),
            answer_times=cache.answer_times,
            refusals=cache.refusals,
            bytes_by_bank=leader.usage_by_bank if leader else {},
        )
        if (observation.has_finished or not leader) and (conflict := self._find_run_conflict(reports)):
            observation = dataclasses.replace(
                observation, history=History(), leader_name=None, leader=None, run_conflict=conflict
            )
        is_due = time.monotonic() - self._saved_at >= SAVE_INTERVAL_SECONDS
        has_answer = any(server.is_reachable for server in servers)
        if has_answer and (is_due or observation.has_finished != self._was_finished):
            self._saved_at, self._was_finished = time.monotonic(), observation.has_finished
            await asyncio.to_thread(self._save_cache)
        return observation

    def _discard_contradicted_history(self, reports: list[ServerReport]) -> None:
        """Forget the history if no answering coordinator has its run, or if a majority has lost rounds."""
        history = self._cache.history
        heads = [
            (report.health.round, report.origin)
            for report in reports
            if report.health.role is Role.COORDINATOR and report.health.round is not None
        ]
        are_foreign = [head_round < 1 or origin not in (None, history.origin) for head_round, origin in heads]
        behind_count = sum(self._list_behind_flags(reports))
        has_lost_rounds = behind_count >= get_majority(len(self._monitor.operator.run.coordinators))
        if has_lost_rounds or (are_foreign and all(are_foreign)):
            self._cache.history = History()

    def _list_behind_flags(self, reports: list[ServerReport]) -> list[bool]:
        """Return for each answering coordinator whether it lacks rounds of the history."""
        # A replica may have staged the latest round without logging it.
        return [
            report.health.round < self._cache.history.committed_rounds - 1
            for report in reports
            if report.health.role is Role.COORDINATOR and report.health.round is not None
        ]

    def _find_run_conflict(self, reports: list[ServerReport]) -> str | None:
        history = self._cache.history
        conflicts = [report.run_conflict for report in reports if report.run_conflict]
        differences = ""
        if history.spec and not self._cache.submitted_run:
            differences = describe_spec_differences(history.spec, self._spec)
        elif record := history.first_record:
            differences = describe_record_differences(record, history.head_job, self._spec)
        if differences:
            conflicts.append(
                f"the run that was last seen, at round {history.committed_rounds}, has other settings than "
                f"the operator's run.toml: {differences}. The next run has not started"
            )
        return conflicts[0] if conflicts else None

    def _save_cache(self) -> None:
        # The bundle may be read-only.
        with suppress(OSError):
            self._cache_path.parent.mkdir(exist_ok=True)
            write_atomically(self._cache_path, msgspec.json.encode(self._cache))

    async def _update_history(
        self, servers: list[ServerHealth], leader_name: str | None, leader_round: int | None
    ) -> None:
        """Read from the most advanced follower, and from the leader only what that follower lacks."""
        followers = [
            (server.round, server.name)
            for server in servers
            if server.role is Role.COORDINATOR and server.is_healthy and server.name != leader_name
            if server.round is not None and server.round >= len(self._cache.history.rounds)
        ]
        if followers:
            head_round, name = max(followers)
            await self._extend_history(
                name, head_round if leader_round is None else min(head_round, leader_round)
            )
        if leader_name is None or leader_round is None or leader_round < 0:
            return
        if not followers and leader_round < len(self._cache.history.rounds):
            with suppress(*REQUEST_ERRORS):
                head = await self._monitor.fetch_record(leader_name, leader_round)
                if compute_record_digest(head) != self._cache.history.head_digest:
                    self._cache.history = History()
        await self._extend_history(leader_name, leader_round)

    async def _extend_history(self, coordinator: str, head_round: int) -> None:
        # The next call continues where a failed one stopped.
        with suppress(*REQUEST_ERRORS):
            while missing := range(len(self._cache.history.rounds), head_round + 1):
                numbers = missing[:CONCURRENT_RECORD_REQUESTS]
                requests = (self._monitor.fetch_record(coordinator, number) for number in numbers)
                records = await asyncio.gather(*requests)
                if records[0].parent != self._cache.history.head_digest:
                    # The cache is from an earlier run, or from before a forced recovery.
                    self._cache.history = History()
                    continue
                for record in records:
                    self._cache.history.append_record(record)
