"""Connects the checks of one masked round to its `RoundMachine` and its key holders."""

from collections.abc import Callable
from functools import cached_property

import msgspec

from fallowmere.concurrency import get_loop_time
from fallowmere.coordinator.masking.epoch_masking import EpochMasking
from fallowmere.events import log_event
from fallowmere.masking.abandonment import RoundConditions
from fallowmere.masking.envelopes import Envelope, EnvelopeError
from fallowmere.masking.keys import decode_envelope
from fallowmere.masking.verification import Acceptance, Opening, Rejection, Verifier
from fallowmere.protocol.messages import Evidence
from fallowmere.protocol.round_machine import RoundMachine


class UploadChecks:
    """The verdicts on the uploads of the open round of `machine`. `on_verdict` wakes the leader.

    Attributes:
        masked_round: The caller runs it, and seals it.
    """

    def __init__(self, machine: RoundMachine, masking: EpochMasking, on_verdict: Callable[[], None]) -> None:
        self._machine = machine
        self.masked_round = masking.create_round(
            machine.run, machine.head, machine.policy.quorum, self._receive_answer, self._get_conditions
        )
        self._round_number = machine.round
        self._on_verdict = on_verdict
        self._evidence: dict[Envelope, list[Evidence]] = {}
        self._reported_banks: set[str] = set()
        # A follower's opening can precede the report of its upload.
        self._early_openings: dict[str, dict[frozenset[int], Opening]] = {}

    @cached_property
    def _verifier(self) -> Verifier:
        # Not in the constructor, which precedes the round's directives.
        return Verifier(self.masked_round.context, self.masked_round.challenge)

    def verify_upload(self, evidence: Evidence) -> None:
        """Begin the check of the upload with `evidence`, which an aggregator has reported."""
        try:
            envelope = decode_envelope(evidence.envelope).envelope
            opening = msgspec.msgpack.decode(evidence.opening, type=Opening)
        except (EnvelopeError, ValueError) as error:
            self._receive_answer(Rejection(evidence.bank, str(error)))
            return
        if envelope.bank != evidence.bank:
            self._receive_answer(Rejection(evidence.bank, f"its envelope is that of {envelope.bank!r}"))
            return
        if rejection := self.masked_round.admit_envelope(envelope):
            self._receive_answer(rejection)
            return
        self._evidence.setdefault(envelope, []).append(evidence)
        if self._verifier.accepted.get(envelope.bank) == envelope:
            self._apply_verdict(Acceptance(envelope))
            return
        self._verifier.add_envelope(envelope)
        self._reported_banks.add(envelope.bank)
        for known in (opening, *self._early_openings.pop(envelope.bank, {}).values()):
            self._receive_answer(known)
        self.masked_round.check_envelope(evidence.envelope)

    def _get_conditions(self) -> RoundConditions:
        machine, policy = self._machine, self._machine.policy
        return RoundConditions(
            cohort_size=policy.cohort_size,
            required_count=machine.open_round.required_count,
            oldest_attempt=policy.get_oldest_attempt(machine.attempt),
            revoked_serials=machine.revoked_serials,
            blocking_banks=machine.list_blocking_banks(get_loop_time()),
        )

    def _receive_answer(self, answer: Opening | Rejection) -> None:
        if isinstance(answer, Rejection):
            self._apply_verdict(self._verifier.receive_rejection(answer))
        elif answer.bank not in self._reported_banks:
            self._early_openings.setdefault(answer.bank, {})[answer.share_indices] = answer
        elif verdict := self._verifier.receive_opening(answer):
            self._apply_verdict(verdict)

    def _apply_verdict(self, verdict: Acceptance | Rejection) -> None:
        if isinstance(verdict, Rejection):
            log_event(
                "upload_rejected",
                run=self._machine.run,
                round=self._round_number,
                bank=verdict.bank,
                reason=verdict.reason,
            )
            self._machine.reject_upload(self._round_number, verdict.bank, verdict.reason)
        else:
            for evidence in self._evidence.pop(verdict.envelope, ()):
                self._machine.accept_upload(self._round_number, evidence, verdict.envelope.min_bank_count)
        # Before the cutoff, an acceptance changes no decision that the next report would not.
        if isinstance(verdict, Rejection) or self._machine.open_round.closing_at is not None:
            self._on_verdict()
