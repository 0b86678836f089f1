"""Operations on named vectors. A state is flat: it holds a group of blocks under keys `<group>/<block>`."""

from collections.abc import Iterable

import numpy as np

from fallowmere.bilevel.problem import (
    BLOCKS,
    HEAD,
    HEAD_PRIOR,
    INITIAL_HEAD,
    Arrays,
    HeadMode,
    Support,
    Vector,
)


def name_group(group: str, blocks: Arrays) -> Arrays:
    """Return `blocks` under the keys `<group>/<block>`."""
    return {f"{group}/{name}": vector for name, vector in blocks.items()}


def get_group(group: str, arrays: Arrays) -> Arrays:
    """Return the blocks that `name_group` stored in `arrays`."""
    prefix = f"{group}/"
    return {key.removeprefix(prefix): vector for key, vector in arrays.items() if key.startswith(prefix)}


def select_blocks(arrays: Arrays, names: Iterable[str]) -> Arrays:
    """Return the entries `names` of `arrays`, without copying them."""
    return {name: arrays[name] for name in names}


def create_zeros(blocks: Arrays) -> Arrays:
    """Return zero vectors with the names and sizes of `blocks`."""
    return {name: np.zeros_like(vector) for name, vector in blocks.items()}


def create_scalar(value: float) -> Vector:
    """Return `value` as a vector of size 1. Counters are exact up to 2**24."""
    return np.array([value], np.float32)


def get_scalar(arrays: Arrays, key: str, default: float = 0.0) -> float:
    """Return the scalar `key` of `arrays`, or `default` if there is none, as in an empty private state."""
    return float(arrays[key][0]) if key in arrays else default


def apply_head_prior(head: HeadMode, parameters: Arrays) -> Arrays:
    """Return initial `parameters` with the model's start for that `head`, unless a warm start set it."""
    key = HEAD_PRIOR if head == "local" else INITIAL_HEAD
    if key in parameters and not parameters[HEAD].any():
        return parameters | {HEAD: parameters[key]}
    return parameters


def compute_means(sums: Arrays, term_count: int) -> Arrays:
    """Return each of `sums` divided by its number of terms."""
    return {name: total / np.float32(term_count) for name, total in sums.items()}


def gather_blocks(support: Support, arrays: Arrays) -> Arrays:
    """Return writable compact copies of the blocks in `arrays`, leaving out its other entries."""
    return {name: support.gather(name, arrays[name]) for name in BLOCKS if name in arrays}


def scatter_blocks(support: Support, compact: Arrays, start: Arrays, names: Iterable[str]) -> Arrays:
    """Return the named full blocks: `compact` on the active rows and `start` elsewhere."""
    return {name: support.scatter(name, compact[name], start[name].copy()) for name in names}


def compute_changes(support: Support, compact: Arrays, start: Arrays, names: Iterable[str]) -> Arrays:
    """Return `compact - start` on the active rows and 0 elsewhere, as full blocks."""
    return {
        name: support.expand(name, compact[name] - support.gather(name, start[name]), start[name].size)
        for name in names
    }
