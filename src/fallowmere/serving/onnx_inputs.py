"""Reads a table as the inputs of an exported ONNX graph, with the conversions that training uses."""

import os
from collections.abc import Iterator, Mapping
from pathlib import Path
from typing import Any

import msgspec
import numpy as np
from numpy.typing import NDArray

from fallowmere.data.columns import convert_numbers, encode_categories
from fallowmere.data.rows import restore_round_amounts
from fallowmere.data.scaling import ENCODING_VERSION, EXACT_CODES
from fallowmere.data.schema import Schema
from fallowmere.data.tables import read_batches


def read_onnx_inputs(
    table_path: str | os.PathLike[str], metadata: Mapping[str, str]
) -> Iterator[dict[str, NDArray[Any]]]:
    """Yield the inputs for consecutive nonempty batches of a table, given the model's custom `metadata`."""
    schema = msgspec.json.decode(metadata["schema"], type=Schema)
    is_unified = metadata.get(ENCODING_VERSION, "1") != "1"
    exact_codes = msgspec.json.decode(metadata.get(EXACT_CODES, "null"))
    for batch in read_batches(Path(table_path), schema.feature_columns, schema=schema):
        numeric = np.empty((len(batch.columns), len(schema.numeric)), np.float32)
        categorical = np.empty((len(batch.columns), len(schema.categorical)), object)
        for index, name in enumerate(schema.numeric):
            numeric[:, index] = convert_numbers(batch, name)
        for index, name in enumerate(schema.categorical):
            texts, text_indices = encode_categories(batch, name, is_unified)
            categorical[:, index] = np.array(texts, object)[text_indices]
        yield {"numeric": restore_round_amounts(numeric, exact_codes), "categorical": categorical}
