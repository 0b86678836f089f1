"""Promise 5: no bank sends more than its budget in any window."""

from collections import defaultdict
from collections.abc import Iterator, Sequence
from itertools import groupby
from pathlib import Path
from typing import NamedTuple

import msgspec

from fallowmere.audit.event_logs import (
    BytesSent,
    CaughtUp,
    MeterRecovered,
    NodeLog,
    ProcessLog,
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


def compute_peak_bytes(transfers: Sequence[Transfer], window_seconds: float) -> int:
    """Return the most bytes that any window can hold. `transfers` are in order and do not overlap.

    A transfer counts in full in every window that it touches, so the result is an upper bound.
    """
    peak = total = first_index = 0
    for transfer in transfers:
        total += transfer.byte_count
        while transfers[first_index].end + window_seconds <= transfer.start:
            total -= transfers[first_index].byte_count
            first_index += 1
        peak = max(peak, total)
    return peak


def check_requests(bank: str, log: NodeLog, get_budget: BudgetLookup, findings: Findings) -> int:
    """Check the requests in the `log` of `bank` across its restarts and runs, and return its peak bytes."""
    if any(isinstance(event, MeterRecovered) for process in log.processes for event in process.events):
        findings.add_gap("a request that a crash cut short is not in the log", bank)
    highest_peak = 0
    for budget, entries in groupby(_iterate_transfers(log), lambda entry: get_budget(*entry[0])):
        transfers = [transfer for _, transfer in entries]
        if budget is None:
            findings.add_gap("requests around a change of the budget", bank)
            continue
        findings.checked["requests"] += len(transfers)
        peak = compute_peak_bytes(transfers, budget.window_seconds)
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


def _iterate_transfers(log: NodeLog) -> Iterator[tuple[tuple[str, int], Transfer]]:
    """Yield the requests, each after the run and round that the bank last knew to be open.

    They are on one timeline, which follows the monotonic clock between reboots.
    """
    offset, open_round = 0.0, (UNNAMED_RUN, 1)
    previous: ProcessLog | None = None
    for process in log.processes:
        if previous is not None and process.clock_id != previous.clock_id:
            last, first = previous.events[-1], process.events[0]
            offset += last.monotonic + _estimate_downtime(previous, process) - first.monotonic
        previous = process
        for event in process.events:
            if isinstance(event, BytesSent):
                yield (
                    open_round,
                    Transfer(event.started_at + offset, event.ended_at + offset, event.byte_count),
                )
            elif isinstance(event, CaughtUp | WorkReceived):
                open_round = event.run, get_committed_round(event) + 1


def _estimate_downtime(previous: ProcessLog, process: ProcessLog) -> float:
    """Return the seconds between two processes. After a reboot, the uptime is a lower bound."""
    last, first = previous.events[-1], process.events[0]
    may_share_clock = previous.clock_id is None and first.monotonic >= last.monotonic
    return max(first.time - last.time, first.monotonic - (last.monotonic if may_share_clock else 0.0))
