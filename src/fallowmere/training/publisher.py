"""Derives each round's view blob and parts from the previous round's (journal/view-deltas.md).

An array that a round leaves unchanged moves to a part, and so do the published rows. Parts of rows are merged
as in an exponential histogram (Datar et al., 2002): their number is logarithmic in the rounds, and a bank
that missed n rounds downloads the rows of about 2n rounds at most.
"""

from collections.abc import Mapping
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np

from fallowmere.bilevel.arrays import name_group
from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.bilevel.segments import Dense, SparseRows
from fallowmere.codec.container import NamedArrays
from fallowmere.codec.downloads import CompressedRows, compress_rows, compress_view_array, decompress_rows
from fallowmere.codec.layout import UNCOMPRESSED_BITS, choose_bits
from fallowmere.codec.quantizer import derive_seed
from fallowmere.codec.row_indices import Indices
from fallowmere.codec.sparse import compute_row_norms, select_largest
from fallowmere.codec.view_parts import ViewPart
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.row_values import find_nonzero_rows, overlay_rows, read_rows, round_to_bfloat16
from fallowmere.training.views import (
    ALGORITHM_GROUP,
    SCALING_GROUP,
    View,
    ViewCache,
    ViewChanges,
    ViewDelta,
    read_part,
)

_SMALL_ARRAY_BITS = 6
# A smaller array is sent in every round: that costs less than naming a part for it.
_MIN_PART_ARRAY_SIZE = 512
# So is a larger one, which only a dense algorithm has, and which is not worth hashing.
_MAX_PART_ARRAY_SIZE = 2**22
# A table's backlog holds this many times its capacity. Any other row waits until it changes again.
_BACKLOG_FACTOR = 8


@dataclass(frozen=True)
class Publication:
    """One round's view, and what the state stores in order to derive the next one."""

    blob: bytes
    parts: tuple[ViewPart, ...]
    new_parts: dict[str, Buffer]
    array_digests: dict[str, str]
    backlogs: NamedArrays


class _Part(NamedTuple):
    reference: ViewPart
    changes: ViewChanges
    blob: Buffer


class ViewPublisher:
    """The committed view, as the banks hold it."""

    def __init__(self) -> None:
        self._cache = ViewCache()
        self._parts: list[_Part] = []
        self._row_parts: list[_Part] | None = None

    @property
    def part_digests(self) -> frozenset[str]:
        """The digests of the committed view's parts."""
        return frozenset(self.get_part_blobs())

    def get_part_blobs(self) -> dict[str, Buffer]:
        """Return the committed view's parts by digest."""
        return {part.reference.digest: part.blob for part in self._parts}

    def apply_view(self, view_blob: Buffer, parts: Mapping[str, Buffer]) -> None:
        """Advance to a later committed view, given those of its parts that are not in `part_digests`."""
        blobs = {**parts, **self.get_part_blobs()}
        known = {part.reference: part for part in self._parts}
        self._cache.update(view_blob, blobs)
        self._row_parts = None
        assert self._cache.delta is not None
        self._parts = [
            known.get(reference)
            or _Part(reference, read_part(blobs, reference.digest), blobs[reference.digest])
            for reference in self._cache.delta.parts
        ]

    def get_view(self) -> View:
        """Return the committed view."""
        return self._cache.get_view()

    def prepare_row_parts(self) -> None:
        """Merge the published rows into the parts of the next view, which does not depend on its content."""
        previous = self._cache.delta
        if previous is None or self._row_parts is not None:
            return
        parts = [part for part in self._parts if part.changes.tables]
        if previous.changes.tables:
            parts.append(_create_part(previous.header.round, ViewChanges({}, previous.changes.tables, 1)))
        self._row_parts = _merge_one_pair(parts)

    def create_publication(
        self,
        view: View,
        declarations: Mapping[str, Dense | SparseRows],
        bits: int,
        previous_digests: Mapping[str, str],
        candidates: Mapping[str, Indices],
    ) -> Publication:
        """Compress the exact `view` of the next round against the committed one, which does not change.

        Args:
            view: The exact arrays.
            declarations: The algorithm's `get_download_segments`.
            bits: The precision of large arrays that are not declared.
            previous_digests: The `array_digests` of the committed view.
            candidates: The rows of each table that may differ from the committed view. A table without an
                entry is scanned.
        """
        tables: dict[str, CompressedRows] = {}
        backlogs: NamedArrays = {}
        for name, declaration in declarations.items():
            if isinstance(declaration, SparseRows) and name in view.arrays:
                key = f"{ALGORITHM_GROUP}/{name}"
                tables[key], backlog = self._publish_rows(
                    key, view.arrays[name], declaration, candidates.get(name)
                )
                backlogs[name] = backlog.astype(np.uint32)
        exact = name_group(ALGORITHM_GROUP, view.arrays) | name_group(SCALING_GROUP, view.scaling)
        dense = {key: array for key, array in exact.items() if key not in tables}
        digests = {
            key: compute_digest(array.ravel().view(np.uint8).data)
            for key, array in dense.items()
            if key.startswith(SCALING_GROUP) or _MIN_PART_ARRAY_SIZE <= array.size <= _MAX_PART_ARRAY_SIZE
        }
        unchanged = {
            key for key in digests if self._cache.delta and previous_digests.get(key) == digests[key]
        }
        widths = _choose_array_bits(view.arrays, declarations, bits)
        seed = derive_seed(view.header.layout.rotation_seed, "view")
        arrays = {
            key: compress_view_array(array, widths.get(key, UNCOMPRESSED_BITS), derive_seed(seed, key))
            for key, array in dense.items()
            if key not in unchanged
        }
        parts = self._create_parts(unchanged)
        references, known_digests = tuple(part.reference for part in parts), self.part_digests
        blob = msgspec.msgpack.encode(
            ViewDelta(view.header, tuple(exact), references, ViewChanges(arrays, tables, 1))
        )
        new_parts = {
            part.reference.digest: part.blob for part in parts if part.reference.digest not in known_digests
        }
        return Publication(blob, references, new_parts, digests, backlogs)

    def _publish_rows(
        self, key: str, table: Vector, declaration: SparseRows, indices: Indices | None
    ) -> tuple[CompressedRows, Indices]:
        """Return the rows of `table` that differ most from the published ones, and the backlog."""
        width, capacity = declaration.width, declaration.capacity
        if table.size != declaration.size:
            raise ValueError(f"view array {key!r} has {table.size} values, but is declared as {declaration}")
        if not self._cache.has_table(key):
            indices = find_nonzero_rows(table, width)
            rows = read_rows(table, indices, width)
            return compress_rows(rows, declaration.row_count, is_deflated=True), indices[:0]
        published = self._cache.get_table(key)
        if indices is None:
            indices = find_nonzero_rows(round_to_bfloat16(table) - published, width)
        targets = round_to_bfloat16(read_rows(table, indices, width).values)
        errors = compute_row_norms(targets - read_rows(published, indices, width).values)
        pending = select_largest(errors, (1 + _BACKLOG_FACTOR) * capacity)
        indices, sent = indices[pending], select_largest(errors[pending], capacity)
        rows = read_rows(table, indices[sent], width)
        return compress_rows(rows, declaration.row_count, is_deflated=True), np.delete(indices, sent)

    def _create_parts(self, unchanged: set[str]) -> list[_Part]:
        """Return the parts of the next view, which keeps the arrays `unchanged` and all published rows."""
        previous = self._cache.delta
        if previous is None:
            return []
        array_parts = [part for part in self._parts if part.changes.arrays]
        parts = [part for part in array_parts if part.changes.arrays.keys() <= unchanged]
        sources = [
            (part.reference.round, part.changes)
            for part in array_parts
            if part.changes.arrays.keys() - unchanged
        ]
        for round_number, changes in (*sources, (previous.header.round, previous.changes)):
            if arrays := {key: array for key, array in changes.arrays.items() if key in unchanged}:
                parts.append(_create_part(round_number, ViewChanges(arrays)))
        self.prepare_row_parts()
        return parts + (self._row_parts or [])


def _choose_array_bits(
    arrays: Arrays, declarations: Mapping[str, Dense | SparseRows], bits: int
) -> dict[str, int]:
    widths = choose_bits({name: array.size for name, array in arrays.items()}, bits, _SMALL_ARRAY_BITS)
    widths |= {name: declaration.bits for name, declaration in declarations.items() if declaration.bits}
    return {f"{ALGORITHM_GROUP}/{name}": width for name, width in widths.items()}


def _create_part(round_number: int, changes: ViewChanges) -> _Part:
    blob = msgspec.msgpack.encode(changes)
    return _Part(ViewPart(compute_digest(blob), round_number), changes, blob)


def _merge_one_pair(parts: list[_Part]) -> list[_Part]:
    """Find the smallest `round_count` that three parts have, and merge the two earliest of those parts."""
    counts = [part.changes.round_count for part in parts]
    count = next((count for count in reversed(counts) if counts.count(count) >= 3), None)
    if count is None:
        return parts
    index = counts.index(count)
    older, newer = parts[index].changes.tables, parts[index + 1].changes.tables
    tables = older | newer
    for key in older.keys() & newer.keys():
        rows = overlay_rows([decompress_rows(older[key]), decompress_rows(newer[key])])
        tables[key] = compress_rows(rows, newer[key].row_count, is_deflated=True)
    merged = _create_part(parts[index + 1].reference.round, ViewChanges({}, tables, 2 * count))
    return [*parts[:index], merged, *parts[index + 2 :]]
