"""Checks the releases of a test: one for each round, and enough to recompute its sum without any key."""

from collections.abc import Iterable, Mapping, Sequence
from typing import NamedTuple

from fallowmere.codec.layout import PayloadError
from fallowmere.hashing import Buffer
from fallowmere.masking.envelopes import RoundContext, hash_payload
from fallowmere.masking.masked_sum import MaskedSum


class ReleaseRecord(NamedTuple):
    """What a replica logs before it sends a `Release`. Only a restore gives a round a second context."""

    run_id: str
    round: int
    context_digest: bytes
    seal_digest: bytes


def replay_sum(
    context: RoundContext,
    payload_digests: Sequence[bytes],
    payloads: Mapping[bytes, Buffer],
    mask_sums: Mapping[int, Buffer],
) -> MaskedSum:
    """Return the readable sum of the committed `payload_digests`, or raise `PayloadError`.

    Args:
        payloads: The retained masked payloads, by their `hash_payload`.
        mask_sums: The retained `MergeTotal.mask_sums`.
    """
    if sorted(mask_sums) != list(range(context.seed_count)):
        raise PayloadError(
            "malformed", f"round {context.round} has mask sums for the seeds {sorted(mask_sums)}"
        )
    total = MaskedSum(context.layout)
    for digest in payload_digests:
        if digest not in payloads or hash_payload(payloads[digest]) != digest:
            raise PayloadError("malformed", f"payload {digest.hex()} is missing or damaged")
        total.add_payload(payloads[digest])
    return total.remove_masks(mask_sums.values())


def find_second_releases(records: Iterable[ReleaseRecord]) -> list[ReleaseRecord]:
    """Return each of `records` that names another seal than an earlier one of the same round."""
    first_seals: dict[bytes, bytes] = {}
    return [
        record
        for record in records
        if first_seals.setdefault(record.context_digest, record.seal_digest) != record.seal_digest
    ]
