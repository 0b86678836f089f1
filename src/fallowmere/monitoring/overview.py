"""Everything that the dashboard and the report show, from a running cluster or from a run directory."""

import asyncio
from collections import Counter
from contextlib import suppress
from dataclasses import dataclass, field

import msgspec

from fallowmere.config import RunConfig, load_run
from fallowmere.events import read_events
from fallowmere.monitoring.cluster_status import Monitor, ServerHealth
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.settings import is_final_round
from fallowmere.protocol.window import SlidingWindow
from fallowmere.replication.commit_log import read_commits
from fallowmere.run_layout import RunLayout
from fallowmere.transport.client import CONNECTION_ERRORS
from fallowmere.transport.identity import Role

CONCURRENT_RECORD_REQUESTS = 16


@dataclass(frozen=True)
class RoundPoint:
    """The plotted part of a commit record."""

    round: int
    time: float
    aborted_count: int
    contribution_count: int
    quorum: int
    metrics: dict[str, float]


@dataclass
class History:
    """The committed rounds from round 0, and how many of them each bank contributed to."""

    rounds: list[RoundPoint] = field(default_factory=list)
    participation: Counter[str] = field(default_factory=Counter)

    def append(self, record: CommitRecord) -> None:
        """Add the next round."""
        count = len(record.contributions)
        self.rounds.append(
            RoundPoint(record.round, record.time, record.attempt, count, record.quorum, record.metrics)
        )
        self.participation.update(contribution.bank for contribution in record.contributions)


class FinalQuality(msgspec.Struct, frozen=True):
    """The fields of `summary.json` that the report shows."""

    mean_average_precision: float | None
    p10_average_precision: float | None
    hours: float


@dataclass(frozen=True, kw_only=True)
class Overview:
    """The content of one page.

    Attributes:
        bytes_by_bank: On a live page, each bank's usage in the current window; otherwise in its fullest one.
    """

    run: RunConfig
    is_live: bool
    progress: str
    history: History
    servers: list[ServerHealth]
    refusals: dict[str, int]
    budget_bytes: int
    bytes_by_bank: dict[str, int]
    quality: FinalQuality | None = None

    @property
    def banks(self) -> list[str]:
        """The configured banks, and those that joined after `run` was read."""
        return sorted({*self.run.banks, *self.history.participation, *self.bytes_by_bank})


async def fetch_overview(monitor: Monitor, history: History) -> Overview:
    """Ask the running cluster, and extend `history` by the rounds committed since the previous call."""
    status = await monitor.fetch_status()
    if status.leader_name and status.leader:
        # The next call continues where a failed one stopped.
        with suppress(*CONNECTION_ERRORS, RefusalError):
            while missing := range(len(history.rounds), status.leader.round)[:CONCURRENT_RECORD_REQUESTS]:
                requests = (monitor.fetch_record(status.leader_name, number) for number in missing)
                for record in await asyncio.gather(*requests):
                    history.append(record)
    return Overview(
        run=monitor.run,
        is_live=True,
        progress=status.progress,
        history=history,
        servers=status.servers,
        refusals=status.refusals,
        budget_bytes=status.leader.budget_bytes if status.leader else 0,
        bytes_by_bank=status.leader.usage_by_bank if status.leader else {},
    )


def read_overview(layout: RunLayout) -> Overview:
    """Read the state directories of a local run."""
    run = load_run(layout.config_path)
    logs = {
        server.name: read_commits(layout.get_state_directory(Role.COORDINATOR, server.name))[0]
        for server in run.coordinators
    }
    history = History()
    is_finished = False
    for record in max(logs.values(), key=len):
        history.append(record)
        is_finished = is_final_round(run.rounds.count, record.round, record.metrics)
    head_round = len(history.rounds) - 1
    refusals = Counter(
        event["reason"]
        for server in run.aggregators
        for event in read_events(layout.get_state_directory(Role.AGGREGATOR, server.name))
        if event["event"] == "request_refused"
    )
    ending = "Finished with" if is_finished else "Stopped after"
    return Overview(
        run=run,
        is_live=False,
        progress=f"{ending} round {head_round}",
        history=history,
        servers=[
            _describe_stored_replica(layout, name, len(records) - 1, head_round)
            for name, records in logs.items()
        ],
        refusals=refusals,
        budget_bytes=run.get_policy().budget_bytes,
        bytes_by_bank={
            bank: _find_fullest_window(layout, bank, run.budget.window_seconds) for bank in run.banks
        },
        quality=_read_quality(layout),
    )


def _find_fullest_window(layout: RunLayout, bank: str, window_seconds: float) -> int:
    window, fullest_bytes = SlidingWindow(window_seconds), 0
    for event in read_events(layout.get_state_directory(Role.CLIENT, bank)):
        if event["event"] == "bytes_sent":
            window.charge(event["byte_count"], event["time"])
            fullest_bytes = max(fullest_bytes, window.get_total(event["time"]))
    return fullest_bytes


def _read_quality(layout: RunLayout) -> FinalQuality | None:
    path = layout.summary_path
    return msgspec.json.decode(path.read_bytes(), type=FinalQuality) if path.exists() else None


def _describe_stored_replica(
    layout: RunLayout, name: str, stored_round: int, head_round: int
) -> ServerHealth:
    events = read_events(layout.get_state_directory(Role.COORDINATOR, name))
    counts = Counter(event["event"] for event in events)
    note = f"starts: {counts['process_started']}; terms as leader: {counts['term_started']}"
    # A follower logs the last commit a moment after the leader, and may have been stopped before.
    return ServerHealth(name, Role.COORDINATOR, stored_round >= head_round - 1, stored_round, note)
