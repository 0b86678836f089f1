"""What the disks of a recovery quorum show about the resident entries with which a new history begins."""

from collections.abc import Sequence

import msgspec
from msgspec.structs import replace

from fallowmere.hashing import compute_digest
from fallowmere.replication.reports import ReplicaReport, Watermark, get_majority
from fallowmere.replication.writes import (
    DATA_PREFIX,
    HISTORY_KEY,
    INHERITANCE_KEY,
    OWNER_KEY,
    RESIDENT_PREFIX,
    Changes,
    Entries,
    Inheritance,
)


def apply_resident(entries: Entries, changes: Changes) -> Entries:
    """Return `entries` after those of `changes` that are resident, without the data prefix."""
    resident = {
        key.removeprefix(DATA_PREFIX): value
        for key, value in changes.items()
        if key.startswith(DATA_PREFIX + RESIDENT_PREFIX)
    }
    return {key: value for key, value in (entries | resident).items() if value is not None}


def hash_resident(entries: Changes) -> dict[str, str]:
    """Return a digest of each resident entry, by its key without the data prefix."""
    return {
        key: compute_digest(key.encode(), b"\0", value) for key, value in apply_resident({}, entries).items()
    }


def create_inheritance(
    mirrored: Changes, exported: Changes, reports: Sequence[ReplicaReport], replica_count: int
) -> Inheritance | None:
    """Return the inheritance of a history that begins with `exported`, if that has resident entries.

    Args:
        mirrored: The seed's mirror, which is `exported` without the staged write.
        reports: The seed's, and then those of its peers.
    """
    if not (digests := hash_resident(exported)):
        return None
    (seed, *peers), majority = reports, get_majority(replica_count)
    # Without the override, the start gate has ruled out that empty disks had later writes.
    is_forced = any(report.is_forced for report in reports)
    lost_count = sum(report.is_copy or (is_forced and report.watermark == Watermark()) for report in reports)
    is_restored = len(reports) - lost_count < majority
    if encoded := exported.get(DATA_PREFIX + INHERITANCE_KEY):
        # No leader has applied it, so none has changed the entries since.
        earlier = msgspec.json.decode(encoded, type=Inheritance)
        return replace(earlier, is_restored=earlier.is_restored or is_restored)
    disks = [
        peer.resident_digests
        for peer in peers
        if peer.summary and seed.summary and peer.summary.ancestry == seed.summary.ancestry
    ]
    # The mirrors of 8324d74 have no owner, and its key holders did not wait for them.
    if is_owner := mirrored.get(OWNER_KEY) == seed.name.encode():
        disks.append(frozenset(digests.values()))
    # etcd may never have ordered the staged write. No other mirror has it, because the seed's is the newest.
    ordered_keys = {key for key, _ in hash_resident(mirrored).items() & digests.items()}
    settled_keys = {key for key in ordered_keys if sum(digests[key] in disk for disk in disks) >= majority}
    # That a majority lacks a mirrored value proves nothing, because one of those disks may be an old one.
    staged_keys = digests.keys() - ordered_keys if is_owner else set()
    history_id = (mirrored.get(HISTORY_KEY) or b"").decode()
    return Inheritance(history_id, frozenset(settled_keys), frozenset(staged_keys), is_restored)
