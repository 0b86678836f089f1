"""The ledger entries, selection groups and revocations in the replicated key-value store."""

from collections.abc import Iterable, Sequence

import msgspec

from fallowmere.hashing import compute_digest
from fallowmere.protocol.groups import Groups
from fallowmere.protocol.ledger import LedgerEntry
from fallowmere.replication.leadership import Leadership
from fallowmere.replication.writes import REVOKED_PREFIX

# 20,000 long names take 4 MB, which exceeds the limit of one write.
GROUPS_PART_BYTES = 512 << 10

_LEDGER_PREFIX = "ledger/"
_GROUPS_KEY = "selection/groups"


def _format_ledger_key(sequence: int) -> str:
    return f"{_LEDGER_PREFIX}{sequence:016d}"


async def read_ledger(leadership: Leadership) -> list[LedgerEntry]:
    """Return all ledger entries in order."""
    values = await leadership.read_prefix(_LEDGER_PREFIX)
    return [msgspec.msgpack.decode(values[key], type=LedgerEntry) for key in sorted(values)]


def encode_ledger_write(entry: LedgerEntry, obsolete: Sequence[int]) -> tuple[dict[str, bytes], list[str]]:
    """Return the puts that add `entry`, and the deletes of the entries with the numbers `obsolete`."""
    puts = {_format_ledger_key(entry.sequence): msgspec.msgpack.encode(entry)}
    return puts, [_format_ledger_key(sequence) for sequence in obsolete]


async def read_groups(leadership: Leadership) -> Groups:
    """Return the selection groups of the deployment; none before `write_groups`."""
    values = await leadership.read_prefix(_GROUPS_KEY)
    if _GROUPS_KEY not in values:
        return ()
    if isinstance(prefix := msgspec.msgpack.decode(encoded := values[_GROUPS_KEY]), str):
        encoded = b"".join(value for key, value in sorted(values.items()) if key.startswith(prefix))
    return msgspec.msgpack.decode(encoded, type=Groups)


async def write_groups(leadership: Leadership, groups: Groups) -> None:
    """Durably replace the selection groups. A large value is written in parts, and then their prefix."""
    encoded, stale_keys = msgspec.msgpack.encode(groups), set(await leadership.read_prefix(f"{_GROUPS_KEY}/"))
    if len(encoded) > GROUPS_PART_BYTES:
        prefix = f"{_GROUPS_KEY}/{compute_digest(encoded)}/"
        for offset in range(0, len(encoded), GROUPS_PART_BYTES):
            stale_keys.discard(key := f"{prefix}{offset:016d}")
            await leadership.write({key: encoded[offset : offset + GROUPS_PART_BYTES]}, ())
        encoded = msgspec.msgpack.encode(prefix)
    await leadership.write({_GROUPS_KEY: encoded}, sorted(stale_keys))


async def read_revoked_serials(leadership: Leadership) -> set[int]:
    """Return the serial numbers of all revoked certificates."""
    return {int(key.removeprefix(REVOKED_PREFIX)) for key in await leadership.read_prefix(REVOKED_PREFIX)}


async def write_revoked_serials(leadership: Leadership, serials: Iterable[int]) -> None:
    """Durably revoke the certificates with the serial numbers `serials`, in one write."""
    await leadership.write({f"{REVOKED_PREFIX}{serial}": b"" for serial in sorted(serials)}, ())
