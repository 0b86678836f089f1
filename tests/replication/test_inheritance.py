"""What the seed of a new history concludes about a seal from the disks of its recovery quorum."""

from types import SimpleNamespace

import pytest

from fallowmere.replication.reports import ReplicaReport, Watermark
from fallowmere.replication.sync.inheritance import create_inheritance, hash_resident
from fallowmere.replication.writes import DATA_PREFIX, OWNER_KEY

SEAL_KEY = "masking/runs/run/seal"
WITH_SECRET = {OWNER_KEY: b"seed", DATA_PREFIX + "masking/runs/run/secret": b"secret"}
WITH_SEAL = WITH_SECRET | {DATA_PREFIX + SEAL_KEY: b"seal"}


def create_report(entries, name="peer", **fields):
    return ReplicaReport(
        name=name,
        watermark=Watermark(1, 1) if entries else Watermark(),
        summary=SimpleNamespace(ancestry=()),
        resident_digests=frozenset(hash_resident(entries).values()),
        **fields,
    )


@pytest.mark.parametrize(
    ("mirrored", "disks", "is_settled", "is_staged"),
    [
        (WITH_SEAL, (WITH_SEAL, WITH_SECRET), True, False),
        (WITH_SECRET, (WITH_SEAL, WITH_SEAL), False, True),
        (WITH_SEAL, (WITH_SECRET, WITH_SECRET), False, False),
        (WITH_SEAL, (WITH_SECRET, {}), False, False),
        (WITH_SEAL, (WITH_SECRET, {DATA_PREFIX + "masking/runs/run/secret": b"old"}), False, False),
    ],
)
def test_seal_is_judged_by_the_disks(mirrored, disks, is_settled, is_staged):
    reports = [create_report({OWNER_KEY: b"seed"}, "seed"), *map(create_report, disks)]
    inheritance = create_inheritance(mirrored, WITH_SEAL, reports, 3)
    assert (SEAL_KEY in inheritance.settled_keys) == is_settled
    assert (SEAL_KEY in inheritance.staged_keys) == is_staged and not inheritance.is_restored


@pytest.mark.parametrize(
    ("entries", "fields", "is_restored"),
    [
        (WITH_SECRET, {"is_copy": True}, True),
        ({}, {"is_forced": True}, True),
        (WITH_SECRET, {"is_forced": True}, False),
        ({}, {}, False),
    ],
)
def test_restore_is_recognized_by_a_majority_without_disks_of_their_own(entries, fields, is_restored):
    reports = [create_report(WITH_SECRET, "seed"), *[create_report(entries, **fields)] * 2]
    assert create_inheritance(WITH_SECRET, WITH_SECRET, reports, 3).is_restored == is_restored
