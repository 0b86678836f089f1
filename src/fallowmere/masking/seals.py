"""What is replicated for a masked round, and the messages between the leader and the key holders."""

from collections.abc import Sequence
from functools import cached_property

import msgspec

from fallowmere.masking.envelopes import Envelope, RoundContext
from fallowmere.masking.keys import AnnouncedKey
from fallowmere.masking.streams import hash_fields
from fallowmere.protocol.records import Contribution

RESTORE_REASON = "the round began before a restore, an override or a reboot of most coordinators"


class RoundSecret(msgspec.Struct, frozen=True):
    """Written with the commit of the previous round. A retry replaces it, unless the round has a seal.

    Attributes:
        history_id: Changes with each possible restore and each override. Either may have lost a seal whose
            masks are released, so a secret of another id never gets a release. A leader gives it the present
            id only if it has a seal that is known to be its only one.
        quorum: No replica releases the masks of fewer banks.
        masking: In a retry, what replaces the `CommitRecord.masking` of the previous round.
        may_lack_seal: A restore may have lost its seal. The round may have a sum, so it is not retried.
    """

    context: RoundContext
    challenge: bytes
    history_id: str
    quorum: int = 1
    masking: bytes = b""
    may_lack_seal: bool = False


class Seal(msgspec.Struct, frozen=True, dict=True):
    """The one set of uploads of a round. With it, a new leader needs no aggregator and no bank.

    Attributes:
        masked_total: The `MaskedSum.to_bytes` of the payloads of `envelopes`.
        bank_keys: The key that has signed each of `envelopes`.
        attempt, contributions: The values for the round's commit record.
        serials: The name and certificate of each bank and aggregator in the total. 8324d74 stored none.
    """

    context_digest: bytes
    envelopes: tuple[Envelope, ...]
    masked_total: bytes
    bank_keys: tuple[AnnouncedKey, ...] = ()
    attempt: int = 0
    contributions: tuple[Contribution, ...] = ()
    serials: tuple[tuple[str, int], ...] | msgspec.UnsetType = msgspec.UNSET

    @cached_property
    def digest(self) -> bytes:
        """The hash of all fields."""
        return hash_fields("seal", self)


class ReleaseRequest(msgspec.Struct, frozen=True):
    """From the leader to every replica, itself included: `acknowledgers` have fsynced the accepted seal."""

    seal_digest: bytes
    leader_index: int
    acknowledgers: frozenset[int]


class Release(msgspec.Struct, frozen=True, tag=True):
    """A replica's sum of the sealed masks, for each of its seeds that the leader needs."""

    seal_digest: bytes
    mask_sums: dict[int, bytes]


class ReleaseRefusal(msgspec.Struct, frozen=True, tag=True):
    """A replica will never release the masks of this seal."""

    seal_digest: bytes
    reason: str


def find_cohort_violation(envelopes: Sequence[Envelope], quorum: int) -> str | None:
    """Return why the masks of `envelopes` must not be released together, if they must not."""
    bank_count = len({envelope.bank for envelope in envelopes})
    if bank_count != len(envelopes):
        return f"the seal has {len(envelopes)} envelopes of {bank_count} banks"
    required_count = max([quorum, *(envelope.min_bank_count for envelope in envelopes)])
    if bank_count < required_count:
        return f"the seal has {bank_count} banks, and the quorum or one of them requires {required_count}"
    return None
