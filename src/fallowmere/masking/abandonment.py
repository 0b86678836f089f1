"""Judges an open masked round, or its stored seal, against the present members, quorum and keys.

A round's secret, layout and seal outlive the leader, the settings and the certificates under which they were
made. The leader therefore calls `find_abandonment` when it opens the round, and then at a short interval.
"""

from collections.abc import Sequence

from msgspec import UNSET, Struct

from fallowmere.masking.keys import AnnouncedKey
from fallowmere.masking.planning import compute_capacity
from fallowmere.masking.sealing import SkipRound
from fallowmere.masking.seals import RoundSecret, Seal
from fallowmere.serial_numbers import is_revoked

# How long too few holders may be reachable. A seal waits longer, because its uploads and its number are lost.
HOLDER_TIMEOUT_SECONDS = 3.0
SEALED_HOLDER_TIMEOUT_SECONDS = 10.0


class RoundConditions(Struct, frozen=True, kw_only=True):
    """What the leader requires of the round at present, besides its quorum.

    Attributes:
        cohort_size: That of the run's policy.
        required_count: The banks that a seal needs. The banks' own minimums can raise it above the quorum.
        oldest_attempt: The earliest attempt whose payloads are not stale.
        blocking_banks: The rejected banks, once the round has lacked its quorum for a while without them.
    """

    cohort_size: int = 0
    required_count: int = 0
    oldest_attempt: int = 0
    revoked_serials: frozenset[int] = frozenset()
    blocking_banks: tuple[str, ...] = ()


class HolderConditions(Struct, frozen=True, kw_only=True):
    """The key holders of the round.

    Attributes:
        announced: Those for which the round's banks encrypt.
        current: Those that a new secret would name.
        capable_names: Those of `announced` that still have their key, with a valid certificate.
        outage_seconds: For how long a majority of `current` has been able to answer, but none of `announced`.
    """

    announced: Sequence[AnnouncedKey]
    current: Sequence[AnnouncedKey]
    capable_names: Sequence[str]
    outage_seconds: float = 0.0


def find_abandonment(
    secret: RoundSecret,
    seal: Seal | None,
    quorum: int,
    conditions: RoundConditions,
    holders: HolderConditions,
) -> SkipRound | None:
    """Return why the round of `secret`, which has `seal` or none yet, cannot or must not be completed."""
    if seal is not None:
        reason = _find_seal_violation(seal, quorum, conditions)
        reason = reason or _find_holder_loss(holders, SEALED_HOLDER_TIMEOUT_SECONDS)
        return SkipRound(reason) if reason else None
    capacity = secret.context.layout.plan.max_contributor_count
    required_count = max(quorum, conditions.cohort_size, conditions.required_count)
    if capacity < min(required_count, compute_capacity(max(quorum, conditions.cohort_size))):
        return SkipRound(f"the round's sum holds {capacity} payloads, and it now needs {required_count}")
    reason = _find_holder_loss(holders, HOLDER_TIMEOUT_SECONDS) or _find_key_change(holders)
    if quorum < secret.quorum:
        reason = f"the round began with a quorum of {secret.quorum}"
    if conditions.blocking_banks:
        reason = f"the quorum needs the rejected banks {', '.join(conditions.blocking_banks)}"
    return SkipRound(reason, keeps_number=True) if reason else None


def _find_seal_violation(seal: Seal, quorum: int, conditions: RoundConditions) -> str | None:
    revoked_serials = conditions.revoked_serials
    if len(seal.envelopes) < quorum:
        return f"the seal has {len(seal.envelopes)} banks, and the quorum is now {quorum}"
    if any(entry.attempt < conditions.oldest_attempt for entry in seal.contributions):
        return f"the seal has a payload from before attempt {conditions.oldest_attempt}, which is now stale"
    if seal.serials is UNSET:
        return "certificates are revoked, and the seal does not list its own" if revoked_serials else None
    names = [name for name, serial in seal.serials if is_revoked(name, serial, revoked_serials)]
    return f"the seal has uploads by or through the revoked {', '.join(names)}" if names else None


def _find_holder_loss(holders: HolderConditions, timeout_seconds: float) -> str | None:
    if 2 * len(holders.capable_names) <= len(holders.announced):
        names = [holder.name for holder in holders.announced if holder.name not in holders.capable_names]
        return f"the round's keys of {', '.join(names)} are lost or invalid"
    if holders.outage_seconds > timeout_seconds:
        return f"no majority of the round's key holders has answered for {timeout_seconds:g} seconds"
    return None


def _find_key_change(holders: HolderConditions) -> str | None:
    """A bank refuses a round with a key that it does not pin, or with fewer holders than its bundle lists."""
    keys = {holder.name: holder.public_key for holder in holders.current}
    if list(keys) != [holder.name for holder in holders.announced]:
        return f"the coordinators are now {', '.join(keys)}"
    names = [holder.name for holder in holders.announced if holder.public_key not in (b"", keys[holder.name])]
    return f"the round's keys of {', '.join(names)} are replaced or invalid" if names else None
