"""The additional columns of the `wide` regime, which add no information about the label."""

import msgspec
import numpy as np
import pyarrow as pa

from fallowmere.generator.transactions import SCHEMA, Array

_NUMERIC_NAMES = tuple(f"measure_{index:03d}" for index in range(400 - len(SCHEMA.numeric)))
_CATEGORICAL_NAMES = tuple(f"code_{index:02d}" for index in range(30 - len(SCHEMA.categorical)))
_COPY_COUNT = 2 * len(SCHEMA.numeric)
_CARDINALITIES = (2, 10, 50, 1_000, 100_000)

WIDE_SCHEMA = msgspec.structs.replace(
    SCHEMA, numeric=SCHEMA.numeric + _NUMERIC_NAMES, categorical=SCHEMA.categorical + _CATEGORICAL_NAMES
)


def draw_extra_columns(rng: np.random.Generator, columns: dict[str, pa.Array]) -> dict[str, pa.Array]:
    """Return two noisy copies of each numeric column of `columns`, then independent noise columns."""
    row_count, extra_columns = len(columns[SCHEMA.segment]), {}
    for index, name in enumerate(_NUMERIC_NAMES):
        values = rng.standard_normal(row_count)
        if index < _COPY_COUNT:
            original = columns[SCHEMA.numeric[index % len(SCHEMA.numeric)]]
            values += np.arcsinh(original.to_numpy(zero_copy_only=False))
        else:
            values = _transform_noise(rng, values, index)
        extra_columns[name] = pa.array(values.round(1).astype(np.float32), from_pandas=True)
    for index, name in enumerate(_CATEGORICAL_NAMES):
        cardinality = _CARDINALITIES[index % len(_CARDINALITIES)]
        extra_columns[name] = pa.array(rng.integers(cardinality, size=row_count, dtype=np.int32))
    return extra_columns


def _transform_noise(rng: np.random.Generator, values: Array, column_index: int) -> Array:
    """Return the standard normal `values` as a heavy-tailed, a sparse, a mostly null or a normal column."""
    match column_index % 4:
        case 0:
            return np.exp(1 + 1.2 * values)
        case 1:
            return np.floor(np.exp(values - 1.5))
        case 2:
            return np.where(rng.random(len(values)) < 0.8, np.nan, values)
        case _:
            return values
