"""Round 1, which fixes how all banks encode their rows: the scaling and the vocabulary.

Every `scaling` here is the result of `Scaling.to_arrays`. Until round 1 is merged it has a marker, and lacks
the numeric part unless a warm start supplied that.
"""

import numpy as np

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.problem import Arrays
from fallowmere.bilevel.segments import RowValues
from fallowmere.codec.layout import Segment
from fallowmere.data.bank import compute_index_histograms
from fallowmere.data.index import BankIndex
from fallowmere.data.rows import Spelling, get_hashes
from fallowmere.data.scaling import (
    ENCODING_VERSION,
    Scaling,
    create_identity_scaling,
    fit_scaling,
    upgrade_scaling,
)
from fallowmere.data.schema import Schema
from fallowmere.data.vocabulary import HASHES, Vocabulary, Words, has_encrypted_vocabulary
from fallowmere.hashing import compute_digest
from fallowmere.privacy.base_tables import find_exported_hashes
from fallowmere.privacy.census import (
    CENSUS_ROW_COUNT,
    FINGERPRINT_SEGMENT,
    create_census,
    create_empty_census,
    declare_census,
    extend_vocabulary,
)
from fallowmere.privacy.keys import CategoryKey
from fallowmere.training.histograms import create_histogram_segments, join_histograms, split_histograms
from fallowmere.training.upload_layouts import create_segment

# The marker. It holds 1 if the banks also upload histograms, and then the census's token capacity.
# A third value means that the banks may lack a category key.
_FIRST_ROUND = "first_round"
# Beside the marker, the key fingerprints of a census that is repeated because none had the most banks.
_TIED_FINGERPRINTS = "tied_fingerprints"


def start_first_round(scaling: Arrays, job: str, token_capacity: int, requires_key: bool = True) -> Arrays:
    """Return the scaling of round 0, given that of a warm start or an empty one.

    A plain vocabulary is discarded, and the salt changes, because the coordinator has seen its values.
    Without `requires_key`, the vocabulary stays empty unless every contributor has a category key.
    """
    values = [ENCODING_VERSION not in scaling, token_capacity, *([] if requires_key else [1])]
    marker = {_FIRST_ROUND: np.array(values, np.float32)}
    if has_encrypted_vocabulary(scaling):
        return scaling | marker
    salt = compute_digest(job.encode(), *(scaling[name].tobytes() for name in sorted(scaling)))
    vocabulary = Vocabulary(np.zeros(0, np.uint32), bytes.fromhex(salt))
    numeric = {name: array for name, array in scaling.items() if name != HASHES}
    return numeric | vocabulary.to_arrays() | marker


def is_first_round(scaling: Arrays) -> bool:
    """Return whether round 1 is next or is repeated. In format version 1, `scaling` is empty."""
    return _FIRST_ROUND in scaling or not scaling


def is_key_optional(scaling: Arrays) -> bool:
    """Return whether round 1 is that of a run which began with format version 1, and so without a key."""
    return len(scaling[_FIRST_ROUND]) > 2


def list_tied_fingerprints(scaling: Arrays) -> list[int]:
    """Return the fingerprints of the keys in the previous census if that was a tie, and otherwise none."""
    return [int(fingerprint) for fingerprint in scaling.get(_TIED_FINGERPRINTS, ())]


def create_first_round_segments(schema: Schema, scaling: Arrays) -> tuple[Segment, ...]:
    """Return the segments that `compute_first_upload` fills."""
    census = (
        create_segment(name, entry, entry.bits, entry.norm_limit)
        for name, entry in declare_census(_get_token_capacity(scaling)).items()
    )
    return *(create_histogram_segments(schema) if _needs_histograms(scaling) else ()), *census


def compute_first_upload(index: BankIndex, scaling: Arrays, key: CategoryKey | None) -> Segments:
    """Return the census of one bank and, unless a warm start makes them needless, its histograms."""
    category_hashes = _read_census_hashes(index, scaling, key)
    upload: Segments = dict(create_empty_census())
    if key is not None or not is_key_optional(scaling):
        upload |= create_census(category_hashes, _get_vocabulary(scaling), key, _get_token_capacity(scaling))
    if _needs_histograms(scaling):
        spelling = Scaling.from_arrays(scaling).spelling if _is_warm_start(scaling) else Spelling.CURRENT
        upload |= split_histograms(compute_index_histograms(index, spelling))
    return upload


def complete_scaling(schema: Schema, scaling: Arrays) -> Arrays:
    """Return `scaling` for a model. Before round 1, the identity stands in for a missing numeric part."""
    return create_identity_scaling(schema).to_arrays() | scaling if is_first_round(scaling) else scaling


def merge_first_round(scaling: Arrays, sums: Segments, bank_count: int) -> Arrays:
    """Return the scaling of the run, given the sum of `bank_count` results of `compute_first_upload`."""
    tables = {name: rows for name, rows in sums.items() if isinstance(rows, RowValues)}
    if is_key_optional(scaling) and round(float(tables[FINGERPRINT_SEGMENT].values.sum())) < bank_count:
        tables = create_empty_census()
    vocabulary = extend_vocabulary(_get_vocabulary(scaling), tables, bank_count)
    if vocabulary.key_fingerprint is None and len(fingerprints := tables[FINGERPRINT_SEGMENT].indices):
        return scaling | {_TIED_FINGERPRINTS: fingerprints.astype(np.uint32)}
    numeric = scaling
    if not _is_warm_start(scaling):
        numeric = fit_scaling(join_histograms(sums)).to_arrays()
    elif _needs_histograms(scaling):
        numeric = upgrade_scaling(Scaling.from_arrays(scaling), join_histograms(sums)).to_arrays()
    markers = _FIRST_ROUND, _TIED_FINGERPRINTS
    return {name: array for name, array in numeric.items() if name not in markers} | vocabulary.to_arrays()


def _read_census_hashes(index: BankIndex, scaling: Arrays, key: CategoryKey | None) -> Words:
    """Return a sample of unified hashes, except for the spellings that a warm start's export has trained."""
    records = index.train.read_records(CENSUS_ROW_COUNT)
    unified_hashes = get_hashes(records, "categorical", Spelling.CURRENT)
    if not _is_warm_start(scaling):
        return unified_hashes
    exported = Scaling.from_arrays(scaling)
    hashes = get_hashes(records, "categorical", exported.spelling)
    if not (exported.is_upgraded or _needs_histograms(scaling)):
        return hashes
    is_kept = find_exported_hashes(hashes, exported, key)
    is_kept[:, index.schema.segment_index] = True  # A segment outside the vocabulary also has a trained head.
    return np.where(is_kept, hashes, unified_hashes)


def _is_warm_start(scaling: Arrays) -> bool:
    return "center" in scaling


def _needs_histograms(scaling: Arrays) -> bool:
    return bool(scaling[_FIRST_ROUND][0])


def _get_token_capacity(scaling: Arrays) -> int:
    return int(scaling[_FIRST_ROUND][1])


def _get_vocabulary(scaling: Arrays) -> Vocabulary:
    vocabulary = Vocabulary.from_arrays(scaling)
    assert vocabulary is not None
    return vocabulary
