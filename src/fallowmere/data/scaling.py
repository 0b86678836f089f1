"""One scaling for all banks, fitted to the sum of their histograms (journal/feature-scaling.md).

A numeric column is mapped by `(asinh((x - center) / width) - mean) / deviation`, Johnson's S_U family. It is
linear for a large width and logarithmic for a small one, so one formula covers normal, log-normal and
two-sided heavy-tailed columns.
"""

from collections.abc import Mapping, Sequence
from dataclasses import dataclass, replace
from statistics import NormalDist
from typing import Any, NamedTuple

import numpy as np
from numpy.typing import NDArray

from fallowmere.data.group_ranks import (
    GROUP_SLOT_COUNT,
    SOURCE_SLOT_COUNT,
    list_buckets,
    rank_hashes,
    reserve_spare_slot,
    separate_collisions,
)
from fallowmere.data.histograms import (
    BIN_COUNT,
    BIN_WIDTH,
    BINS_PER_SIGN,
    MIN_BIN_DEVIATION,
    MIN_EXPONENT,
    MOMENT_COUNT,
    NARROW_DEVIATION,
    NARROW_PERIODS,
    NARROW_WIDTH,
    NULL_CODES,
    SPARSE_MODE_SHARE,
    SUMMARY_WIDTH,
    VOTE_SHARES,
    VOTE_WEIGHT,
    Vector,
    count_values,
    find_exact_codes,
    find_null_codes,
    split_counts,
)
from fallowmere.data.rows import (
    HASH_BUCKET_COUNT,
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
POSITIVE_SHARES = "positive_shares"
ADDED_COLUMN_COUNT = "added_column_count"
FEATURE_SPLIT_VERSION, SPLIT_VERSION = 2, 3
_UPGRADED_VERSION = 1

_OPTIONAL_ARRAYS = (
    PROFILES,
    "null_codes",
    "common_codes",
    EXACT_CODES,
    ENCODING_VERSION,
    VERSION_ONE_SPELLINGS,
    FITTED_HELD_OUT_ROWS,
    SPLIT_BY_FEATURES,
    POSITIVE_SHARES,
    ADDED_COLUMN_COUNT,
)
_BUCKET_ARRAYS = ("segment_buckets", "source_buckets")
_REQUIRED_ARRAYS = ("center", "width", "mean", "deviation", "segment_ranks", "source_ranks")
# The intermediate results for this many values fit in the processor's cache.
_BLOCK_VALUE_COUNT = 32_768
# If the majority of the banks agrees on less than this share of a column, all banks' values count.
_MIN_AGREED_SHARE = 0.3
# The mode of a sparse column becomes 0, and the 99% quantile of the other values at most this.
_MAX_SPARSE_VALUE = 6.0
# A bank's code for null is adopted only if it is this far from the mean, so no ordinary value becomes null.
_MIN_NULL_CODE_DEVIATIONS = 4
# A code from 0 to this value is also a plausible amount, so it is common only if most banks write it.
_MAX_PLAUSIBLE_CODE = 10**7
# A common code is isolated if it is this many times as large as every other value of its sign.
_MIN_CODE_RATIO = 4
_NULL_CODE_COUNT, UNUSED_CODE = 2, np.finfo(np.float32).min
# Below this length of the mean point on a circle, the values wrap around it.
_MIN_RESULTANT = 0.3
_NORMAL_QUANTILE = np.vectorize(NormalDist().inv_cdf, otypes=[np.float64])
_BIN_NODES = _NORMAL_QUANTILE((np.arange(8) + 0.5) / 8)
_WIDTH_FACTORS = 2.0 ** np.arange(4, -15, -1)
# A more curved transform is chosen only if it raises the correlation with a normal variable by this much.
_CORRELATION_TOLERANCE = 0.003
# Outliers, or one bank's false histogram, count as at most this many typical distances from the median.
_WINSOR_SPREADS = 6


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

    @property
    def spelling(self) -> Spelling:
        """The spelling in which the model has learned its categories and sources."""
        return Spelling(self.encoding_number) if self.version_one_spellings is None else Spelling.VERSION_ONE

    @property
    def is_upgraded(self) -> bool:
        """Whether this is a result of `upgrade_scaling`, whose vocabulary may have either spelling."""
        return self.encoding_version is not None and int(self.encoding_version[0]) == _UPGRADED_VERSION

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
            null_codes=_choose_null_codes(self, has_codes.astype(np.float64)),
            exact_codes=_encode_flags(find_exact_codes(has_codes > 0, exact_columns)),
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
            else list(self.null_codes.reshape(_NULL_CODE_COUNT, len(self.center)))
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


def fit_scaling(histograms: NDArray[np.floating]) -> Scaling:
    """Fit the scaling to the sum of any number of results of `count_records`."""
    bins, summaries, narrow_bins, segment_shares, source_shares, fine_segments, fine_sources, _ = (
        split_counts(histograms.astype(np.float64))
    )
    column_bins = bins.reshape(-1, BIN_COUNT, BIN_WIDTH), narrow_bins.reshape(-1, BIN_COUNT, NARROW_WIDTH)
    columns = [
        _expand_bins(_limit_minorities(wide.T), narrow) for wide, narrow in zip(*column_bins, strict=True)
    ]
    parameters = [_fit_column(*column) for column in columns]
    center, width, mean, deviation = np.array(parameters, np.float32).reshape(-1, 4).T.copy()
    bank_counts, shares, _ = _split_summaries(summaries)
    profiles = np.column_stack(
        [[compute_magnitude(*column) for column in columns], shares / bank_counts.clip(1)]
    )
    ranks = _rank_buckets(segment_shares), _rank_buckets(source_shares)
    scaling = Scaling(center, width, mean, deviation, *ranks, profiles=profiles.astype(np.float32).ravel())
    return replace(
        _fit_null_codes(scaling, histograms),
        segment_buckets=reserve_spare_slot(list_buckets(fine_segments)),
        source_buckets=list_buckets(fine_sources),
        encoding_version=np.array([SPLIT_VERSION], np.float32),
        positive_shares=np.array([_compute_positive_share(*column) for column in columns], np.float32),
    )


def upgrade_scaling(scaling: Scaling, histograms: NDArray[np.floating]) -> Scaling:
    """Return the scaling of a warm start from `scaling`, which has no `encoding_version`.

    The null codes are fitted again, and segments or sources that share parameters get their own. The export's
    transforms, other ranks and held-out split remain.
    """
    *_, fine_segments, fine_sources, _ = split_counts(histograms.astype(np.float64))
    return replace(
        _fit_null_codes(scaling, histograms),
        segment_buckets=separate_collisions(fine_segments, scaling.segment_ranks, GROUP_SLOT_COUNT),
        source_buckets=separate_collisions(fine_sources, scaling.source_ranks, SOURCE_SLOT_COUNT),
        encoding_version=np.array([_UPGRADED_VERSION], np.float32),
    )


def _split_summaries(summaries: Vector) -> list[Vector]:
    """Return each column's bank count, profile shares and votes for NULL_CODES."""
    return np.hsplit(summaries.reshape(-1, SUMMARY_WIDTH), [1, -len(NULL_CODES)])


def _fit_null_codes(scaling: Scaling, histograms: NDArray[np.floating]) -> Scaling:
    _, summaries, *_, exact_votes = split_counts(histograms.astype(np.float64))
    bank_counts, _, code_votes = _split_summaries(summaries)
    is_plausible = (NULL_CODES >= 0) & (NULL_CODES <= _MAX_PLAUSIBLE_CODE)
    common_votes = code_votes * (code_votes > is_plausible * bank_counts / 2 + 0.25)
    return replace(
        scaling,
        # A code that some bank does not write may be a real value there.
        null_codes=_choose_null_codes(scaling, (code_votes * (code_votes > bank_counts - 0.5)).T),
        common_codes=_choose_null_codes(scaling, common_votes.T) if common_votes.any() else None,
        exact_codes=_encode_flags(exact_votes > bank_counts.ravel().clip(1) - 0.5),
    )


def list_bank_codes(numbers: NDArray[np.float32]) -> NDArray[np.bool_]:
    """Return whether each of NULL_CODES stands for null in each column of one bank's `numbers`."""
    has_codes = [find_null_codes(column, count_values(column)) for column in numbers.T]
    return np.array(has_codes, np.bool_).reshape(-1, len(NULL_CODES)).T


def confirm_common_codes(numbers: NDArray[np.float32], common_codes: Sequence[float]) -> NDArray[np.int64]:
    """Like `list_bank_codes`, but for `Scaling.common_codes`, which may be rare and occur beside nulls.

    A code must be isolated from the bank's other values. Unless it is negative, it must also occur.
    The result is 2 for a code that occurs, and 1 for one that does not.
    """
    has_codes = np.zeros((len(NULL_CODES), numbers.shape[1]), np.int64)
    codes = np.array(common_codes, np.float32).reshape(_NULL_CODE_COUNT, -1)
    for code_index, index in np.argwhere(codes != UNUSED_CODE):
        code, column = codes[code_index, index], numbers[:, index]
        if code < 0 or code in column:
            # Both codes are repeated, because the outer one would hide the inner one.
            repeated = [item for item in codes[:, index] if item == code or item in column]
            values, _, is_sentinel = count_values(np.append(column, np.repeat(repeated, len(column))))
            nearest = (np.sign(code) * np.setdiff1d(values, repeated)).max(initial=0)
            is_isolated = code in values[is_sentinel] or abs(code) > _MIN_CODE_RATIO * nearest
            has_codes[code == NULL_CODES, index] = is_isolated * (1 + (code in column))
    return has_codes


def create_identity_scaling(schema: Schema) -> Scaling:
    """Return the scaling that applies before any histogram is known: plain `asinh`."""
    zeros, ones = np.zeros(len(schema.numeric), np.float32), np.ones(len(schema.numeric), np.float32)
    ranks = np.arange(HASH_BUCKET_COUNT, dtype=np.int64)
    return Scaling(zeros, ones, zeros, ones, ranks, ranks)


def compute_magnitude(values: Vector, weights: Vector) -> float:
    """Return the weighted geometric mean of the absolute values other than zero, or 0 if there are none."""
    if not (is_nonzero := values != 0).any():
        return 0.0
    return float(np.exp(np.average(np.log(np.abs(values[is_nonzero])), weights=weights[is_nonzero])))


def _compute_positive_share(values: Vector, weights: Vector) -> float:
    is_nonzero = values != 0
    return float(np.average(values[is_nonzero] > 0, weights=weights[is_nonzero])) if is_nonzero.any() else 0.5


def _encode_flags(flags: NDArray[np.bool_]) -> NDArray[np.float32] | None:
    return flags.astype(np.float32) if flags.any() else None


def _choose_null_codes(scaling: Scaling, votes: Vector) -> NDArray[np.float32]:
    """Return the outliers among NULL_CODES that have the most `votes`, which is [code, column]."""
    scaled = replace(scaling, null_codes=None).scale_numbers(
        np.broadcast_to(NULL_CODES[:, None], votes.shape)
    )[:, : votes.shape[1]]
    votes = votes * (np.abs(scaled) > _MIN_NULL_CODE_DEVIATIONS)
    best = np.argsort(-votes, axis=0, kind="stable")[:_NULL_CODE_COUNT]
    has_votes = np.take_along_axis(votes, best, axis=0) > 0.5
    return np.where(has_votes, NULL_CODES[best], UNUSED_CODE).ravel()


def _limit_minorities(bins: Vector) -> Vector:
    """Return the moments, with each bin's share limited to the first of VOTE_SHARES that few banks exceed."""
    moments, votes = np.split(bins, [MOMENT_COUNT])
    bank_count = moments[0].sum()
    # The margin keeps rounding from breaking a tie.
    level = (votes / VOTE_WEIGHT > bank_count / 2 - 0.25).sum(axis=0)
    mass = np.minimum(moments[0], np.append(VOTE_SHARES, 1)[level] * bank_count)
    if mass.sum() < _MIN_AGREED_SHARE * bank_count:
        return moments
    limited: Vector = moments * mass / moments[0].clip(1e-300)
    return limited


def _expand_bins(moments: Vector, narrow_bins: Vector) -> tuple[Vector, Vector]:
    """Return sorted values and their weights that approximate the distribution with these `moments`."""
    bins = np.flatnonzero(moments[0] > 0)
    mass, first, second = moments[:, bins]
    variance = second / mass - (first / mass) ** 2
    deviation = np.sqrt(np.where(variance > MIN_BIN_DEVIATION**2, variance, 0))
    mean = first / mass
    for index in np.flatnonzero((narrow_bins[bins, 0] > mass / 2) & (variance < NARROW_DEVIATION**2)):
        mean[index], deviation[index] = _resolve_narrow_bin(
            mean[index], deviation[index], narrow_bins[bins[index]]
        )
    offset = (mean[:, None] + deviation[:, None] * _BIN_NODES / _BIN_NODES.std()).clip(0, 1)
    sign = np.array([1, -1, 0])[bins // BINS_PER_SIGN]
    values = sign[:, None] * 4.0 ** (offset + (bins % BINS_PER_SIGN + MIN_EXPONENT)[:, None])
    unique_values, inverse = np.unique(values.ravel(), return_inverse=True)
    weights = np.bincount(inverse, np.repeat(mass, len(_BIN_NODES)))
    return unique_values, weights / weights.sum()


def _resolve_narrow_bin(mean: float, deviation: float, sums: Vector) -> tuple[float, float]:
    """Refine the `mean` and the `deviation` of a bin's offsets, on each circle that they do not fill."""
    cosines, sines = (2 * sums[1:] / sums[0] - 1).reshape(2, -1)
    for period, point in zip(NARROW_PERIODS, cosines + 1j * sines, strict=True):
        if abs(point) < _MIN_RESULTANT:
            break
        radius = period / (2 * np.pi)
        mean += radius * float(np.angle(point * np.exp(-1j * mean / radius)))
        deviation = radius * float(np.sqrt(-2 * np.log(min(abs(point), 1))))
        if deviation > NARROW_PERIODS[-1] / 4:
            break
    return mean, deviation


def _fit_column(values: Vector, weights: Vector) -> tuple[float, float, float, float]:
    """Return the center, width, mean and deviation that make the column most nearly standard normal."""
    if len(values) < 2:
        # The scale of any other value is unknown, so seven orders of magnitude stay distinct.
        center = float(values.sum())
        return center, abs(center) * MIN_BIN_DEVIATION or 1.0, 0.0, 1.0 + len(values)
    if weights.max() >= SPARSE_MODE_SHARE:
        return _fit_sparse_column(values, weights)
    median, low, high = np.quantile(values, [0.5, 0.001, 0.999], weights=weights, method="inverted_cdf")
    differs = values != median
    spread = np.quantile(
        np.abs(values - median)[differs], 0.7, weights=weights[differs], method="inverted_cdf"
    )
    # A distant center would leave no float32 precision for the values themselves.
    near_centers = np.clip(
        [median, 0, low, high], median - _WINSOR_SPREADS * spread, median + _WINSOR_SPREADS * spread
    )
    # One candidate per row, from the least to the most curved.
    widths, centers = (
        grid.reshape(-1, 1) for grid in np.meshgrid(spread * _WIDTH_FACTORS, near_centers, indexing="ij")
    )
    below, middle, above = (np.arcsinh((median + step - centers) / widths) for step in (-spread, 0, spread))
    limit = _WINSOR_SPREADS * np.maximum(above - middle, middle - below)
    transformed = np.arcsinh((values - centers) / widths).clip(middle - limit, middle + limit)
    means = transformed @ weights
    centered = transformed - means[:, None]
    deviations = np.sqrt(centered**2 @ weights)
    correlations = centered @ (weights * _compute_normal_scores(weights)) / deviations
    best = np.argmax(correlations >= correlations.max() - _CORRELATION_TOLERANCE)
    return centers[best, 0], widths[best, 0], means[best], deviations[best]


def _fit_sparse_column(values: Vector, weights: Vector) -> tuple[float, float, float, float]:
    """Map the mode to 0, and the other values to the logarithm of their distance from it."""
    mode = values[weights.argmax()]
    distances, other_weights = np.abs(values - mode)[values != mode], weights[values != mode]
    median, high = np.quantile(distances, [0.5, 0.99], weights=other_weights, method="inverted_cdf")
    width = median / 4
    transformed = np.arcsinh((values - mode) / width)
    deviation = np.sqrt((transformed - transformed @ weights) ** 2 @ weights)
    return mode, width, 0.0, max(deviation, np.arcsinh(high / width) / _MAX_SPARSE_VALUE)


def _compute_normal_scores(weights: Vector) -> Vector:
    """Return the standardized normal quantile of each of a sorted list of weighted values."""
    scores: Vector = _NORMAL_QUANTILE((np.cumsum(weights) - weights / 2).clip(1e-9, 1 - 1e-9))
    scores -= scores @ weights
    scores /= np.sqrt(scores**2 @ weights)
    return scores


def _rank_buckets(shares: Vector) -> NDArray[np.int64]:
    """Return each bucket's rank by descending share; empty buckets follow in index order."""
    return np.argsort(np.argsort(-shares, kind="stable")).astype(np.int64)
