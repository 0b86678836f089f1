"""What the aggregators accepted. This evidence outlasts a bank's disk, and with it the bank's own log."""

import heapq
from collections import defaultdict, deque
from collections.abc import Iterable, Iterator
from itertools import combinations, groupby
from typing import NamedTuple

from fallowmere.audit.budget import check_peak
from fallowmere.audit.event_logs import NodeLog, ProcessLog, RevocationsLearned, UploadAccepted
from fallowmere.audit.report import Findings
from fallowmere.audit.settings_history import Budget, BudgetLookup, SettingsHistory
from fallowmere.protocol.records import CommitRecord


class _Receipt(NamedTuple):
    """`may_be_lost`: before its process accepted an upload for a later round, that process was restarted or
    the upload's certificate was revoked.
    """

    upload: UploadAccepted
    clock_id: str | None
    may_be_lost: bool


class ReceiptChecker:
    """Checks the uploads of one run in the `aggregator_logs`."""

    def __init__(self, aggregator_logs: Iterable[NodeLog], settings: SettingsHistory) -> None:
        self._settings = settings
        self._receipts: defaultdict[str, list[_Receipt]] = defaultdict(list)
        for log in aggregator_logs:
            for process in log.processes:
                uploads = [event for event in process.events if isinstance(event, UploadAccepted)]
                revoked_serials = _collect_revoked_serials(process)
                for upload in uploads:
                    may_be_lost = process is not log.processes[-1] and upload.round == uploads[-1].round
                    if serials := revoked_serials.get(upload.round):
                        # Earlier releases do not log the certificate.
                        may_be_lost |= upload.serial is None or upload.serial in serials
                    self._receipts[upload.bank].append(_Receipt(upload, process.clock_id, may_be_lost))

    def check_payloads(self, findings: Findings) -> None:
        """Check that no bank had a second payload accepted for a round while the first could be merged."""
        for bank, receipts in self._receipts.items():
            uploads_by_round = defaultdict(list)
            for receipt in receipts:
                findings.checked["receipts"] += 1
                if not receipt.may_be_lost:
                    uploads_by_round[receipt.upload.round].append(receipt.upload)
            for round_number, uploads in uploads_by_round.items():
                if any(self._are_in_conflict(*pair) for pair in combinations(uploads, 2)):
                    findings.add_violation(
                        f"{bank} had two different payloads accepted for round {round_number}"
                    )

    def check_coverage(self, records: Iterable[CommitRecord], findings: Findings) -> None:
        """Name the rounds with a merged payload whose receipt no log has, as after a power loss."""
        digests = {receipt.upload.digest for receipts in self._receipts.values() for receipt in receipts}
        for record in records:
            if any(entry.digest not in digests for entry in record.contributions):
                findings.add_gap("no aggregator's log has the receipt of a payload", f"round {record.round}")

    def get_round_before(self, bank: str, process: ProcessLog) -> int:
        """Return the highest round that `bank` had provably seen when its `process` began."""
        return max(
            (
                upload.round - 1
                for upload, clock_id, _ in self._receipts.get(bank, ())
                if clock_id
                and clock_id == process.clock_id
                and upload.monotonic < process.events[0].monotonic
            ),
            default=0,
        )

    def _are_in_conflict(self, first: UploadAccepted, second: UploadAccepted) -> bool:
        is_replacement = abs(first.attempt - second.attempt) > self._settings.get_lowest_staleness_limit(
            first.round
        )
        return first.digest != second.digest and not is_replacement


def check_accepted_bytes(
    bank: str, uploads: Iterable[Iterable[UploadAccepted]], get_budget: BudgetLookup, findings: Findings
) -> None:
    """Check the `uploads` of all runs that each of the aggregators with one clock accepted from `bank`.

    A payload left its bank before its receipt, but after that of any payload for an earlier round of its run.
    Each run's first round in a window is therefore not counted, which makes the result a lower bound.
    """
    ordered = _skip_repeated_rounds(heapq.merge(*uploads, key=lambda upload: upload.monotonic))
    for budget, group in groupby(ordered, lambda upload: get_budget(upload.run, upload.round)):
        if budget is not None:
            peak = _compute_proven_peak(group, budget)
            check_peak(f"the aggregators accepted from {bank}", peak, budget, findings)


def _skip_repeated_rounds(uploads: Iterable[UploadAccepted]) -> Iterator[UploadAccepted]:
    latest_rounds: dict[str, int] = {}
    for upload in uploads:
        if upload.round > latest_rounds.get(upload.run, -1):
            latest_rounds[upload.run] = upload.round
            yield upload


def _compute_proven_peak(ordered: Iterable[UploadAccepted], budget: Budget) -> int:
    peak = total = 0
    window: deque[UploadAccepted] = deque()
    sizes_by_run: dict[str, deque[int]] = {}
    for upload in ordered:
        total += upload.size
        window.append(upload)
        sizes_by_run.setdefault(upload.run, deque()).append(upload.size)
        while window[0].monotonic + budget.window_seconds <= upload.monotonic:
            run = window.popleft().run
            total -= sizes_by_run[run].popleft()
            if not sizes_by_run[run]:
                del sizes_by_run[run]
        peak = max(peak, total - sum(sizes[0] for sizes in sizes_by_run.values()))
    return peak


def _collect_revoked_serials(process: ProcessLog) -> dict[int, set[int]]:
    """Return the revocations that `process` learned of, by the rounds that may have been open."""
    serials_by_round: defaultdict[int, set[int]] = defaultdict(set)
    previous_round, pending_serials = 0, set[int]()
    for event in process.events:
        if isinstance(event, RevocationsLearned):
            serials_by_round[previous_round] |= event.serials
            pending_serials |= event.serials
        elif isinstance(event, UploadAccepted):
            serials_by_round[event.round] |= pending_serials
            previous_round, pending_serials = event.round, set()
    return serials_by_round
