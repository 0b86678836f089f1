"""What a bank downloads, and its cache of it (journal/view-deltas.md).

A round's view blob has what that round changed, and names the parts that have all earlier changes.
"""

from collections.abc import Mapping
from dataclasses import dataclass, field
from typing import Literal, TypeVar

import msgspec

from fallowmere.bilevel.arrays import get_group
from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.codec.container import ContainerError, has_version_one, unpack_container
from fallowmere.codec.downloads import (
    CompressedArray,
    CompressedRows,
    compress_rows,
    decompress_array,
    decompress_rows,
)
from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.view_parts import ViewPart, select_parts
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.models.dimensions import Dimensions
from fallowmere.row_values import allocate_table, overlay_rows
from fallowmere.stages.migration import resolve_stage
from fallowmere.stages.states import StageState
from fallowmere.training.model_probe import ProbeScores

ALGORITHM_GROUP, SCALING_GROUP = "algorithm", "scaling"
_LAYER_OVERHEAD_BYTES = 200

_Decoded = TypeVar("_Decoded")


class ViewHeader(msgspec.Struct, frozen=True):
    """The header of the view of committed round `round`. The defaults describe a blob of format version 1.

    Attributes:
        layout: The uploads of the next round.
        needs_conversion: Whether the blob has format version 1.
        stage: The stage of the next round. Releases up to bf1bf5d stored none; `View.stage` resolves that.
    """

    job: str
    round: int
    layout: UploadLayout
    dimensions: Dimensions | None = None
    needs_conversion: bool = True
    probe_scores: ProbeScores = msgspec.UNSET
    stage: StageState | msgspec.UnsetType = msgspec.UNSET


class ViewChanges(msgspec.Struct, frozen=True):
    """New values of whole arrays, and of the rows that `round_count` rounds published. This is a part."""

    arrays: dict[str, CompressedArray] = {}
    tables: dict[str, CompressedRows] = {}
    round_count: int = 0


class ViewDelta(msgspec.Struct, frozen=True):
    """A view blob. The view has the arrays `names`, after `parts` in their order and then `changes`.

    Format version 3 has added deflated bfloat16 values.
    """

    header: ViewHeader
    names: tuple[str, ...]
    parts: tuple[ViewPart, ...]
    changes: ViewChanges
    format_version: Literal[2, 3] = 3


@dataclass(frozen=True)
class View:
    """A decoded view. `arrays` is empty until the encoding stage has ended.

    `table_widths` has the row width of each of `arrays` that is sent as rows.
    """

    header: ViewHeader
    arrays: Arrays
    scaling: Arrays
    table_widths: Mapping[str, int] = field(default_factory=dict)

    @property
    def stage(self) -> StageState:
        """The stage of the next round."""
        return resolve_stage(self.header.stage, self.header.needs_conversion, self.scaling)


def decode_view_blob(blob: Buffer, blob_type: type[_Decoded]) -> _Decoded:
    """Return a `ViewDelta` or `ViewChanges`, or raise `ContainerError`."""
    try:
        return msgspec.msgpack.decode(blob, type=blob_type)
    except msgspec.DecodeError as error:
        raise ContainerError(f"cannot read blob as {blob_type.__name__}: {error}") from error


class _Table:
    """A table that is expanded only while it is in use."""

    def __init__(self, rows: CompressedRows) -> None:
        self.width = rows.width
        self._layers = [rows]
        self._values: Vector | None = None

    def write_rows(self, rows: CompressedRows) -> None:
        if self._values is not None:
            decompress_rows(rows).write_to(self._values)
        self._layers.append(rows)
        # Merging when the layers have doubled in size costs a constant time for each row.
        sizes = [len(layer.values) + _LAYER_OVERHEAD_BYTES for layer in self._layers]
        if sum(sizes) > 2 * sizes[0]:
            self._layers = [
                compress_rows(overlay_rows([*map(decompress_rows, self._layers)]), rows.row_count)
            ]

    def expand_values(self) -> Vector:
        if self._values is None:
            self._values = allocate_table(self._layers[0].row_count * self.width)
            for rows in self._layers:
                decompress_rows(rows).write_to(self._values)
        return self._values

    def release_values(self) -> None:
        self._values = None


class ViewCache:
    """The latest view that a bank has. Not thread-safe.

    Attributes:
        round: The argument of `select_parts` that gives the parts which `update` needs.
        delta: The last view blob.
    """

    def __init__(self) -> None:
        self.round = -1
        self.delta: ViewDelta | None = None
        self._arrays: dict[str, CompressedArray] = {}
        self._tables: dict[str, _Table] = {}
        # Most arrays, such as the vocabulary, stay the same for many rounds.
        self._decompressed: dict[str, Vector] = {}

    def update(self, view_blob: Buffer, parts: Mapping[str, Buffer]) -> None:
        """Advance to the view of `view_blob`, in a time proportional to the changes.

        Raises:
            ContainerError: The view is older than the last one, or a required part is not in `parts` under
                its digest. The cache is then unchanged.
        """
        if has_version_one(view_blob):
            self.delta = ViewDelta(unpack_container(view_blob, ViewHeader)[0], (), (), ViewChanges())
            return
        delta = decode_view_blob(view_blob, ViewDelta)
        if delta.header.round < self.round:
            raise ContainerError(f"the view of round {delta.header.round} cannot follow round {self.round}")
        missed = [read_part(parts, digest) for digest in select_parts(delta.parts, self.round)]
        for changes in (*missed, delta.changes):
            self._arrays |= changes.arrays
            for name in changes.arrays:
                self._decompressed.pop(name, None)
            for name, rows in changes.tables.items():
                if name in self._tables:
                    self._tables[name].write_rows(rows)
                else:
                    self._tables[name] = _Table(rows)
        self._arrays = {name: self._arrays[name] for name in delta.names if name in self._arrays}
        self._decompressed = {name: item for name, item in self._decompressed.items() if name in self._arrays}
        self.delta, self.round = delta, delta.header.round

    def get_view(self) -> View:
        """Return the view of the last `update`. Its arrays are read-only, and valid until the next one."""
        if self.delta is None:
            raise ValueError("get_view requires an update")
        arrays = {
            name: self.get_table(name) if name in self._tables else self._get_array(name)
            for name in self.delta.names
        }
        widths = {
            name.removeprefix(f"{ALGORITHM_GROUP}/"): table.width for name, table in self._tables.items()
        }
        return View(
            self.delta.header, get_group(ALGORITHM_GROUP, arrays), get_group(SCALING_GROUP, arrays), widths
        )

    def has_table(self, name: str) -> bool:
        """Return whether any view so far had the table `name`."""
        return name in self._tables

    def get_table(self, name: str) -> Vector:
        """Return a read-only view of the table `name`."""
        table = self._tables[name].expand_values().view()
        table.flags.writeable = False
        return table

    def release(self) -> None:
        """Free the expanded tables and arrays until they are next used."""
        self._decompressed = {}
        for table in self._tables.values():
            table.release_values()

    def _get_array(self, name: str) -> Vector:
        if name not in self._decompressed:
            self._decompressed[name] = decompress_array(self._arrays[name])
            self._decompressed[name].flags.writeable = False
        return self._decompressed[name]


def has_all_parts(view_blob: Buffer, parts: Mapping[str, Buffer]) -> bool:
    """Return whether an empty `ViewCache` can advance to `view_blob` with `parts`."""
    return has_version_one(view_blob) or all(
        part.digest in parts for part in decode_view_blob(view_blob, ViewDelta).parts
    )


def read_part(parts: Mapping[str, Buffer], digest: str) -> ViewChanges:
    """Return the verified part `digest`, or raise `ContainerError`."""
    if digest not in parts or compute_digest(parts[digest]) != digest:
        raise ContainerError(f"part {digest} of the view is missing or has another digest")
    return decode_view_blob(parts[digest], ViewChanges)
