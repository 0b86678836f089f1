"""Dense layers with 8-bit operands, for scores that only rank rows (journal/bank-computation.md).

Each input of a layer is mapped from its range in a sample to the integers from -127 to 127, and saturates
outside. Each output has its own scale for the weights, and the sums are exact integers.
"""

from collections.abc import Sequence

import numpy as np

from fallowmere.bilevel.problem import Matrix, Vector
from fallowmere.models.kernels.dense import PackedLayers, UnitMap, create_geometry, load_kernels, run_forward
from fallowmere.models.kernels.target import detect_int8_target

MAX_INTEGER = 127
RANGE_MARGIN = 1.5  # Rows outside the sample may be this many times as far from its mean.
MIN_RADIUS = 0.25  # For a unit that is almost constant in the sample.
_PACKING_OFFSET = 128  # `Emitter.pack` adds it, because one operand of the instruction is unsigned.


def quantize_layers(layers: Sequence[Matrix], unit_map: UnitMap, sample: Matrix) -> PackedLayers:
    """Return `layers` for sources like the nonempty `sample`, with 8-bit operands where supported."""
    kernels, target = load_kernels(is_exact=False), detect_int8_target()
    if target is None:
        return kernels.pack_layers(layers, unit_map)
    geometry = create_geometry(
        tuple(layer[:-1].shape for layer in layers), target.block_size, target.pack_size
    )
    scale, shift, limit = unit_map.coefficients[: unit_map.unit_count].T
    values = (scale[:, None] * sample[unit_map.units[: len(scale)]] + shift[:, None]).clip(
        -limit[:, None], limit[:, None]
    )
    # A unit map clips around 0, so the first layer's ranges are symmetric.
    steps = np.minimum(np.maximum(RANGE_MARGIN * np.abs(values).max(axis=1), 1), limit) / MAX_INTEGER
    centers, coefficients = np.zeros_like(steps), unit_map.coefficients.copy()
    coefficients[: len(steps)] /= steps[:, None]
    weights, biases = [], np.zeros(geometry.unit_starts[-1], np.int32)
    scales = np.zeros((len(biases), 3), np.float32)
    for index, layer in enumerate(layers):
        units = slice(geometry.unit_starts[index], geometry.unit_starts[index] + layer.shape[1])
        integers, biases[units], scales[units, 0] = _quantize_layer(
            layer, values.mean(axis=1), centers, steps
        )
        padded = np.zeros(geometry.widths[index : index + 2], np.int8)
        padded[: len(integers), : layer.shape[1]] = integers
        blocks = padded.reshape(-1, target.pack_size, padded.shape[1] // target.block_size, target.block_size)
        weights.append(blocks.transpose(2, 0, 3, 1).ravel())
        values = run_forward(kernels.pack_layers([layer]), values)[0]
        centers, steps = _measure_ranges(values)
        scales[units, 1], scales[units, 2] = 1 / steps, -centers / steps
    return PackedLayers(
        target,
        geometry,
        unit_map._replace(coefficients=coefficients),
        layers[-1].shape[1],
        np.concatenate(weights).view(np.float32),
        biases.view(np.float32),
        scales,
    )


def _measure_ranges(activations: Matrix) -> tuple[Vector, Vector]:
    """Return each unit's value at the integer 0, and its change for each integer."""
    low, means = activations.min(axis=1), activations.mean(axis=1)
    # Only the positive side of the activation function is unbounded.
    radii = np.maximum((means + RANGE_MARGIN * (activations.max(axis=1) - means) - low) / 2, MIN_RADIUS)
    return low + radii, radii / MAX_INTEGER


def _quantize_layer(
    layer: Matrix, means: Vector, centers: Vector, steps: Vector
) -> tuple[Matrix, Vector, Vector]:
    """Return the integer weights and biases, and each output's scale. They are exact at `means`."""
    weights, mean_sums = layer[:-1] * steps[:, None], layer[-1] + means @ layer[:-1]
    # The second term keeps a bias within int32.
    scales = np.maximum(np.abs(weights).max(axis=0) / MAX_INTEGER, (1 + np.abs(mean_sums)) / 2**24)
    integers = np.rint(weights / scales)
    return (
        integers,
        np.rint(mean_sums / scales - ((means - centers) / steps + _PACKING_OFFSET) @ integers),
        scales,
    )
