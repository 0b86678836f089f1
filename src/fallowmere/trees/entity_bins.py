"""What a bank's export keeps of its `EntityStatistics`: the bin that each of them gives a new row."""

from dataclasses import dataclass
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.trees.binning import bin_numbers
from fallowmere.trees.kernels import Bins
from fallowmere.trees.statistics import LOG_COUNT_OFFSET, EntityStatistics, History, Keys, create_pairs

_Packed = list[tuple[memoryview, memoryview]]


@dataclass(frozen=True, eq=False)
class BinTable:
    """The ascending `keys` of pairs of the entity and the categorical `column`, and each key's bin."""

    column: int
    keys: Keys
    bins: Bins
    unseen_bin: int


def pack_entity_bins(statistics: EntityStatistics) -> NDArray[Any]:
    """Return the bytes of one table for each of `statistics.compute_columns`."""
    columns, tables = _list_columns(statistics.entity, len(statistics.tables)), []
    for (keys, values), (_, unseen_bin) in zip(statistics.list_columns_by_key(), columns, strict=True):
        is_seen = (bins := bin_numbers(values)) != unseen_bin
        tables.append((keys[is_seen].astype("<u8").tobytes(), bins[is_seen].tobytes()))
    return np.frombuffer(msgspec.msgpack.encode(tables), np.uint8)


def unpack_entity_bins(packed: NDArray[Any] | None, entity: int, column_count: int) -> list[BinTable]:
    """Invert `pack_entity_bins`, or raise `ValueError`. Without `packed`, every entity is unseen."""
    columns, empty = _list_columns(entity, column_count), memoryview(b"")
    stored = (
        [(empty, empty)] * len(columns)
        if packed is None
        else msgspec.msgpack.decode(packed.data, type=_Packed)
    )
    if any(len(keys) != 8 * len(bins) for keys, bins in stored):
        raise ValueError("a table of entity statistics has unequal numbers of keys and bins")
    return [
        BinTable(column, np.frombuffer(keys, "<u8").copy(), np.frombuffer(bins, np.uint8), unseen_bin)
        for (column, unseen_bin), (keys, bins) in zip(columns, stored, strict=True)
    ]


def pack_history_bins(statistics: EntityStatistics, history: History) -> NDArray[Any]:
    """Return the keys and the bins of the rows of `history` whose bins change without their burst.

    A row with an id also has the key of that, which finds a copy whose features differ.
    """
    keys, indices, copy_sums = history.copies
    bursts = [history.sum_bursts(pairs)[indices] for pairs in create_pairs(history.hashes, statistics.entity)]
    new_bins, bins = (
        bin_numbers(statistics.compute_history_columns(indices, copies))
        for copies in (None, np.maximum(bursts, copy_sums))
    )
    id_keys, id_rows = history.list_id_keys(statistics.entity)
    positions = np.append(np.arange(len(keys)), np.searchsorted(keys, history.keys[id_rows]))
    is_changed = (bins != new_bins).any(axis=1)[positions]
    keys, positions = np.append(keys, id_keys)[is_changed], positions[is_changed]
    order = np.argsort(keys, kind="stable")
    packed = keys[order].astype("<u8").tobytes(), bins[positions[order]].tobytes()
    return np.frombuffer(msgspec.msgpack.encode(packed), np.uint8)


def unpack_history_bins(packed: NDArray[Any], table_count: int) -> tuple[Keys, Bins]:
    """Return the ascending keys and the [key, table] bins of `pack_history_bins`, or raise `ValueError`."""
    key_bytes, bins = msgspec.msgpack.decode(packed.data, type=tuple[memoryview, memoryview])
    keys = np.frombuffer(key_bytes, "<u8").copy()
    return keys, np.frombuffer(bins, np.uint8).reshape(len(keys), table_count)


def _list_columns(entity: int, column_count: int) -> list[tuple[int, int]]:
    """Return the paired column and the bin of an unseen pair, for each ratio and then for the row count."""
    ratio_bin, count_bin = bin_numbers(np.array([0, -LOG_COUNT_OFFSET], np.float32)).tolist()
    return [*((column, ratio_bin) for column in range(column_count)), (entity, count_bin)]
