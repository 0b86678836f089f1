"""Counts the banks that still take part in the last rounds of training.

The census counts a bank from its first contribution on. If that bank then goes down, the network forgets it.
"""

from collections.abc import Mapping

import numpy as np

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.problem import Arrays
from fallowmere.bilevel.segments import Dense
from fallowmere.codec.layout import UploadLayout
from fallowmere.masking.masked_sum import UploadSum
from fallowmere.protocol.selection import TENURE_ROUND_COUNT
from fallowmere.stages.interface import BankTask
from fallowmere.stages.revision import is_before_third_revision

START_SHARE = 0.6  # The count begins after this share of the planned steps.
# With fewer contributions for each bank, a present one may have had no turn. The second held up to 915eace.
_MIN_MEAN_CONTRIBUTION_COUNT, _EARLIER_MIN_MEAN_COUNT = 2 * TENURE_ROUND_COUNT, 4
_SEGMENT_NAME = "presence_count"
SEGMENTS: Mapping[str, Dense] = {_SEGMENT_NAME: Dense(1, 32, 1.0)}
_COUNTS = "presence/counts"  # An array of a state: the distinct banks, and their contributions.
_HAS_REPORTED = "has_reported_presence"  # A private array.


def report_presence(task: BankTask, upload: Segments, private: Arrays) -> tuple[Segments, Arrays]:
    """Return the algorithm's result, with a 1 in the bank's first round whose layout has SEGMENTS."""
    has_reported = _HAS_REPORTED in task.private
    if _has_segment(task.layout):
        upload, has_reported = upload | {_SEGMENT_NAME: create_scalar(not has_reported)}, True
    return upload, (private | {_HAS_REPORTED: create_scalar(1)} if has_reported else private)


def update_counts(arrays: Arrays, sums: Segments, total: UploadSum) -> Arrays:
    """Return the changes of the state `arrays`, given the decoded `sums` of `total`."""
    if not _has_segment(total.layout):
        return {}
    added = np.array([round(get_scalar(sums, _SEGMENT_NAME)), total.payload_count], np.float32)
    return {_COUNTS: arrays.get(_COUNTS, 0) + added}


def count_present_banks(arrays: Arrays, census_count: float) -> float:
    """Return how many of the `census_count` banks took part at the end, or all if that is unknown."""
    bank_count, contribution_count = arrays.get(_COUNTS, np.zeros(2)).tolist()
    min_count = _EARLIER_MIN_MEAN_COUNT if is_before_third_revision(arrays) else _MIN_MEAN_CONTRIBUTION_COUNT
    is_known = contribution_count >= max(min_count * bank_count, 1)
    return min(bank_count, census_count) if is_known else census_count


def _has_segment(layout: UploadLayout) -> bool:
    return any(segment.name == _SEGMENT_NAME for segment in layout.segments)
