"""Promise 3: banks receive only committed states, with round numbers that never decrease."""

import math
from collections.abc import Callable, Iterable, Sequence
from itertools import pairwise

from fallowmere.audit.event_logs import (
    BlobReceived,
    CaughtUp,
    ClockedEvent,
    LeaderBehind,
    NodeLog,
    Notice,
    OutcomeReceived,
    ViewPrefetched,
    WorkReceived,
    get_committed_round,
)
from fallowmere.audit.leaders import LeaderEvidence
from fallowmere.audit.receipts import ReceiptChecker
from fallowmere.audit.report import Findings
from fallowmere.protocol.records import CommitRecord


class ReadChecker:
    """Compares what each bank received with the committed history, which `is_complete` as in `Chain`."""

    def __init__(
        self,
        records: Sequence[CommitRecord],
        leaders: LeaderEvidence,
        findings: Findings,
        is_complete: bool = True,
    ) -> None:
        self._records = records
        self._is_complete = is_complete
        self._leaders = leaders
        self._findings = findings

    def check_bank(self, bank: str, log: NodeLog, receipts: ReceiptChecker) -> None:
        """Check every notice in `log`. A lost or old disk excuses nothing."""
        highest_round = 0
        for process in log.processes:
            shares_clock = process.clock_id is not None and process.clock_id == self._leaders.clock_id
            if not shares_clock:
                self._findings.add_gap(
                    "no clock in common with the leaders, to time reads after commits", bank
                )
            highest_round = max(highest_round, receipts.get_round_before(bank, process))
            for previous, event in pairwise([process.events[0], *process.events]):
                if not isinstance(event, Notice):
                    continue
                round_number = get_committed_round(event)
                self._check_notice(bank, event, round_number, shares_clock)
                # A catch-up settles the payload on an old disk, together with the latest round.
                is_recovered = isinstance(event, OutcomeReceived) and event.is_recovered
                # The bank did not go back; `check_seen_rounds` reports that the coordinators did.
                is_refused = isinstance(event, CaughtUp) and isinstance(previous, LeaderBehind)
                if round_number < highest_round and not (is_recovered or is_refused):
                    self._findings.add_violation(
                        f"{bank} received round {round_number} after round {highest_round}"
                    )
                highest_round = max(highest_round, round_number)

    def _check_notice(self, bank: str, notice: Notice, round_number: int, shares_clock: bool) -> None:
        self._findings.checked["notices"] += 1
        if not 0 <= round_number < len(self._records):
            self._findings.add_absence(
                f"{bank} received round {round_number}, which no replica has",
                is_evidence_complete=self._is_complete,
            )
        elif isinstance(notice, WorkReceived | ViewPrefetched) and not _matches(
            notice, self._records[round_number]
        ):
            self._findings.add_violation(f"{bank} received another round {round_number} than was committed")
        elif shares_clock and notice.monotonic < self._leaders.commit_times.get(round_number, math.inf):
            if (published_at := self._leaders.find_publication_time(self._records, round_number)) is None:
                self._findings.add_gap("no leader's log has the time of the commit", f"round {round_number}")
            elif notice.monotonic < published_at:
                self._findings.add_violation(f"{bank} received round {round_number} before it was committed")


def check_downloads(
    bank: str,
    events: Iterable[ClockedEvent],
    is_served: Callable[[str], bool],
    findings: Findings,
    *,
    is_complete: bool,
    has_all_runs: bool,
) -> None:
    """Check that `bank` received only what `is_served`: committed views, models and specs of all runs.

    A download names no run, so a bad one is a violation only in an audit that `has_all_runs`.
    """
    for _, event in events:
        if not isinstance(event, BlobReceived):
            continue
        findings.checked["downloads"] += 1
        if is_served(event.digest):
            continue
        if has_all_runs:
            counterexample = f"{bank} received blob {event.digest} of no committed round"
            findings.add_absence(counterexample, is_evidence_complete=is_complete)
        else:
            findings.add_gap("to which run a blob of no committed round belongs (audit all runs)", bank)


def _matches(work: WorkReceived | ViewPrefetched, record: CommitRecord) -> bool:
    if isinstance(work, ViewPrefetched):
        return (work.state, work.view) == (record.state, record.view)
    if work.base:
        return (work.base, work.view) == (record.state, record.view)
    return (work.state, work.model) == (record.state, record.model)
