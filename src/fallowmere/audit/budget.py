"""Promise 5: no bank sends more than its budget in any window."""

from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import msgspec

from fallowmere.audit.event_logs import (
    BytesSent,
    CaughtUp,
    ClockedEvent,
    Event,
    MeterRecovered,
    WorkReceived,
    get_committed_round,
)
from fallowmere.audit.evidence import UNNAMED_RUN
from fallowmere.audit.report import Findings
from fallowmere.audit.settings_history import Budget, BudgetLookup


class Transfer(NamedTuple):
    """`byte_count` bytes left a bank at some time between `start` and `end`."""

    start: float
    end: float
    byte_count: int


def compute_peak_bytes(transfers: Iterable[Transfer], window_seconds: float) -> int:
    """Return the most bytes that any window can hold. `transfers` are in order and do not overlap.

    A transfer counts in full in every window that it touches, so the result is an upper bound.
    """
    peak = total = 0
    window: deque[Transfer] = deque()
    for transfer in transfers:
        total += transfer.byte_count
        window.append(transfer)
        while window[0].end + window_seconds <= transfer.start:
            total -= window.popleft().byte_count
        peak = max(peak, total)
    return peak


def check_requests(
    bank: str, events: Iterable[ClockedEvent], get_budget: BudgetLookup, findings: Findings
) -> int:
    """Check the requests in the `events` of `bank` across restarts and runs, and return its peak bytes."""

    def count_requests(entries: Iterable[tuple[object, Transfer]]) -> Iterator[Transfer]:
        for _, transfer in entries:
            findings.checked["requests"] += 1
            yield transfer

    highest_peak = 0
    for budget, entries in groupby(
        _iterate_transfers(bank, events, findings), lambda entry: get_budget(*entry[0])
    ):
        if budget is None:
            findings.add_gap("requests around a change of the budget", bank)
            continue
        peak = compute_peak_bytes(count_requests(entries), budget.window_seconds)
        check_peak(f"{bank} logged", peak, budget, findings)
        highest_peak = max(highest_peak, peak)
    return highest_peak


def check_proxy_counts(path: Path, budget: Budget, findings: Findings) -> None:
    """Check the lines `[bank, time, byte_count]` in `path`, which a proxy counted without the banks' help."""
    decoder = msgspec.json.Decoder(tuple[str, float, int])
    transfers: defaultdict[str, list[Transfer]] = defaultdict(list)
    with path.open("rb") as file:
        for line in file:
            try:
                bank, time, byte_count = decoder.decode(line)
            except (msgspec.DecodeError, UnicodeDecodeError):
                findings.add_gap("unreadable lines", path.name)
                continue
            transfers[bank].append(Transfer(time, time, byte_count))
            findings.checked["proxy counts"] += 1
    for bank, bank_transfers in transfers.items():
        peak = compute_peak_bytes(sorted(bank_transfers), budget.window_seconds)
        check_peak(f"the proxy counted from {bank}", peak, budget, findings)


def check_peak(source: str, peak: int, budget: Budget, findings: Findings) -> None:
    """Check the `peak` bytes in one window, which `source` describes."""
    if peak > budget.limit_bytes:
        findings.add_violation(
            f"{source} {peak} bytes within {budget.window_seconds:g} s; the budget is {budget.limit_bytes}"
        )


def _iterate_transfers(
    bank: str, events: Iterable[ClockedEvent], findings: Findings
) -> Iterator[tuple[tuple[str, int], Transfer]]:
    """Yield the requests, each after the run and round that the bank last knew to be open.

    They are on one timeline, which follows the monotonic clock between reboots.
    """
    offset, open_round = 0.0, (UNNAMED_RUN, 1)
    previous: ClockedEvent | None = None
    for clock_id, event in events:
        if previous is not None and clock_id != previous[0]:
            offset += previous[1].monotonic + _estimate_downtime(*previous, event) - event.monotonic
        previous = clock_id, event
        if isinstance(event, BytesSent):
            yield open_round, Transfer(event.started_at + offset, event.ended_at + offset, event.byte_count)
        elif isinstance(event, CaughtUp | WorkReceived):
            open_round = event.run, get_committed_round(event) + 1
        elif isinstance(event, MeterRecovered):
            findings.add_gap("a request that a crash cut short is not in the log", bank)


def _estimate_downtime(last_clock_id: str | None, last: Event, first: Event) -> float:
    """Return the seconds between the events of two processes. After a reboot, the uptime is a lower bound."""
    may_share_clock = last_clock_id is None and first.monotonic >= last.monotonic
    return max(first.time - last.time, first.monotonic - (last.monotonic if may_share_clock else 0.0))
