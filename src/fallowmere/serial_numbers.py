"""Certificate serial numbers that encode a member and an issue time.

A list of revoked serial numbers therefore revokes by name and time: each entry also covers every earlier
certificate of its member, including those that the operator's registry lacks (journal/revocation.md).

Bit 63 is set. Then follow 28 bits of a hash of the member's name, 31 bits of seconds since `EPOCH_SECONDS` at
which its key was first certified, and 4 bits that count renewals. Earlier releases drew random numbers below
2**63. As an entry, such a number revokes only itself; as a certificate, it is older than every encoded one.
"""

from functools import lru_cache

from fallowmere.hashing import compute_digest

# 2025-01-01 00:00 UTC. The time field lasts until 2093.
EPOCH_SECONDS = 1_735_689_600
MIN_ENCODED_SERIAL = 1 << 63
MAX_SERIAL = (1 << 64) - 1
_TIME_BIT_COUNT = 31
_NAME_BIT_COUNT = 28
_RENEWAL_BIT_COUNT = 4


def encode_serial(name: str, issue_time: float) -> int:
    """Return the serial number for a new key of `name` at the Unix time `issue_time`. A renewal adds 1."""
    seconds = int(issue_time) - EPOCH_SECONDS
    if not 0 <= seconds < 1 << _TIME_BIT_COUNT:
        raise ValueError(f"issue_time {issue_time:.0f} is not a Unix time in the years 2025 to 2092")
    return (_compute_prefix(name) << _TIME_BIT_COUNT | seconds) << _RENEWAL_BIT_COUNT


def encode_cutoff(name: str, revocation_time: float) -> int:
    """Return the entry that revokes every key of `name` up to `revocation_time`, with its later renewals."""
    return encode_serial(name, revocation_time + 1) - 1


def get_cutoff(name: str, revoked_serials: frozenset[int]) -> int:
    """Return the serial number up to which the certificates of `name` are revoked, or 0."""
    cutoffs = _index_cutoffs(revoked_serials)
    return cutoffs.get(_compute_prefix(name), 0) if cutoffs else 0


def get_revocation_time(name: str, revoked_serials: frozenset[int]) -> int:
    """Return the Unix time of the latest revocation of `name`, or 0."""
    if not (cutoff := get_cutoff(name, revoked_serials)):
        return 0
    return EPOCH_SECONDS + (cutoff >> _RENEWAL_BIT_COUNT) % (1 << _TIME_BIT_COUNT)


def is_revoked(name: str, serial: int, revoked_serials: frozenset[int]) -> bool:
    """Return whether `revoked_serials` covers the certificate `serial` of the member `name`."""
    return serial in revoked_serials or 0 < serial <= get_cutoff(name, revoked_serials)


@lru_cache(maxsize=16_384)
def _compute_prefix(name: str) -> int:
    return 1 << _NAME_BIT_COUNT | int(compute_digest(name.encode()), 16) % (1 << _NAME_BIT_COUNT)


@lru_cache(maxsize=8)
def _index_cutoffs(revoked_serials: frozenset[int]) -> dict[int, int]:
    """Return the highest encoded serial number for each prefix."""
    return {
        serial >> _TIME_BIT_COUNT + _RENEWAL_BIT_COUNT: serial
        for serial in sorted(revoked_serials)
        if serial >= MIN_ENCODED_SERIAL
    }
