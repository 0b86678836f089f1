"""The leader's side of one masked round. Events go in; what to write, send and merge comes out.

    COLLECTING --SealProposed--> WRITING --SealAcknowledged--> RELEASING --Release...--> DONE

A leader that finds a stored seal starts in WRITING, and writes it again: only an acknowledged write shows
that no other seal can replace it. No transition leads back to COLLECTING.
"""

import enum

from msgspec import Struct

from fallowmere.codec.layout import PayloadError
from fallowmere.masking.envelopes import Envelope
from fallowmere.masking.keys import AnnouncedKey
from fallowmere.masking.masked_sum import MaskedSum
from fallowmere.masking.seals import (
    RESTORE_REASON,
    Release,
    ReleaseRefusal,
    ReleaseRequest,
    RoundSecret,
    Seal,
    find_cohort_violation,
)
from fallowmere.protocol.records import Contribution


class Phase(enum.Enum):
    """How far the round is. From WRITING on, a revocation waits for the commit."""

    COLLECTING = enum.auto()
    WRITING = enum.auto()
    RELEASING = enum.auto()
    DONE = enum.auto()


class Started(Struct, frozen=True):
    """This leader has read the round's `stored_seal`, if any, under the present `history_id`."""

    history_id: str
    stored_seal: Seal | None


class SealProposed(Struct, frozen=True):
    """The round has its quorum: the accepted `envelopes`, whose payloads add up to `total`."""

    envelopes: tuple[Envelope, ...]
    total: MaskedSum
    bank_keys: tuple[AnnouncedKey, ...] = ()
    attempt: int = 0
    contributions: tuple[Contribution, ...] = ()
    serials: tuple[tuple[str, int], ...] = ()


class SealAcknowledged(Struct, frozen=True):
    """etcd has accepted this leader's `WriteSeal`, and `replica_indices` have fsynced it."""

    replica_indices: frozenset[int]


class ReleaseTimedOut(Struct, frozen=True):
    """Mask sums are still missing, some time after the latest `ReleaseRequest`."""


class WriteSeal(Struct, frozen=True):
    """Replicate `seal` by a fenced write. If that fails, the epoch ends."""

    seal: Seal


class MergeTotal(Struct, frozen=True):
    """Merge the readable `total` of `seal`, and retain `mask_sums` for the audit."""

    seal: Seal
    total: MaskedSum
    mask_sums: dict[int, bytes]


class SkipRound(Struct, frozen=True):
    """Abandon the round's secret, which never gets another sum.

    Attributes:
        keeps_number: The round is retried with a new secret. Otherwise the masks of a seal may have been
            released, or its layout is unfit. It is then committed without contributions, and the next round
            repeats its work.
    """

    reason: str
    keeps_number: bool = False


Event = Started | SealProposed | SealAcknowledged | Release | ReleaseRefusal | ReleaseTimedOut
Action = WriteSeal | ReleaseRequest | MergeTotal | SkipRound


class Sealer:
    """Obtains at most one sum for the round of `secret`, during one epoch of the replica `leader_index`."""

    def __init__(self, secret: RoundSecret, leader_index: int, quorum: int) -> None:
        self.phase: Phase | None = None
        self._secret = secret
        self._leader_index = leader_index
        self._quorum = quorum
        self._seal: Seal | None = None
        self._request: ReleaseRequest | None = None
        self._mask_sums: dict[int, bytes] = {}
        self._total: MaskedSum | None = None
        self._refusal: ReleaseRefusal | None = None

    def handle_event(self, event: Event) -> Action | None:
        """Return what to do after `event`. A late or repeated event has no effect."""
        seal = self._seal
        match self.phase, event:
            case None, Started():
                return self._start_round(event)
            case Phase.COLLECTING, SealProposed():
                return self._write_seal(self._create_seal(event))
            case Phase.WRITING, SealAcknowledged() if seal:
                self.phase = Phase.RELEASING
                self._request = ReleaseRequest(seal.digest, self._leader_index, event.replica_indices)
                return self._request
            case Phase.RELEASING, Release() if seal and event.seal_digest == seal.digest:
                return self._unmask_total(seal, event)
            case Phase.RELEASING, ReleaseRefusal() if seal and event.seal_digest == seal.digest:
                # Another holder of the same seeds may still answer.
                self._refusal = event
            case Phase.RELEASING, ReleaseTimedOut():
                return self._skip_round(self._refusal.reason) if self._refusal else self._request
        return None

    def _start_round(self, event: Started) -> Action | None:
        if event.history_id != self._secret.history_id:
            has_no_sum = event.stored_seal is None and not self._secret.may_lack_seal
            return self._skip_round(RESTORE_REASON, keeps_number=has_no_sum)
        if event.stored_seal is not None:
            return self._write_seal(event.stored_seal)
        self.phase = Phase.COLLECTING
        return None

    def _create_seal(self, event: SealProposed) -> Seal:
        if violation := find_cohort_violation(event.envelopes, self._quorum):
            raise ValueError(violation)
        event.total.check_counts(len(event.envelopes))
        return Seal(
            self._secret.context.digest,
            event.envelopes,
            event.total.to_bytes(),
            event.bank_keys,
            event.attempt,
            event.contributions,
            event.serials,
        )

    def _write_seal(self, seal: Seal) -> WriteSeal:
        self.phase, self._seal = Phase.WRITING, seal
        return WriteSeal(seal)

    def _unmask_total(self, seal: Seal, release: Release) -> MergeTotal | SkipRound | None:
        """Apply each release as it arrives. The leader's own is a round trip ahead of the last."""
        try:
            if self._total is None:
                self._total = MaskedSum(self._secret.context.layout)
                self._total.add_bytes(seal.masked_total, len(seal.envelopes))
            for index in release.mask_sums.keys() - self._mask_sums.keys():
                self._total.add_mask_sum(release.mask_sums[index])
                self._mask_sums[index] = release.mask_sums[index]
            if len(self._mask_sums) < self._secret.context.seed_count:
                return None
            total = self._total.remove_masks(())
        except PayloadError as error:
            return self._skip_round(str(error))
        self.phase = Phase.DONE
        return MergeTotal(seal, total, self._mask_sums)

    def _skip_round(self, reason: str, keeps_number: bool = False) -> SkipRound:
        self.phase = Phase.DONE
        return SkipRound(reason, keeps_number)
