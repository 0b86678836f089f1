"""Reads a table as the inputs of an exported ONNX graph, with the conversions that training uses."""

import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.data.encoding.scaling import ENCODING_VERSION, EXACT_CODES, VERSION_ONE_SPELLINGS
from fallowmere.data.formats.columns import convert_numbers, encode_categories, hash_spellings
from fallowmere.data.formats.tables import Batch, read_batches
from fallowmere.data.rows import Spelling, restore_round_amounts
from fallowmere.data.schema import Schema
from fallowmere.data.vocabulary import HASHES, PREFERS_CURRENT_SPELLING, Vocabulary
from fallowmere.serving.memory_tables import read_memory_batches


def read_onnx_inputs(table: Any, metadata: Mapping[str, str]) -> Iterator[dict[str, NDArray[Any]]]:
    """Yield the inputs for consecutive nonempty batches of a table, given the model's custom `metadata`.

    `table` is a path, an Arrow table, a DataFrame or a dict of columns.
    """
    schema = msgspec.json.decode(metadata["schema"], type=Schema)
    is_version_one = metadata.get("format_version") == "1" or VERSION_ONE_SPELLINGS in metadata
    spelling = Spelling.VERSION_ONE if is_version_one else Spelling(int(metadata.get(ENCODING_VERSION, "1")))
    vocabulary = Vocabulary(
        np.array(msgspec.json.decode(metadata.get(HASHES, "[]")), np.uint32),
        prefers_current_spelling=PREFERS_CURRENT_SPELLING in metadata,
    )
    exact_codes = msgspec.json.decode(metadata.get(EXACT_CODES, "null"))
    if isinstance(table, str | os.PathLike):
        batches = read_batches(Path(table), schema.feature_columns, schema=schema)
    else:
        batches = read_memory_batches(table, schema)
    for batch in batches:
        numeric = np.empty((len(batch.columns), len(schema.numeric)), np.float32)
        categorical = np.empty((len(batch.columns), len(schema.categorical)), object)
        for index, name in enumerate(schema.numeric):
            numeric[:, index] = convert_numbers(batch, name)
        for index, name in enumerate(schema.categorical):
            texts, text_indices = encode_categories(batch, name, spelling)
            categorical[:, index] = np.array(texts, object)[text_indices]
            if len(vocabulary.values):
                _replace_unknown_texts(categorical[:, index], batch, name, index, vocabulary, spelling)
        yield {"numeric": restore_round_amounts(numeric, exact_codes), "categorical": categorical}


def _replace_unknown_texts(
    texts: NDArray[Any], batch: Batch, name: str, seed: int, vocabulary: Vocabulary, spelling: Spelling
) -> None:
    """Give `texts`, those of the column `name`, the spellings that `Scaling.get_category_hashes` selects."""
    hashes, indices = hash_spellings(batch, name, seed)
    is_unified = (vocabulary.replace_unknown_hashes(hashes[spelling], hashes[-1]) == hashes[-1])[indices]
    unified_texts, indices = encode_categories(batch, name)
    texts[is_unified] = np.array(unified_texts, object)[indices[is_unified]]
