"""The committed state in a coordinator's memory. A round updates it in place."""

import threading
from collections.abc import Iterable, Iterator, Mapping
from contextlib import contextmanager
from dataclasses import dataclass

from fallowmere.bilevel.problem import Arrays, Vector
from fallowmere.codec.container import NamedArrays, unpack_container
from fallowmere.codec.layout import UploadLayout
from fallowmere.codec.view_parts import ViewPart
from fallowmere.hashing import Buffer
from fallowmere.row_values import allocate_table, read_rows
from fallowmere.stages.migration import remove_markers, resolve_stage
from fallowmere.stages.states import StageState
from fallowmere.training.publisher import ViewPublisher
from fallowmere.training.state_deltas import StateDelta, StateHeader, decode_delta


@dataclass(frozen=True)
class RoundResult:
    """What a round commits.

    Attributes:
        state: The whole state if `is_snapshot`, and otherwise its changes since the previous round.
        view: What a bank that has the previous view downloads for the next round.
        view_parts: The blobs that complete the view for any other bank.
        new_parts: Those of them that the previous round did not have, by digest.
        layout: The shape of the next round's uploads.
        metrics: Finite values for monitoring.
    """

    state: Buffer
    is_snapshot: bool
    view: Buffer
    view_parts: tuple[ViewPart, ...]
    new_parts: Mapping[str, Buffer]
    layout: UploadLayout
    metrics: dict[str, float]

    @property
    def is_applied(self) -> bool:
        """Whether the sum was applied. If not, no bank may advance its private state."""
        return not self.metrics.get("skipped")


class ServerState:
    """The state of one committed round, or of none yet. Readers of the attributes hold `lock`."""

    def __init__(self) -> None:
        self.lock = threading.RLock()
        self.header = StateHeader("", -1, UploadLayout((), 0), {}, {}, needs_conversion=False)
        self.backlogs: NamedArrays = {}
        self.publisher = ViewPublisher()
        self._arrays: Arrays = {}
        self._stored_scaling: Arrays = {}

    @property
    def round(self) -> int:
        """The round of this state, or -1."""
        return self.header.round

    @property
    def stage(self) -> StageState:
        """The stage of the next round."""
        return resolve_stage(self.header.stage, self.header.needs_conversion, self._stored_scaling)

    @property
    def scaling(self) -> Arrays:
        """The result of `Scaling.to_arrays`, which is incomplete until the encoding stage has ended."""
        return remove_markers(self._stored_scaling)

    @property
    def part_digests(self) -> frozenset[str]:
        """The view parts that `apply_chain` does not need to be given."""
        return self.publisher.part_digests

    def get_arrays(self) -> Arrays:
        """Return read-only views of the algorithm's arrays."""
        return _protect_arrays(self._arrays)

    def apply_result(self, result: RoundResult) -> None:
        """Advance to the round of `result`, once it is committed."""
        self.apply_chain([result.state], result.view, result.new_parts)

    def apply_chain(
        self, chain: Iterable[Buffer], view_blob: Buffer | None, parts: Mapping[str, Buffer]
    ) -> None:
        """Apply the state blobs of consecutive rounds and the last one's view, or raise `ContainerError`.

        An error leaves the state unchanged. Without `view_blob`, the next view is published whole.
        """
        blobs = list(chain)
        with self.lock:
            header = self.header
            for blob in blobs:
                parent, header = header, unpack_container(blob, StateHeader)[0]
                header.check_parent(parent.round)
            if view_blob is None or header.needs_conversion:
                self.publisher = ViewPublisher()
            else:
                self.publisher.apply_view(view_blob, parts)
            for blob in blobs:
                self._apply_delta(decode_delta(blob))

    @contextmanager
    def preview_arrays(self, delta: StateDelta) -> Iterator[Arrays]:
        """Yield the algorithm's arrays after the uncommitted `delta`, and then restore the rows it wrote."""
        with self.lock:
            arrays = self._replace_arrays(delta)
            saved = {
                name: read_rows(arrays[name], rows.indices, rows.width) for name, rows in delta.rows.items()
            }
            try:
                for name, rows in delta.rows.items():
                    rows.write_to(arrays[name])
                yield _protect_arrays(arrays)
            finally:
                for name, rows in saved.items():
                    rows.write_to(arrays[name])

    def _apply_delta(self, delta: StateDelta) -> None:
        self._arrays = self._replace_arrays(delta)
        for name, rows in delta.rows.items():
            rows.write_to(self._arrays[name])
        self.header, self.backlogs = delta.header, delta.backlogs
        if delta.scaling or delta.header.is_snapshot:
            self._stored_scaling = delta.scaling

    def _replace_arrays(self, delta: StateDelta) -> Arrays:
        """Return the arrays with those that `delta` replaces. The targets of its rows are writable."""
        delta.header.check_parent(self.round)
        replaced = delta.compute_arrays(self._arrays.__getitem__) | {
            name: allocate_table(size) for name, size in delta.header.zero_sizes.items()
        }
        for name in delta.rows:
            owner = replaced if name in replaced else self._arrays
            if not owner[name].flags.writeable:
                owner[name] = owner[name].copy()
        return replaced if delta.header.is_snapshot else self._arrays | replaced


def _protect_arrays(arrays: Arrays) -> Arrays:
    """Return read-only views in the order of their names, which is the same however a state was loaded."""
    views: dict[str, Vector] = {name: arrays[name].view() for name in sorted(arrays)}
    for view in views.values():
        view.flags.writeable = False
    return views
