"""Promise 2, bit for bit: recomputes each round from its parent state and the banks' retained payloads."""

from collections.abc import Iterable, Sequence
from contextlib import suppress
from itertools import pairwise
from pathlib import Path

import msgspec
from msgspec import UNSET
from msgspec.structs import replace

from fallowmere.arithmetic import describe_arithmetic
from fallowmere.audit.files import BLOB_DIRECTORY_NAME, read_payload, read_verified
from fallowmere.audit.leaders import LeaderEvidence
from fallowmere.audit.report import Findings
from fallowmere.codec.container import ContainerError
from fallowmere.codec.layout import PayloadError
from fallowmere.data.encoding.scaling import ENCODING_VERSION, VERSION_ONE_SPELLINGS
from fallowmere.errors import FallowmereError
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.masking.masked_sum import MaskedSum, UploadSum, create_empty_sum, create_sum
from fallowmere.privacy.census import TOKEN_SEGMENT
from fallowmere.protocol.records import CommitRecord
from fallowmere.stages.states import ConversionState, EncodingState
from fallowmere.training.blobs import are_equal_models
from fallowmere.training.server import ServerTrainer
from fallowmere.training.state import RoundResult, ServerState
from fallowmere.training.state_deltas import StateHeader, decode_delta
from fallowmere.training.views import ViewDelta, decode_view_blob

_EARLIER_RELEASE_GAP = "not recomputed, because an earlier release merged it"
_UNKNOWN_ARITHMETIC = "a release and a processor that no log names"
# From this format on, a record has exactly the metrics of its merge.
_MIN_METRICS_FORMAT_VERSION = 6


class Replayer:
    """Uses the servers' arithmetic, but adds the payloads in one flat sum and trusts no partial sum."""

    def __init__(
        self,
        trainer: ServerTrainer,
        replica_directories: Iterable[Path],
        clients_directory: Path,
        leaders: LeaderEvidence,
        findings: Findings,
    ) -> None:
        self._trainer = trainer
        self._blob_directories = [directory / BLOB_DIRECTORY_NAME for directory in replica_directories]
        self._clients_directory = clients_directory
        self._leaders = leaders
        self._findings = findings
        self._has_recomputed_sum = False

    def replay_rounds(self, records: Sequence[CommitRecord]) -> None:
        """Recompute every round after round 0 for which the evidence exists."""
        state, is_replayable = ServerState(), False
        for parent, record in pairwise(records):
            if record.format_version == 1:
                self._findings.add_gap(_EARLIER_RELEASE_GAP, f"round {record.round}")
                continue
            is_replayable = True
            if state.round != parent.round and not self.load_round(state, records, parent):
                self._findings.add_gap(
                    "not recomputed, for lack of the parent state", f"round {record.round}"
                )
            elif state.header.needs_conversion and self.read_blob(record.state) is None:
                self._findings.add_gap("not recomputed, for lack of its state", f"round {record.round}")
            elif total := self._sum_payloads(parent, record, records[-1].spec_id):
                self._compare_merge(state, total, record)
        if is_replayable and not self._has_recomputed_sum:
            self._findings.add_gap("retention.payloads is on, but no round was recomputed", is_essential=True)

    def load_round(self, state: ServerState, records: Sequence[CommitRecord], target: CommitRecord) -> bool:
        """Advance `state` to `target` with stored blobs, and return whether all of them exist."""
        chain = [record for record in records if state.round < record.round <= target.round]
        chain = chain[max((index for index, record in enumerate(chain) if record.is_snapshot), default=0) :]
        part_digests = {part.digest for part in target.view_parts} - state.part_digests
        blobs = {}
        for digest in (target.view, *part_digests, *(record.state for record in chain)):
            if (blob := self.read_blob(digest)) is None:
                return False
            blobs[digest] = blob
        try:
            state.apply_chain([blobs[record.state] for record in chain], blobs[target.view], blobs)
        except ContainerError as error:
            self._findings.add_violation(f"the blobs of round {target.round} do not form a state: {error}")
        return state.round == target.round

    def read_blob(self, digest: str) -> Buffer | None:
        """Return an intact copy of the blob `digest` from any replica."""
        copies = (read_verified(directory, digest) for directory in self._blob_directories)
        return next(filter(None, copies), None)

    def read_header(self, record: CommitRecord) -> StateHeader | None:
        """Return the header of the state of `record`, which has the settings that its leader had."""
        # A blob that is no state differs from the recomputed one.
        with suppress(ContainerError):
            if blob := self.read_blob(record.state):
                return decode_delta(blob).header
        return None

    def list_other_arithmetics(self, round_number: int) -> set[str]:
        """Return those of the leaders that merged `round_number` which differ from this process's."""
        return self._leaders.arithmetics.get(round_number, {_UNKNOWN_ARITHMETIC}) - {describe_arithmetic()}

    def _sum_payloads(self, parent: CommitRecord, record: CommitRecord, run: str) -> UploadSum | None:
        if not record.contributions:
            return create_empty_sum(parent.layout)
        total = create_sum(parent.layout)
        for entry in record.contributions:
            payload = read_payload(self._clients_directory / entry.bank, run, entry.digest)
            if payload is None:
                self._findings.add_gap("not recomputed, for lack of a payload", f"round {record.round}")
                return None
            try:
                total.add_payload(payload)
            except PayloadError as error:
                self._findings.add_violation(
                    f"round {record.round} merged a payload of {entry.bank} that is invalid in it: {error}"
                )
                return None
        return self._remove_masks(total, record) if isinstance(total, MaskedSum) else total

    def _remove_masks(self, total: MaskedSum, record: CommitRecord) -> MaskedSum | None:
        """Use the retained sums of the masks, which reveal no single update."""
        if not record.mask_sums or (blob := self.read_blob(record.mask_sums)) is None:
            self._findings.add_gap("not recomputed, for lack of its mask sums", f"round {record.round}")
            return None
        try:
            return total.remove_masks(msgspec.msgpack.decode(blob, type=dict[int, bytes]).values())
        except (msgspec.DecodeError, PayloadError) as error:
            self._findings.add_violation(
                f"round {record.round} has the masks of other payloads than those that it names: {error}"
            )
            return None

    def _identify_model(self, blob: Buffer, expected_digest: str) -> str:
        """Return the digest of `blob`, or `expected_digest` if that names a stored copy of the same model."""
        with suppress(ContainerError):
            if (stored := self.read_blob(expected_digest)) and are_equal_models(blob, stored):
                return expected_digest
        return compute_digest(blob)

    def _has_earlier_format(self, record: CommitRecord, recomputed_state: Buffer) -> bool:
        """Return whether `record`, or the scaling in its state, has an earlier format version."""
        with suppress(ContainerError, KeyError):
            if record.format_version > 2 and (stored_state := self.read_blob(record.state)):
                stored, recomputed = (
                    decode_delta(blob).scaling or {} for blob in (stored_state, recomputed_state)
                )
                if VERSION_ONE_SPELLINGS in recomputed.keys() - stored.keys():
                    return True
                return bool(stored[ENCODING_VERSION].tolist() < recomputed[ENCODING_VERSION].tolist())
        return record.format_version == 2

    def _differs_only_in_view_format(self, record: CommitRecord, result: RoundResult) -> bool:
        """Return whether `record` describes `result` except for its view, whose format version is earlier."""
        renewed = replace(record, view=compute_digest(result.view), view_parts=result.view_parts)
        with suppress(ContainerError):
            if describes_result(renewed, result) and (stored_view := self.read_blob(record.view)):
                stored, recomputed = (
                    decode_view_blob(blob, ViewDelta) for blob in (stored_view, result.view)
                )
                return stored.format_version < recomputed.format_version
        return False

    def _compare_merge(self, state: ServerState, total: UploadSum, record: CommitRecord) -> None:
        """Advance `state` if merging `total` into it gives `record`, and otherwise report the difference."""
        stored_header = self.read_header(record)
        try:
            result = self._trainer.merge_round(state, total, len(record.contributions), stored_header)
        except (ValueError, FallowmereError) as error:
            self._findings.add_violation(f"round {record.round} cannot follow from its parent state: {error}")
            return
        model = record.model and self._identify_model(self._trainer.export_model(state, result), record.model)
        self._findings.checked["recomputed rounds"] += 1
        self._has_recomputed_sum |= bool(record.contributions)
        if describes_result(record, result) and record.model == model:
            state.apply_result(result)
            return
        if self.read_blob(record.state) is None:
            # Its header has the settings of its leader.
            self._findings.add_gap(
                "recomputed with a different result, but without its stored state",
                f"round {record.round}",
                is_essential=True,
            )
            return
        others = self.list_other_arithmetics(record.round)
        # Earlier releases fitted the scaling and converted states by other rules.
        is_setup_round = isinstance(state.stage, ConversionState | EncodingState)
        # They also marked a round before the encoding stage in its scaling.
        has_marker = stored_header and stored_header.stage is UNSET and _is_encoding_next(result)
        if others and is_setup_round and (has_marker or self._has_earlier_format(record, result.state)):
            self._findings.add_gap(_EARLIER_RELEASE_GAP, f"round {record.round}")
        elif others and record.model == model and self._differs_only_in_view_format(record, result):
            self._findings.add_gap(
                "the state was recomputed, but not the view, which has an earlier format",
                f"round {record.round}",
            )
        elif others:
            self._findings.add_gap(
                f"recomputed with a different result, but by {describe_arithmetic()}, "
                f"whereas the leader had {' or '.join(sorted(others))}",
                f"round {record.round}",
                is_essential=True,
            )
        else:
            self._findings.add_violation(
                f"round {record.round} is not the merge of the payloads that it names"
            )


def describes_result(record: CommitRecord, result: RoundResult) -> bool:
    """Return whether `record` names the state, the view, the layout and the metrics of `result`.

    The metrics decide the end of a run and its promotion.
    """
    return record == replace(
        record,
        state=compute_digest(result.state),
        is_snapshot=result.is_snapshot,
        is_applied=result.is_applied,
        view=compute_digest(result.view),
        view_parts=result.view_parts,
        layout=result.layout,
        metrics=result.metrics if record.format_version >= _MIN_METRICS_FORMAT_VERSION else record.metrics,
    )


def _is_encoding_next(result: RoundResult) -> bool:
    return any(segment.name == TOKEN_SEGMENT for segment in result.layout.segments)
