"""Promise 2 from the banks' side: each merged payload was computed once, for that round and that base."""

from collections import defaultdict
from collections.abc import Sequence

from fallowmere.audit.event_logs import (
    NodeLog,
    OutcomeReceived,
    PayloadComputed,
    ProcessLog,
    UploadStarted,
    WorkReceived,
    get_committed_round,
)
from fallowmere.audit.leaders import LeaderEvidence
from fallowmere.audit.report import Findings
from fallowmere.audit.settings_history import SettingsHistory
from fallowmere.protocol.records import CommitRecord


class ContributionChecker:
    """Compares what each bank computed, sent and was told with what the commit records name.

    Attributes:
        merged: For each bank that contributed, the digest that each round merged.
    """

    def __init__(
        self,
        records: Sequence[CommitRecord],
        leaders: LeaderEvidence,
        settings: SettingsHistory,
        findings: Findings,
    ) -> None:
        self._records = records
        self._grant_attempts = leaders.grant_attempts
        self._settings = settings
        self._findings = findings
        self.merged: defaultdict[str, dict[int, str]] = defaultdict(dict)
        for record in records:
            for entry in record.contributions:
                self.merged[entry.bank][record.round] = entry.digest

    def check_bank(self, bank: str, log: NodeLog) -> None:
        """Check the contributions of `bank` against its `log`."""
        # A bank may compute equal bytes in two rounds.
        bases = {
            (event.round, event.digest): event.base
            for process in log.processes
            for event in process.events
            if isinstance(event, PayloadComputed)
        }
        computed_rounds = {digest: round_number for round_number, digest in bases}
        observed_rounds = [_get_observed_rounds(process) for process in log.processes]
        for round_number, digest in self.merged[bank].items():
            subject = f"round {round_number} merged a payload of {bank}"
            if (base := bases.get((round_number, digest))) is not None:
                self._findings.checked["contributions"] += 1
                if base != self._records[round_number - 1].state:
                    self._findings.add_violation(f"{subject} that was computed against another state, {base}")
            elif any(round_number in rounds for rounds in observed_rounds):
                origin = f"for round {computed_rounds[digest]}" if digest in computed_rounds else "at no time"
                self._findings.add_violation(f"{subject} that it computed {origin}")
            else:
                self._findings.add_gap("the bank's log does not cover", f"round {round_number} of {bank}")
        for process in log.processes:
            self._check_outcomes(bank, process)
        self._check_ages(bank, log)

    def _check_outcomes(self, bank: str, process: ProcessLog) -> None:
        for event in process.events:
            if isinstance(event, OutcomeReceived) and event.round < len(self._records):
                self._findings.checked["outcomes"] += 1
                is_skipped = self._records[event.round].is_skipped
                if event.is_merged != (not is_skipped and self.merged[bank].get(event.round) == event.digest):
                    self._findings.add_violation(
                        f"{bank} was told is_merged={event.is_merged} for round {event.round}, which "
                        + ("applied no contribution" if is_skipped else "contradicts the commit record")
                    )

    def _check_ages(self, bank: str, log: NodeLog) -> None:
        """Date each merged payload by the bank's events, not by what the commit record claims.

        A grant may be older than the work that is done under it, so it dates only a payload whose
        computation the log does not date.
        """
        computed_attempts: dict[int, int] = {}
        granted_attempts: dict[int, int] = {}
        for event in (event for process in log.processes for event in process.events):
            if (
                not isinstance(event, PayloadComputed | UploadStarted)
                or self.merged[bank].get(event.round) != event.digest
            ):
                continue
            if isinstance(event, PayloadComputed):
                if event.attempt is not None:
                    computed_attempts[event.round] = event.attempt
            elif (attempt := self._grant_attempts.get((event.round, event.grant))) is not None:
                granted_attempts.setdefault(event.round, attempt)
        for round_number, attempt in (granted_attempts | computed_attempts).items():
            age, limit = (
                self._records[round_number].attempt - attempt,
                self._settings.get_staleness_limit(round_number),
            )
            if age > limit:
                self._findings.add_violation(
                    f"round {round_number} merged a payload of {bank} that was computed {age} attempts "
                    f"earlier; the staleness limit is {limit}"
                )


def _get_observed_rounds(process: ProcessLog) -> range:
    """Return the rounds that were both opened and committed while `process` was logging.

    Only for these is a missing event proof: a power loss can take the end of a log, and rotation its start.
    """
    notices = [event for event in process.events if isinstance(event, WorkReceived | OutcomeReceived)]
    # An outcome may be for a round long past, so only work shows which round was open.
    first_work = next((notice for notice in notices if isinstance(notice, WorkReceived)), None)
    return range(first_work.round + 1, get_committed_round(notices[-1]) + 1) if first_work else range(0)
