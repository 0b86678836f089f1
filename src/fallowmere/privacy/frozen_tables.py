"""Keeps the category tables of a run without a vocabulary out of every upload.

Such a run began with format version 1. Its table rows follow from the public hashes of the values, so a row's
gradient would tell an aggregator whether that card or merchant had a fraud (journal/label-privacy.md).
"""

import numpy as np

from fallowmere.bilevel.algorithm import Segments
from fallowmere.bilevel.problem import EFFECTS, EMBEDDING
from fallowmere.bilevel.segments import RowValues


def remove_table_updates(upload: Segments) -> Segments:
    """Return `upload` with empty tables. A segment's name ends with that of its block."""
    return upload | {
        name: RowValues(values.indices[:0], values.values[:0])
        if isinstance(values, RowValues)
        else np.zeros_like(values)
        for name, values in upload.items()
        if name.rpartition("/")[2] in (EMBEDDING, EFFECTS)
    }
