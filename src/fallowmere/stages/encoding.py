"""The stage that fixes how all banks encode their rows: the scaling and the vocabulary.

Every `scaling` here is the result of `Scaling.to_arrays`. Until this stage ends, it lacks the numeric part
unless a warm start supplied that.
"""

from dataclasses import dataclass

import numpy as np
from msgspec.structs import replace

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import create_scalar
from fallowmere.bilevel.problem import EFFECTS, Arrays, Vector
from fallowmere.bilevel.segments import RowValues
from fallowmere.codec.layout import BFLOAT_BITS, Segment
from fallowmere.data.bank import compute_index_histograms
from fallowmere.data.encoding.added_columns import fit_added_columns
from fallowmere.data.encoding.scaling import (
    ADDED_COLUMN_COUNT,
    ENCODING_VERSION,
    POSITIVE_SHARES,
    STOPPING_ROWS_BY_IDENTITY,
    Scaling,
    create_identity_scaling,
)
from fallowmere.data.encoding.scaling_fit import fit_scaling, upgrade_scaling
from fallowmere.data.rows import Spelling, get_hashes
from fallowmere.data.schema import Schema
from fallowmere.data.vocabulary import HASHES, Vocabulary, has_encrypted_vocabulary
from fallowmere.hashing import compute_digest
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.privacy.base_tables import decrypt_base, list_parent_hashes
from fallowmere.privacy.census import (
    CENSUS_ROW_COUNT,
    FINGERPRINT_SEGMENT,
    PARENT_SEGMENT,
    choose_token_capacity,
    create_census,
    create_empty_census,
    create_parent_census,
    declare_census,
    extend_vocabulary,
)
from fallowmere.privacy.migration import ALIAS_SEGMENT, apply_aliases, create_aliases, declare_aliases
from fallowmere.stages.baseline import BASELINE, has_stopping_rows_by_identity
from fallowmere.stages.histograms import create_histogram_segments, join_histograms, split_histograms
from fallowmere.stages.interface import Bank, BankTask, RunState, StageResult, StageView
from fallowmere.stages.masked_histograms import (
    MOMENTS,
    create_masked_segments,
    join_masked_histograms,
    split_masked_histograms,
)
from fallowmere.stages.revision import is_first_revision
from fallowmere.stages.states import EncodingState, ScreeningState, TrainingState
from fallowmere.stages.upload_layouts import create_segment
from fallowmere.stages.warnings import warn_once
from fallowmere.trees.binning import COUNTED_ID_COUNT

# The only masked segment of a round without histograms. Every round of a masked stage has a seal.
_PRESENCE = Segment("presence", 1, BFLOAT_BITS, 1.0)


def start_encoding(
    scaling: Arrays, job: str, budget_bytes: int, is_key_optional: bool = False
) -> tuple[EncodingState, Arrays]:
    """Return the stage's state and its initial scaling, given that of a warm start or an empty one.

    A plain vocabulary is discarded, and the salt changes, because the coordinator has seen its values.
    """
    needs_histograms = ENCODING_VERSION not in scaling or ADDED_COLUMN_COUNT in scaling
    stage = EncodingState(
        needs_histograms, choose_token_capacity(budget_bytes), is_key_optional, fits_signs=True
    )
    if not is_key_optional:
        stage = replace(stage, adopts_common_key=True)
    if has_encrypted_vocabulary(scaling):
        return stage, scaling
    salt = compute_digest(job.encode(), *(scaling[name].tobytes() for name in sorted(scaling)))
    vocabulary = Vocabulary(np.zeros(0, np.uint32), bytes.fromhex(salt))
    numeric = {name: array for name, array in scaling.items() if name != HASHES}
    return stage, numeric | vocabulary.to_arrays()


def complete_scaling(schema: Schema, scaling: Arrays) -> Arrays:
    """Return `scaling` for a model. Before this stage ends, the identity stands in for the numeric part."""
    return scaling if _has_numeric_part(scaling) else create_identity_scaling(schema).to_arrays() | scaling


@dataclass(frozen=True)
class EncodingServer:
    """Implements `ServerStage`. `key_fingerprint` is that of the category key which the run expects."""

    stage: EncodingState
    schema: Schema
    key_fingerprint: int | None = None
    is_masked: bool = False

    def create_segments(self, state: RunState) -> tuple[Segment, ...]:
        """Return the segments of the histograms and of the census."""
        parent_hashes = list_parent_hashes(_get_vocabulary(state.scaling), self.stage.token_capacity)
        declarations = declare_census(self.stage.token_capacity, len(parent_hashes))
        if _has_earlier_spellings(self.stage, state.scaling):
            declarations |= declare_aliases(self.stage.token_capacity)
        census = (
            create_segment(name, entry, entry.bits, entry.norm_limit) for name, entry in declarations.items()
        )
        if self.is_masked:
            histograms = create_masked_segments(self.schema) if self.stage.needs_histograms else (_PRESENCE,)
            return *histograms, *(replace(segment, is_public=True) for segment in census)
        return *(create_histogram_segments(self.schema) if self.stage.needs_histograms else ()), *census

    def create_view(self, state: RunState) -> StageView:
        """Return an empty view: no parameter has a meaning before the encoding is fixed."""
        return StageView()

    def merge_sum(self, state: RunState, total: UploadSum) -> StageResult:
        """Fit the scaling and extend the vocabulary. If no key is adopted, the round is repeated."""
        if not total.payload_count:
            return StageResult(self.stage, is_applied=False)
        sums, scaling, bank_count = total.decode(), state.scaling, total.payload_count
        tables = {name: rows for name, rows in sums.items() if isinstance(rows, RowValues)}
        if self.stage.is_key_optional and round(float(tables[FINGERPRINT_SEGMENT].values.sum())) < bank_count:
            tables = create_empty_census()
        vocabulary = extend_vocabulary(
            _get_vocabulary(scaling),
            tables,
            bank_count,
            self.key_fingerprint,
            self.stage.adopts_common_key is True,
            None if is_first_revision(state.arrays) else self._measure_importances(state),
        )
        split = {STOPPING_ROWS_BY_IDENTITY: create_scalar(1)} if self._starts_split_by_identity(state) else {}
        if vocabulary.key_fingerprint is None and len(fingerprints := tables[FINGERPRINT_SEGMENT].indices):
            stage = replace(self.stage, tied_fingerprints=tuple(fingerprints.tolist()))
            if MOMENTS not in sums:
                return StageResult(stage)
            # The difference of two sums of these histograms would reveal the banks that only one has.
            scaling = self._fit_scaling(scaling, sums) | split | _get_vocabulary(scaling).to_arrays()
            return StageResult(replace(stage, needs_histograms=False), scaling=scaling)
        if ALIAS_SEGMENT in tables:
            vocabulary = apply_aliases(vocabulary, tables)
        next_stage = ScreeningState() if self.stage.precedes_screening else TrainingState()
        return StageResult(
            next_stage, scaling=self._fit_scaling(scaling, sums) | split | vocabulary.to_arrays()
        )

    def _measure_importances(self, state: RunState) -> Vector:
        """Return the size of each vocabulary value's effect, which a value that replaces it starts from.

        It is infinite for the ids that a parent's trees may read.
        """
        ids = len(self.schema.categorical) + np.arange(len(_get_vocabulary(state.scaling).values))
        effects = state.arrays.get(EFFECTS, np.zeros(1, np.float32))
        return np.where(ids < COUNTED_ID_COUNT, np.float32(np.inf), np.abs(effects[ids % effects.size]))

    def _starts_split_by_identity(self, state: RunState) -> bool:
        """Return whether a cold start gets STOPPING_ROWS_BY_IDENTITY. It must follow its baseline."""
        has_identity = self.schema.id or self.schema.time
        if not has_identity or _has_numeric_part(state.scaling) or is_first_revision(state.arrays):
            return False
        return BASELINE not in state.arrays or has_stopping_rows_by_identity(state.arrays[BASELINE])

    def _fit_scaling(self, scaling: Arrays, sums: Arrays) -> Arrays:
        join_sums = join_masked_histograms if MOMENTS in sums else join_histograms
        if not _has_numeric_part(scaling):
            arrays = fit_scaling(join_sums(sums)).to_arrays()
            if self.stage.fits_signs is not True:
                del arrays[POSITIVE_SHARES]
            return arrays
        if ADDED_COLUMN_COUNT in scaling:
            return fit_added_columns(Scaling.from_arrays(scaling), fit_scaling(join_sums(sums))).to_arrays()
        if self.stage.needs_histograms:
            return upgrade_scaling(Scaling.from_arrays(scaling), join_sums(sums)).to_arrays()
        return scaling


@dataclass(frozen=True)
class EncodingBank:
    """Implements `BankStage`."""

    stage: EncodingState

    def compute_upload(self, bank: Bank, task: BankTask) -> tuple[Segments, Arrays]:
        """Return the bank's census and, unless a warm start makes them needless, its histograms."""
        index, scaling, key = bank.get_index(), task.scaling, bank.category_key
        records = index.train.read_records(CENSUS_ROW_COUNT)
        upload: Segments = {_PRESENCE.name: np.ones(1, np.float32), **create_empty_census()}
        if _has_earlier_spellings(self.stage, scaling):
            # A round 0 that an earlier release has stored has no such segment.
            capacity = sum(
                item.row_capacity or 0 for item in task.layout.segments if item.name == ALIAS_SEGMENT
            )
            category_hashes, upload[ALIAS_SEGMENT] = create_aliases(
                records, index.schema.segment_index, Scaling.from_arrays(scaling), key, capacity
            )
        else:
            category_hashes = get_hashes(records, "categorical", Spelling.CURRENT)
        if key is None and self.stage.is_key_optional:
            warn_once(
                "this bank has no category key, so the run learns no category but the segment. For "
                "that, run `fallowmere provision`, copy category.key to each bank, and start a new run."
            )
        else:
            vocabulary, capacity = _get_vocabulary(scaling), self.stage.token_capacity
            upload |= create_census(category_hashes, vocabulary, key, capacity)
            upload[PARENT_SEGMENT] = create_parent_census(
                list_parent_hashes(decrypt_base(vocabulary, key), capacity), vocabulary, key
            )
        if self.stage.needs_histograms:
            spelling = (
                Scaling.from_arrays(scaling).spelling if _has_numeric_part(scaling) else Spelling.CURRENT
            )
            split_upload = split_masked_histograms if task.layout.is_masked else split_histograms
            upload |= split_upload(compute_index_histograms(index, spelling))
        # A round 0 that an earlier release has stored has fewer histograms.
        return {segment.name: upload[segment.name] for segment in task.layout.segments}, task.private


def _has_earlier_spellings(stage: EncodingState, scaling: Arrays) -> bool:
    """Return whether the run is a warm start that descends from a model of 9d71605 or earlier."""
    is_upgrading = stage.needs_histograms and ADDED_COLUMN_COUNT not in scaling
    return _has_numeric_part(scaling) and (is_upgrading or Scaling.from_arrays(scaling).is_upgraded)


def _has_numeric_part(scaling: Arrays) -> bool:
    return "center" in scaling


def _get_vocabulary(scaling: Arrays) -> Vocabulary:
    vocabulary = Vocabulary.from_arrays(scaling)
    assert vocabulary is not None
    return vocabulary
