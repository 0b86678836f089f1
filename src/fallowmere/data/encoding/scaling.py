"""One scaling for all banks, fitted to the sum of their histograms (journal/feature-scaling.md).

A numeric column is mapped by `(asinh((x - center) / width) - mean) / deviation`, Johnson's S_U family. It is
linear for a large width and logarithmic for a small one, so one formula covers normal, log-normal and
two-sided heavy-tailed columns.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.encoding.group_ranks import (
    rank_hashes,
)
from fallowmere.data.encoding.histograms import (
    NULL_CODES,
    Vector,
    find_exact_codes,
)
from fallowmere.data.rows import (
    HASH_BUCKET_COUNT,
    ID_FIELD,
    SOURCE_HASH_SEED,
    Records,
    Rows,
    Spelling,
    get_hashes,
    hash_category,
    restore_round_amounts,
)
from fallowmere.data.schema import Schema
from fallowmere.data.vocabulary import ALIASES, Vocabulary

SCALED_LIMIT = 8.0
PROFILES = "profiles"
# The keys of a bank's own `Scaling.null_codes` and `exact_codes` among the parameters that it has fitted.
OWN_NULL_CODES, OWN_EXACT_CODES = "own_null_codes", "own_exact_codes"
ENCODING_VERSION = "encoding_version"
EXACT_CODES = "exact_codes"
VERSION_ONE_SPELLINGS = "version_one_spellings"
FITTED_HELD_OUT_ROWS = "fitted_held_out_rows"
SPLIT_BY_FEATURES = "split_by_features"
STOPPING_ROWS_BY_IDENTITY = "stopping_rows_by_identity"
POSITIVE_SHARES = "positive_shares"
ADDED_COLUMN_COUNT = "added_column_count"
FEATURE_SPLIT_VERSION, SPLIT_VERSION = 2, 3
UPGRADED_VERSION = 1

_OPTIONAL_ARRAYS = (
    PROFILES,
    "null_codes",
    "common_codes",
    EXACT_CODES,
    ENCODING_VERSION,
    VERSION_ONE_SPELLINGS,
    FITTED_HELD_OUT_ROWS,
    SPLIT_BY_FEATURES,
    STOPPING_ROWS_BY_IDENTITY,
    POSITIVE_SHARES,
    ADDED_COLUMN_COUNT,
)
_BUCKET_ARRAYS = ("segment_buckets", "source_buckets")
_REQUIRED_ARRAYS = ("center", "width", "mean", "deviation", "segment_ranks", "source_ranks")
# The intermediate results for this many values fit in the processor's cache.
_BLOCK_VALUE_COUNT = 32_768
# A bank's code for null is adopted only if it is this far from the mean, so no ordinary value becomes null.
_MIN_NULL_CODE_DEVIATIONS = 4
NULL_CODE_COUNT, UNUSED_CODE = 2, np.finfo(np.float32).min


class ColumnProfile(NamedTuple):
    """What a numeric column is like in the consortium. It does not affect the scaled values.

    Attributes:
        magnitude: See `compute_magnitude`.
        null_share: The mean over the banks.
        sentinel_share: The share of the banks that write a number for null.
        varied_share: The share of the banks at which no value fills 90% of the rows.
    """

    magnitude: float
    null_share: float
    sentinel_share: float
    varied_share: float


@dataclass(frozen=True, slots=True)
class Scaling:
    """The parameters of each numeric column, and the rank of each hash bucket of segments and sources.

    Attributes:
        null_codes: Flattened [code count, column_count]: the values that are read as null. An unused entry
            is the lowest float32. With `encoding_version`, a shared scaling has only those of all banks.
        common_codes: Like `null_codes`: those that a bank adopts on the evidence of `confirm_common_codes`.
        exact_codes: 1 for each column whose code, such as 99,999,999, was trained on unrounded, so that
            100,000,000 is an amount. In other columns both are null. None if no column has a 1.
        segment_buckets: See `rank_hashes`, as for `source_buckets`.
        encoding_version: [2] or [3], which is the `Spelling` of the categories, if each bank has its own
            `null_codes`. None in the scaling of an earlier release, and [1] after `upgrade_scaling`.
        version_one_spellings: [1] if categories have `Spelling.VERSION_ONE`.
        fitted_held_out_rows: [1] if the model descends from a baseline of format version 1, with its split.
        split_by_features: [1] if the model descends from one whose schema had no `id`, and its own has one.
        stopping_rows_by_identity: [1] if `id` and `time` select the stopping rows. Up to 8324d74 neither did.
        positive_shares: The share of each column's nonzero values that are positive, or 0.5 if it has none.
        added_column_count: Until the encoding stage ends, [the number of last columns that a parent lacks].
    """

    center: NDArray[np.float32]
    width: NDArray[np.float32]
    mean: NDArray[np.float32]
    deviation: NDArray[np.float32]
    segment_ranks: NDArray[np.int64]
    source_ranks: NDArray[np.int64]
    vocabulary: Vocabulary | None = None
    profiles: NDArray[np.float32] | None = None
    null_codes: NDArray[np.float32] | None = None
    segment_buckets: NDArray[np.int64] | None = None
    source_buckets: NDArray[np.int64] | None = None
    encoding_version: NDArray[np.float32] | None = None
    exact_codes: NDArray[np.float32] | None = None
    version_one_spellings: NDArray[np.float32] | None = None
    common_codes: NDArray[np.float32] | None = None
    fitted_held_out_rows: NDArray[np.float32] | None = None
    split_by_features: NDArray[np.float32] | None = None
    positive_shares: NDArray[np.float32] | None = None
    added_column_count: NDArray[np.float32] | None = None
    stopping_rows_by_identity: NDArray[np.float32] | None = None

    @property
    def spelling(self) -> Spelling:
        """The spelling in which the model has learned its categories and sources."""
        return Spelling(self.encoding_number) if self.version_one_spellings is None else Spelling.VERSION_ONE

    @property
    def is_upgraded(self) -> bool:
        """Whether this is a result of `upgrade_scaling`, whose vocabulary may have either spelling."""
        return self.encoding_version is not None and int(self.encoding_version[0]) == UPGRADED_VERSION

    @property
    def has_version_one_spellings(self) -> bool:
        """The `is_version_one` that `encode_batch` needs for this scaling."""
        return self.spelling == Spelling.VERSION_ONE and not self.is_upgraded

    def use_version_one_spellings(self) -> "Scaling":
        """Return this scaling for parameters that format version 1 has trained."""
        return replace(self, version_one_spellings=np.ones(1, np.float32))

    @property
    def encoding_number(self) -> int:
        """`encoding_version`, or 1 for the scaling of an earlier release."""
        return 1 if self.encoding_version is None else int(self.encoding_version[0])

    @property
    def split_version(self) -> int:
        """The version of `fallowmere.data.held_out.find_held_out_rows` under which the model is trained."""
        is_inherited = self.split_by_features is not None and self.encoding_number == SPLIT_VERSION
        return FEATURE_SPLIT_VERSION if is_inherited else self.encoding_number

    def get_category_hashes(self, records: Records) -> NDArray[np.uint32]:
        """Return the hash of each category of `records`, in the spelling that the model reads."""
        hashes = get_hashes(records, "categorical", self.spelling)
        if self.is_upgraded and self.vocabulary is not None:
            return self.vocabulary.replace_unknown_hashes(hashes, records["categorical"])
        return hashes

    def transform_records(self, records: Records, schema: Schema) -> Rows:
        """Return `records` as model input."""
        hashes = self.get_category_hashes(records)
        return Rows(
            numeric=self.scale_numbers(records["numeric"]),
            categorical=hashes if self.vocabulary is None else self.vocabulary.encode_hashes(hashes),
            segment=self.rank_segments(hashes[:, schema.segment_index]),
            source=self.rank_sources(get_hashes(records, "source", self.spelling)),
            label=records["label"].copy(),
            hashes=hashes,
            id_hashes=records[ID_FIELD].copy() if ID_FIELD in (records.dtype.names or ()) else None,
        )

    def rank_segments(self, hashes: NDArray[np.uint32]) -> NDArray[np.int64]:
        """Return `Rows.segment` for `hashes`."""
        return rank_hashes(hashes, self.segment_buckets, self.segment_ranks, self.is_upgraded)

    def rank_sources(self, hashes: NDArray[np.uint32]) -> NDArray[np.int64]:
        """Return `Rows.source` for `hashes`."""
        return rank_hashes(hashes, self.source_buckets, self.source_ranks, self.is_upgraded)

    def adopt_null_codes(
        self, has_codes: NDArray[np.bool_ | np.integer], exact_columns: Sequence[bool] | bool = False
    ) -> "Scaling":
        """Return the scaling of one bank, given its `list_bank_codes` and its cache's `exact_columns`.

        If a column has too many codes, those with the largest `has_codes` are adopted.
        """
        if self.encoding_version is None or not (has_codes.any() or self.has_null_codes):
            return self
        return replace(
            self,
            null_codes=choose_null_codes(self, has_codes.astype(np.float64)),
            exact_codes=encode_flags(find_exact_codes(has_codes > 0, exact_columns)),
        )

    def list_own_arrays(self, shared: "Scaling") -> dict[str, NDArray[Any]]:
        """Return what `restore_null_codes` needs in order to turn `shared` into this bank's scaling."""
        if self.null_codes is None or self.encoding_version is None:
            return {}
        has_codes = self.exact_codes is not None or self.has_null_codes or shared.has_null_codes
        arrays: dict[str, NDArray[Any] | None] = {
            OWN_NULL_CODES: self.null_codes if has_codes else None,
            OWN_EXACT_CODES: self.exact_codes,
            ALIASES: None if self.vocabulary is None else self.vocabulary.aliases,
        }
        return {name: array for name, array in arrays.items() if array is not None}

    def restore_null_codes(self, parameters: Mapping[str, NDArray[Any]]) -> "Scaling":
        """Return the scaling under which a bank has fitted its own `parameters`."""
        scaling = self
        if ALIASES in parameters and self.vocabulary is not None:
            scaling = replace(self, vocabulary=replace(self.vocabulary, aliases=parameters[ALIASES]))
        if OWN_NULL_CODES not in parameters:
            return scaling
        return replace(
            scaling, null_codes=parameters[OWN_NULL_CODES], exact_codes=parameters.get(OWN_EXACT_CODES)
        )

    @property
    def has_null_codes(self) -> bool:
        """Whether any number is read as null."""
        return self.null_codes is not None and bool((self.null_codes != UNUSED_CODE).any())

    def scale_numbers(self, numbers: NDArray[np.float32]) -> NDArray[np.float32]:
        """Return `Rows.numeric` for the raw `numbers`, which is [row_count, column_count]."""
        # A code may have been rounded to float32 before it was written.
        numbers = restore_round_amounts(numbers, self.exact_codes) if self.has_null_codes else numbers
        row_count, column_count = numbers.shape
        result = np.empty((row_count, 2 * column_count), np.float32)
        block_size = max(_BLOCK_VALUE_COUNT // max(column_count, 1), 1)
        for start in range(0, row_count, block_size):
            # With a column in each row, NumPy's inner loops are long enough for vector instructions.
            block = numbers[start : start + block_size].T.copy()
            is_null = np.isnan(block)
            for codes in self.list_null_codes():
                is_null |= block == codes[:, None]
            with np.errstate(over="ignore"):
                block -= self.center[:, None]
                block /= self.width[:, None]
                np.arcsinh(block, out=block)
                block -= self.mean[:, None]
                block /= self.deviation[:, None]
            block.clip(-SCALED_LIMIT, SCALED_LIMIT, out=block)
            # A product of the bits zeroes NaN without the branch that `where` would mispredict.
            block.view(np.int32)[:] *= ~is_null
            result[start : start + block_size, :column_count] = block.T
            result[start : start + block_size, column_count:] = is_null.T
        return result

    def list_null_codes(self) -> list[NDArray[np.float32]]:
        """Return vectors that each hold, for every numeric column, a value that is read as null."""
        return (
            []
            if self.null_codes is None
            else list(self.null_codes.reshape(NULL_CODE_COUNT, len(self.center)))
        )

    def get_profile(self, column_index: int) -> ColumnProfile | None:
        """Return the profile of a numeric column. A model of release 0.1.0 has none."""
        if self.profiles is None:
            return None
        return ColumnProfile(*self.profiles.reshape(-1, len(ColumnProfile._fields))[column_index].tolist())

    def get_source_rank(self, source: str) -> int:
        """Return the `Rows.source` of rows whose source has the text `source`."""
        return int(self.rank_sources(np.array([hash_category(source, SOURCE_HASH_SEED)], np.uint32))[0])

    def to_arrays(self) -> dict[str, NDArray[Any]]:
        """Return float32 vectors, which hold the ranks exactly, and the vocabulary's uint32 vectors."""
        names = (
            name
            for name in (*_REQUIRED_ARRAYS, *_OPTIONAL_ARRAYS, *_BUCKET_ARRAYS)
            if getattr(self, name) is not None
        )
        arrays = {name: getattr(self, name).astype(np.float32) for name in names}
        return arrays if self.vocabulary is None else arrays | self.vocabulary.to_arrays()

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, NDArray[Any]]) -> "Scaling":
        """Invert `to_arrays`."""
        optional: dict[str, Any] = {name: arrays[name].copy() for name in _OPTIONAL_ARRAYS if name in arrays}
        optional |= {name: arrays[name].astype(np.int64) for name in _BUCKET_ARRAYS if name in arrays}
        return cls(
            center=arrays["center"].copy(),
            width=arrays["width"].copy(),
            mean=arrays["mean"].copy(),
            deviation=arrays["deviation"].copy(),
            segment_ranks=arrays["segment_ranks"].astype(np.int64),
            source_ranks=arrays["source_ranks"].astype(np.int64),
            vocabulary=Vocabulary.from_arrays(arrays),
            **optional,
        )


def create_identity_scaling(schema: Schema) -> Scaling:
    """Return the scaling that applies before any histogram is known: plain `asinh`."""
    zeros, ones = np.zeros(len(schema.numeric), np.float32), np.ones(len(schema.numeric), np.float32)
    ranks = np.arange(HASH_BUCKET_COUNT, dtype=np.int64)
    return Scaling(zeros, ones, zeros, ones, ranks, ranks)


def encode_flags(flags: NDArray[np.bool_]) -> NDArray[np.float32] | None:
    """Return `flags` as an optional array of a `Scaling`."""
    return flags.astype(np.float32) if flags.any() else None


def choose_null_codes(scaling: Scaling, votes: Vector) -> NDArray[np.float32]:
    """Return the outliers among NULL_CODES that have the most `votes`, which is [code, column]."""
    scaled = replace(scaling, null_codes=None).scale_numbers(
        np.broadcast_to(NULL_CODES[:, None], votes.shape)
    )[:, : votes.shape[1]]
    votes = votes * (np.abs(scaled) > _MIN_NULL_CODE_DEVIATIONS)
    best = np.argsort(-votes, axis=0, kind="stable")[:NULL_CODE_COUNT]
    has_votes = np.take_along_axis(votes, best, axis=0) > 0.5
    return np.where(has_votes, NULL_CODES[best], UNUSED_CODE).ravel()
