"""Counts the banks that upload zeros because their labels contradict the others'.

Training forgets such a bank like an absent one, although it takes part in every round. A bank that was an
outlier for the parent too has taught it nothing (journal/bugs/restart-forgets-absent-bank.md).
"""

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.arrays import create_scalar, get_scalar
from fallowmere.bilevel.default.restart import PRESENCE_BANK_COUNTS, has_enough_banks
from fallowmere.bilevel.problem import BANK_COUNT, OUTLIER_COUNT, Arrays
from fallowmere.codec.layout import UNCOMPRESSED_BITS, Segment, UploadLayout
from fallowmere.stages.revision import is_before_fourth_revision

OUTLIER_METRIC = "evaluation_outlier_count"
_SEGMENT = Segment("outlier_bank", 1, UNCOMPRESSED_BITS, 1.0)


def create_segments(arrays: Arrays, bank_count: float) -> tuple[Segment, ...]:
    """Return the segment of the count, if there are so few banks that each of them matters."""
    is_counted = bank_count <= PRESENCE_BANK_COUNTS[0] and not is_before_fourth_revision(arrays)
    return (_SEGMENT,) if is_counted else ()


def report_outlier(layout: UploadLayout, weight: float) -> Segments:
    """Return what a bank adds to an upload of `layout`, given the factor of `report_disagreement`."""
    is_counted = any(segment.name == _SEGMENT.name for segment in layout.segments)
    return {_SEGMENT.name: create_scalar(weight < 0.5)} if is_counted else {}


def read_figures(sums: Segments, payload_count: int, bank_count: float) -> dict[str, float]:
    """Return OUTLIER_METRIC if `sums` has the count of all `bank_count` banks. A part's would be random."""
    if _SEGMENT.name not in sums or payload_count < round(bank_count):
        return {}
    return {OUTLIER_METRIC: float(max(round(get_scalar(sums, _SEGMENT.name)), 0))}


def has_new_outliers(outlier_count: float, parent: Arrays, bank_count: float) -> bool:
    """Return whether `outlier_count` leaves fewer of `bank_count` banks than `parent` has learned from."""
    if OUTLIER_COUNT not in parent:
        return False
    parent_count = min(get_scalar(parent, BANK_COUNT), bank_count) - get_scalar(parent, OUTLIER_COUNT)
    return not has_enough_banks(bank_count - outlier_count, parent_count)
