"""When a replica releases its mask sums. Two sums of one round would reveal the banks in which they differ.

The rule keeps no file of its own. The replicated log already has one acknowledged seal for a round, whatever
a minority of the disks has lost.
"""

from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec import Struct

from fallowmere.masking.envelopes import BankKeys, EnvelopeError
from fallowmere.masking.seals import (
    RESTORE_REASON,
    Release,
    ReleaseRefusal,
    ReleaseRequest,
    RoundSecret,
    Seal,
    find_cohort_violation,
)
from fallowmere.masking.seeds import list_requested_seeds
from fallowmere.masking.verification import KeyHolder


class CaughtUp(Struct, frozen=True):
    """The replica has passed the start gate, into the history `history_id`."""

    history_id: str


class RoundStored(Struct, frozen=True):
    """The replica's disk now has the open round's `secret`, and its `seal` if there is one."""

    secret: RoundSecret
    seal: Seal | None


Event = CaughtUp | RoundStored | ReleaseRequest


class ReleaseRule:
    """One replica's decisions in one run. `quorum` and `bank_keys` come from its own configuration.

    Attributes:
        key_holder: Opens the envelopes of the open round for their checks.
    """

    def __init__(self, key: X25519PrivateKey, bank_keys: BankKeys, quorum: int) -> None:
        self.key_holder: KeyHolder | None = None
        self._key = key
        self._bank_keys = bank_keys
        self._quorum = quorum
        self._history_id: str | None = None
        self._stored: RoundStored | None = None
        self._request: ReleaseRequest | None = None

    def handle_event(self, event: Event) -> Release | ReleaseRefusal | None:
        """Return the answer to the latest request, as soon as there is one."""
        match event:
            case CaughtUp():
                self._history_id = event.history_id
            case RoundStored():
                self._stored, context = event, event.secret.context
                if self.key_holder is None or self.key_holder.context != context:
                    self.key_holder = KeyHolder(context, event.secret.challenge, self._key, self._bank_keys)
            case ReleaseRequest():
                self._request = event
        request, stored = self._request, self._stored
        if self._history_id is None or not (request and stored and stored.seal and self.key_holder):
            return None
        if request.seal_digest != stored.seal.digest:
            # The seal may still be on its way to this disk.
            return None
        self._request = None
        if reason := self._find_violation(request, stored.secret, stored.seal):
            return ReleaseRefusal(request.seal_digest, reason)
        holder = self.key_holder
        indices = list_requested_seeds(
            holder.context.replica_count, holder.replica_index, request.leader_index
        )
        try:
            return Release(request.seal_digest, holder.sum_masks(stored.seal.envelopes, indices))
        except EnvelopeError as error:
            return ReleaseRefusal(request.seal_digest, str(error))

    def _find_violation(self, request: ReleaseRequest, secret: RoundSecret, seal: Seal) -> str | None:
        replica_count = secret.context.replica_count
        if secret.history_id != self._history_id:
            return RESTORE_REASON
        if seal.context_digest != secret.context.digest:
            return f"the seal is not for round {secret.context.round}"
        if (count := len(request.acknowledgers.intersection(range(replica_count)))) <= replica_count // 2:
            return f"only {count} of {replica_count} replicas have acknowledged the seal"
        return find_cohort_violation(seal.envelopes, self._quorum)
