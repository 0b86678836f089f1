"""What an aggregator holds for a run's open round: which payloads fit it, and when it stops waiting."""

import math
from collections import deque
from collections.abc import Collection
from typing import NamedTuple

from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.candidates import CandidateTable
from fallowmere.protocol.deadlines import CollectionTimer
from fallowmere.protocol.messages import EncryptedView, Evidence, Grant, RunDirective, RunReport
from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.view_encryption import NONCE_BYTES, decrypt_view
from fallowmere.serial_numbers import is_revoked

RECENT_VIEW_COUNT = 1024
CATCH_UP_UPLOAD_SHARE = 0.2


class DecryptedView(NamedTuple):
    """The `content` of a committed view, and the `key` of its ciphertext, which began with `nonce`."""

    nonce: bytes
    key: bytes
    content: bytes


class RoundCollector:
    """The contributions to one run. It knows nothing of the budget, the connections or other runs.

    Attributes:
        instance: Tells this collector from an earlier one of the run, which a pause has discarded.
        directive: The latest that it has followed.
        batch: The contributions that it held when it stopped waiting for more.
        encrypted_view: The latest that a leader has sent for the open round.
        decrypted_view: The view of `head`, if it has arrived as an `encrypted_view`.
        recent_views: The view digests of its latest heads, which are all of one history.
        serials: The serial number of the certificate under which each contribution was uploaded.
        blocked_banks: Those of `RunReport.blocked_banks`.
        silent_banks: Those of `RunReport.silent_banks`.
    """

    def __init__(self, instance: int, directive: RunDirective) -> None:
        self.instance = instance
        self.directive = directive
        self.head: CommitRecord | None = None
        self.candidates = CandidateTable()
        self.batch: tuple[Contribution, ...] | None = None
        self.encrypted_view: EncryptedView | None = None
        self.decrypted_view: DecryptedView | None = None
        self.recent_views: deque[str] = deque(maxlen=RECENT_VIEW_COUNT)
        self.contributions: dict[str, Contribution] = {}
        self.serials: dict[str, int] = {}
        self.blocked_banks: set[str] = set()
        self.silent_banks: set[str] = set()
        self._challenge = directive.challenge
        self._evidence: dict[str, Evidence] = {}
        self._unreported_evidence: set[str] = set()
        self._payload_attempts: dict[tuple[str, str], int] = {}
        self._wait_deadlines: dict[str, float] = {}
        self._timer: CollectionTimer | None = None

    @property
    def is_sealed(self) -> bool:
        """Whether the leader merges the open round, so that no further upload is admitted."""
        return self.directive.is_sealed

    def follow_directive(self, directive: RunDirective, revoked_serials: frozenset[int]) -> None:
        """Move to the round and attempt of `directive`, and drop stale, rejected or revoked contributions."""
        if directive.head and (self.head is None or directive.head.round > self.head.round):
            self._open_round(directive.head, directive.view_key)
        self.encrypted_view = directive.encrypted_view or self.encrypted_view
        is_unsealed = self.is_sealed and not directive.is_sealed
        # After a restore, a retry's attempt may be no later than that of the payloads under the old secret.
        has_new_secret = directive.challenge not in (b"", self._challenge)
        self._challenge = directive.challenge or self._challenge
        if directive.attempt != self.directive.attempt:
            self.blocked_banks = set()
        self.directive = directive
        if self.head:
            self.candidates.open_attempt(self.head.round, directive.attempt)
        for bank in directive.rejections:
            self.candidates.withhold_bank(bank)
        for bank, contribution in list(self.contributions.items()):
            is_excluded = bank in directive.rejections or is_revoked(
                bank, self.serials[bank], revoked_serials
            )
            if has_new_secret or is_excluded or self.is_stale(contribution.attempt):
                del self.contributions[bank], self.serials[bank]
                self.batch = None
        self._unreported_evidence |= directive.missing_evidence
        if is_unsealed and self.batch != self.list_contributions():
            # The leader may have failed to pull the contributions that arrived after the batch.
            self.batch = None

    def create_report(self, working_banks: frozenset[str], now: float) -> RunReport:
        """Return this run's part of a report. It has each `Evidence` once, until `repeat_evidence`."""
        head, directive = self.head, self.directive
        base_version = directive.candidate_version if directive.instance == self.instance else 0
        banks = sorted(self._unreported_evidence & self.contributions.keys() & self._evidence.keys())
        self._unreported_evidence.clear()
        return RunReport(
            instance=self.instance,
            head_round=head.round if head else -1,
            head_state=head.state if head else None,
            candidate_changes=self.candidates.get_changes(base_version, now),
            working_banks=working_banks,
            blocked_banks=frozenset(self.blocked_banks),
            silent_banks=frozenset(self.silent_banks),
            contributions=self.list_contributions(),
            serials=dict(self.serials),
            evidence=tuple(self._evidence[bank] for bank in banks),
            batch=self.batch,
        )

    def repeat_evidence(self) -> None:
        """Put the evidence of every contribution into the next report."""
        self._unreported_evidence.update(self._evidence)

    def await_upload(self, grant: Grant, now: float) -> None:
        """Keep the batch open for the upload under `grant`."""
        self._wait_deadlines[grant.bank] = now + grant.wait_seconds
        self.silent_banks.discard(grant.bank)
        self._timer = self._timer or CollectionTimer(now, self.directive.policy.has_spare_banks)
        self.batch = None

    def is_upcoming(self, bank: str) -> bool:
        """Return whether `bank` has had a grant for the open round here, or is expected to get one soon."""
        return bank in self._wait_deadlines or bank in self.directive.upcoming_banks

    def is_prefetch_due(self, missed_round_count: int) -> bool:
        """Return whether a view that is `missed_round_count` rounds old can be updated without harm.

        The links and the banks are idle while the leader merges. A long catch-up needs more time than that,
        so it begins once the round's assignments have probably all arrived. The selection that precedes a
        commit names further upcoming banks, whose catch-ups would compete with the `encrypted_view`.
        """
        if self.encrypted_view is not None:
            return False
        if self.is_sealed or not self._wait_deadlines:
            return True
        has_uploads = len(self.contributions) >= CATCH_UP_UPLOAD_SHARE * len(self._wait_deadlines)
        return missed_round_count > 1 and has_uploads and not self.directive.is_closing

    def is_stale(self, attempt: int) -> bool:
        """Return whether a payload that was computed in `attempt` is past the staleness limit."""
        return self.directive.policy.is_stale(attempt, self.directive.attempt)

    def is_usable(self, grant: Grant, now: float) -> bool:
        """Return whether an upload under `grant` could be merged into the open round."""
        is_current = self.head is not None and grant.round == self.head.round + 1
        return is_current and now < grant.deadline and not self.is_stale(grant.attempt)

    def is_awaited(self, grant: Grant, now: float) -> bool:
        """Return whether an upload under `grant` is outstanding. One from before a pause is not."""
        is_outstanding = grant.bank in self._wait_deadlines and grant.bank not in self.contributions
        return is_outstanding and self.is_usable(grant, now)

    # Uploads

    def check_base(self, offer: Offer) -> None:
        """Refuse `offer` unless it has the number, the base state and the payload size of the open round."""
        head = self.head
        if head is None:
            raise RefusalError(Reason.UNAVAILABLE, "this aggregator has not reached the leader yet")
        if (offer.round, offer.base) != (head.round + 1, head.state):
            raise RefusalError(
                Reason.WRONG_BASE,
                f"the payload is for round {offer.round} on state {offer.base}; "
                f"round {head.round + 1} on state {head.state} is open",
            )
        if reason := self.directive.rejections.get(offer.bank):
            raise RefusalError(Reason.REJECTED, f"bank {offer.bank!r} is left out of this round: {reason}")
        if offer.size != (expected_size := head.layout.payload_size):
            reason = Reason.OVERSIZED if offer.size > expected_size else Reason.TRUNCATED
            raise RefusalError(reason, f"the payload has {offer.size} bytes instead of {expected_size}")

    def check_attempt(self, attempt: int) -> None:
        """Refuse a payload or a grant of `attempt` if that is stale."""
        if self.is_stale(attempt):
            raise RefusalError(
                Reason.STALE,
                f"attempt {attempt} is more than {self.directive.policy.staleness_limit} attempts old",
            )

    def is_duplicate(self, offer: Offer) -> bool:
        """Return whether the payload of `offer` is held. Refuse `offer` if another one of its bank is."""
        held = self.contributions.get(offer.bank)
        if held and held.digest != offer.digest:
            raise RefusalError(
                Reason.CONFLICT,
                f"bank {offer.bank!r} already sent payload {held.digest} for round {offer.round}",
            )
        return held is not None

    def get_payload_attempt(self, offer: Offer, grant: Grant) -> int:
        """Return the attempt of the payload of `offer`. A new `grant` does not make it younger."""
        return self._payload_attempts.get((offer.bank, offer.digest), min(offer.attempt, grant.attempt))

    def admit_payload(self, offer: Offer, attempt: int) -> None:
        """Refuse `offer`, or record `attempt`, the result of `get_payload_attempt`."""
        self.check_attempt(attempt)
        if self.is_sealed:
            raise RefusalError(Reason.ROUND_SEALED, f"round {offer.round} is being merged")
        self._payload_attempts[offer.bank, offer.digest] = attempt

    def accept_payload(self, offer: Offer, serial: int, now: float, evidence: Evidence | None) -> None:
        """Hold the admitted payload of `offer`, unless the round has moved on while it arrived."""
        self.check_base(offer)
        attempt = self._payload_attempts[offer.bank, offer.digest]
        self.check_attempt(attempt)
        self.contributions[offer.bank] = Contribution(offer.bank, offer.digest, attempt)
        self.serials[offer.bank] = serial
        if evidence is not None:
            self._evidence[offer.bank] = evidence
            # The check of an upload that has missed the seal would delay those of other aggregators' batches.
            if self.batch is None or not self.directive.is_closing:
                self._unreported_evidence.add(offer.bank)
        assert self._timer is not None
        local_quorum = math.ceil(self.directive.quorum_share * len(self._wait_deadlines))
        self._timer.observe_count(len(self.contributions), local_quorum, now)

    # The batch

    def list_contributions(self) -> tuple[Contribution, ...]:
        """Return the contributions that are held for the open round."""
        return tuple(self.contributions.values())

    def has_open_batch(self) -> bool:
        """Return whether contributions are held and `close_batch` is outstanding."""
        return self.batch is None and bool(self.contributions)

    def has_cutoff(self) -> bool:
        """Return whether the open batch can be closed while a bank is still working."""
        return self.directive.is_closing or (
            self._timer is not None and self._timer.quorum_seconds is not None
        )

    def get_batch_deadline(self, working_banks: Collection[str], now: float) -> float:
        """Return when the open batch stops waiting for `working_banks`."""
        assert self._timer is not None
        if self.directive.is_closing or not working_banks:
            return now
        deadlines = (self._wait_deadlines[bank] for bank in working_banks if bank not in self.silent_banks)
        return max([self._timer.get_cutoff(len(working_banks)), *deadlines])

    def close_batch(self) -> tuple[Contribution, ...]:
        """Report the held contributions as the batch, and return them."""
        self.batch = self.list_contributions()
        return self.batch

    def _open_round(self, head: CommitRecord, view_key: bytes) -> None:
        ciphertext = self.encrypted_view.ciphertext if self.encrypted_view else b""
        self.encrypted_view = self.decrypted_view = None
        if (content := decrypt_view(ciphertext, view_key)) and compute_digest(content) == head.view:
            self.decrypted_view = DecryptedView(ciphertext[:NONCE_BYTES], view_key, content)
        self.head, self.batch, self._timer = head, None, None
        self.recent_views.append(head.view)
        self.contributions, self.serials = {}, {}
        self.blocked_banks, self.silent_banks = set(), set()
        self._payload_attempts, self._wait_deadlines, self._evidence = {}, {}, {}
