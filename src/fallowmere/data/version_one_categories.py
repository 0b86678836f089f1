"""The text of a category as the release of format version 1 hashed it. Its models know no other spelling."""

import unicodedata

import numpy as np
import pyarrow as pa
import pyarrow.compute as pc
from numpy.typing import NDArray

from fallowmere.data.categories import is_binary_type
from fallowmere.data.columns import get_scalar_column
from fallowmere.data.rows import hash_category
from fallowmere.data.tables import Batch

_CSV_NULL_TEXTS = pa.array(["NULL", "\\N"])


def encode_version_one_categories(batch: Batch, name: str) -> tuple[list[str], NDArray[np.int32]]:
    """Return the distinct values of the column `name` as text, and each row's index among them."""
    encoded = pc.dictionary_encode(get_scalar_column(batch, name), null_encoding="encode")
    values = encoded.dictionary
    if batch.decimal_marks.separator is not None:
        values = pc.replace_substring_regex(pc.utf8_trim_whitespace(values), r"^(-?\d+)\.0$", r"\1")
        values = pc.if_else(pc.is_in(values, _CSV_NULL_TEXTS), None, values)
        # In older versions of Arrow, `utf8_normalize` does not compose.
        texts = [unicodedata.normalize("NFC", value or "") for value in values.to_pylist()]
    elif pa.types.is_floating(values.type) or pa.types.is_decimal(values.type):
        texts = [
            "" if value is None or value != value else f"{value:.0f}" if value % 1 == 0 else str(value)
            for value in values.to_pylist()
        ]
    elif is_binary_type(values.type):
        texts = [(value or b"").decode(errors="backslashreplace") for value in values.to_pylist()]
    else:
        texts = values.cast(pa.string()).fill_null("").to_pylist()
    return texts, encoded.indices.to_numpy()


def hash_version_one_spellings(
    batch: Batch, name: str, seed: int
) -> tuple[NDArray[np.uint32], NDArray[np.uint32]]:
    """Return hashes and masks like `hash_spellings`. Each value has one spelling, so the masks are 0."""
    texts, indices = encode_version_one_categories(batch, name)
    hashes = np.array([hash_category(text, seed) for text in texts], np.uint32).take(indices)
    return hashes, np.zeros_like(hashes)
