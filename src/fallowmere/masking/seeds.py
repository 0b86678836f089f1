"""Replicated secret sharing of a mask: which replicas hold which seed, and what a seed expands to."""

from functools import cache
from itertools import combinations
from typing import NamedTuple

from fallowmere.masking.field import Elements, reduce_integers
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.shares import Share
from fallowmere.masking.streams import KeyStream

REPLICA_COUNTS = (1, 3, 5)


@cache
def list_seed_holders(replica_count: int) -> tuple[tuple[int, ...], ...]:
    """Return the replicas that hold each seed: all but a largest minority.

    Every majority therefore holds all seeds, and every minority lacks one.
    """
    if replica_count not in REPLICA_COUNTS:
        raise ValueError(f"replica_count must be one of {REPLICA_COUNTS}, not {replica_count}")
    return tuple(combinations(range(replica_count), replica_count // 2 + 1))


def list_held_seeds(replica_count: int, replica_index: int) -> list[int]:
    """Return the indices of the seeds that the replica `replica_index` holds."""
    return [
        index for index, holders in enumerate(list_seed_holders(replica_count)) if replica_index in holders
    ]


def list_requested_seeds(replica_count: int, replica_index: int, leader_index: int) -> list[int]:
    """Return the seeds for which a replica answers: a follower only for those that the leader lacks."""
    held = list_held_seeds(replica_count, replica_index)
    if replica_index == leader_index:
        return held
    return [index for index in held if leader_index not in list_seed_holders(replica_count)[index]]


class Mask(NamedTuple):
    """A share in `payload_format`, and a share of the vector that blinds the opening of the exact parts."""

    share: Share
    blinds: Elements


def expand_seed(layout: MaskedLayout, seed: bytes) -> Mask:
    """Return the mask of `seed`."""
    stream, share_format = KeyStream(seed, "mask"), layout.payload_format
    elements = reduce_integers(stream.read_uint64(share_format.element_count + layout.checked_count))
    share = Share(stream.read_uint16(share_format.word_count), elements[: share_format.element_count])
    return Mask(share, elements[share_format.element_count :])


def add_masks(layout: MaskedLayout, seeds: list[bytes]) -> Mask:
    """Return the sum of the masks of `seeds`, of which there is at least one."""
    return combine_masks([expand_seed(layout, seed) for seed in seeds])


def combine_masks(masks: list[Mask]) -> Mask:
    """Return the sum of `masks`, of which there is at least one."""
    words, elements, blinds = masks[0].share.words, masks[0].share.elements, masks[0].blinds
    if len(masks) == 1:
        return masks[0]
    for share, other_blinds in masks[1:]:
        words, elements, blinds = words + share.words, elements + share.elements, blinds + other_blinds
    return Mask(Share(words, reduce_integers(elements)), reduce_integers(blinds))
