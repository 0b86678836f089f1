"""The compiled layers against NumPy in float64, for each target that this processor can run."""

from itertools import pairwise

import numpy as np
import pytest
from llvmlite import binding

from fallowmere.models.dimensions import Dimensions
from fallowmere.models.fraud.network import Network
from fallowmere.models.kernels.dense import DenseKernels, create_unit_map, run_forward
from fallowmere.models.kernels.quantization import quantize_layers
from fallowmere.models.kernels.table_sums import sum_by_index
from fallowmere.models.kernels.target import Target, detect_target

TARGETS = {"exact": detect_target(True), "rounded": detect_target(False), "generic": Target("generic", "", 8)}
if binding.get_host_cpu_features().get("avx2"):
    TARGETS["avx2"] = Target("haswell", "", 8)
if binding.get_host_cpu_features().get("avx512bf16"):
    TARGETS["bfloat16"] = detect_target(False)._replace(uses_bfloat16=True)


@pytest.fixture(params=TARGETS)
def target(request):
    return TARGETS[request.param]


def create_layers(rng, widths):
    return [
        (rng.standard_normal((inputs + 1, outputs)) / inputs**0.5).astype(np.float32)
        for inputs, outputs in pairwise(widths)
    ]


def run_layers(target, layers, source, unit_map=None, **keywords):
    return run_forward(DenseKernels(target).pack_layers(layers, unit_map), source, **keywords)


def assert_close(actual, expected, target):
    assert actual.shape == expected.shape
    tolerance = 0.03 if target.uses_bfloat16 else 3e-4 if target.estimates_roots else 1e-5
    assert np.linalg.norm(actual - expected) <= tolerance * np.linalg.norm(expected)


@pytest.mark.parametrize("row_count", [0, 1, 31, 32, 33, 200, 257])
@pytest.mark.parametrize("widths", [(140, 128, 128, 64), (7, 9, 3), (5, 41), (200, 40, 184, 8)])
def test_both_passes_match_numpy(target, widths, row_count):
    rng, kernels = np.random.default_rng(0), DenseKernels(target)
    layers = create_layers(rng, widths)
    inputs, factors = (rng.standard_normal((count, row_count), np.float32) for count in (widths[0], 11))
    vectors = rng.standard_normal((11, widths[-1] + 2), np.float32)
    values, slopes = [inputs.astype(np.float64)], []
    for layer in layers:
        sums = layer[:-1].T @ values[-1] + layer[-1, :, None]
        roots = 1 / np.sqrt(1 + sums**2)
        values.append(sums * (1 + sums * roots) / 2)
        slopes.append((1 + sums * roots + sums * roots**3) / 2)

    outputs, trace = run_layers(target, layers, inputs, extra_count=2, has_trace=True)
    assert_close(outputs[:-2], values[-1], target)
    gradients = [np.full_like(layer, np.nan) for layer in layers]
    input_gradient = kernels.run_backward(layers, trace, (vectors, factors), gradients, slice(2, 5))
    expected = vectors[:, :-2].T @ factors
    for depth in reversed(range(len(layers))):
        expected = expected * slopes[depth]
        assert_close(gradients[depth], np.vstack([values[depth] @ expected.T, expected.sum(axis=1)]), target)
        expected = layers[depth][:-1] @ expected
    assert_close(input_gradient, expected[2:5], target)


def test_a_row_has_the_same_bits_in_any_batch_and_a_nan_stays_in_its_row(target):
    rng = np.random.default_rng(0)
    layers, inputs = create_layers(rng, (20, 24, 10)), rng.standard_normal((20, 70), np.float32)
    inputs[0, 3] = np.nan
    together = run_layers(target, layers, inputs)[0]
    apart = [run_layers(target, layers, row[:, None])[0] for row in inputs.T]
    np.testing.assert_array_equal(together, np.hstack(apart))
    assert np.flatnonzero(np.isnan(together).any(axis=0)).tolist() == [3]


def test_a_unit_map_selects_scales_and_clips(target):
    rng = np.random.default_rng(0)
    source, layers = rng.standard_normal((3, 50), np.float32), create_layers(rng, (3, 9))
    unit_map = create_unit_map([2, 0, 2], [(1, 0, np.inf), (2, 1, 0.5), (-1, 0, 1)])
    inputs = np.array([source[2], (2 * source[0] + 1).clip(-0.5, 0.5), (-source[2]).clip(-1, 1)])
    results = []
    for arguments in ((source, unit_map), (inputs,)):
        outputs, trace = run_layers(target, layers, *arguments, has_trace=True)
        gradient = np.empty_like(layers[0])
        DenseKernels(target).run_backward(layers, trace, (np.ones((3, 9)), source), [gradient], slice(0))
        results.append((outputs, gradient))
    for actual, expected in zip(*results, strict=True):
        assert_close(actual, expected, target)


def test_rounded_weights_keep_a_change_that_is_below_their_precision(target):
    weights = np.full(10_000, 1.0005, np.float32)
    assert DenseKernels(target).round_weights(weights).mean() == pytest.approx(1.0005, abs=1e-4)


def test_mismatched_shapes_are_refused_before_a_kernel_reads_them(target):
    kernels, layers = DenseKernels(target), create_layers(np.random.default_rng(0), (20, 8))
    with pytest.raises(ValueError, match="reads unit 19 of a source with 4 units"):
        run_layers(target, layers, np.ones((4, 5)))
    with pytest.raises(ValueError, match="weights for 20 inputs do not match 8 units"):
        kernels.pack_layers(2 * layers)
    with pytest.raises(ValueError, match="weights for 20 inputs do not match 1 units"):
        run_layers(target, layers, np.ones((4, 5)), create_unit_map([4], [(1, 0, 1)]))
    trace = run_layers(target, layers, np.ones((20, 5)), has_trace=True)[1]
    with pytest.raises(ValueError, match="forward pass of 5 rows"):
        kernels.run_backward(layers, trace, (np.ones((1, 8)), np.ones((1, 99))), layers, slice(0))


def test_table_sums_match_bincount_and_refuse_an_index_outside_the_table():
    rng = np.random.default_rng(0)
    values, indices = rng.standard_normal((3 * 2, 50), np.float32), rng.integers(7, size=(3, 50))
    by_unit = values.reshape(3, 2, 50).swapaxes(0, 1)
    expected = [np.bincount(indices.ravel(), unit.ravel(), 9) for unit in by_unit]
    np.testing.assert_allclose(sum_by_index(values, indices, 2, 9), expected, atol=1e-5)
    shared = np.bincount(indices.ravel(), np.tile(values[0], 3), 9)
    np.testing.assert_allclose(sum_by_index(values[:1], indices, 1, 9), [shared], atol=1e-5)
    for outside in (indices - 1, indices + 3):
        with pytest.raises(ValueError, match="outside the 9 sums"):
            sum_by_index(values, outside, 2, 9)


@pytest.mark.parametrize(("inputs", "outputs"), [(46, 32), (21, 13)])
def test_a_block_diagonal_layer_gives_the_outputs_of_its_blocks(target, inputs, outputs):
    rng, kernels = np.random.default_rng(0), DenseKernels(target)
    blocks, values = [create_layers(rng, (inputs, outputs))[0] for _ in range(2)], rng.random((2, inputs, 40))
    layer = np.zeros((2 * inputs + 1, 2 * outputs), np.float32)
    layer[:inputs, :outputs], layer[inputs:-1, outputs:] = (block[:-1] for block in blocks)
    layer[-1] = np.concatenate([block[-1] for block in blocks])
    packed = kernels.pack_layers([layer])
    assert packed.geometry.spans[0, 1] * target.pack_size <= inputs + 1
    expected = [run_layers(target, [block], part)[0] for block, part in zip(blocks, values, strict=True)]
    assert_close(run_forward(packed, np.vstack(values))[0], np.vstack(expected), target)


@pytest.mark.parametrize("has_int8", [True, False])
@pytest.mark.parametrize("widths", [(140, 184, 128, 128, 64), (7, 9, 3)])
def test_quantized_layers_approximate_the_exact_ones(monkeypatch, widths, has_int8):
    if not has_int8:
        monkeypatch.setattr("fallowmere.models.kernels.quantization.detect_int8_target", lambda: None)
    rng = np.random.default_rng(0)
    layers, source = create_layers(rng, widths), rng.standard_normal((widths[0] - 1, 1001), np.float32)
    source[1], source[2], layers[0][:, 0] = 0, 5 * source[2] + 1, 0
    unit_map = create_unit_map([*range(len(source)), 0], [(1, 0, np.inf)] * len(source) + [(2, 1, 0.5)])
    actual = run_forward(quantize_layers(layers, unit_map, source[:, :300]), source)[0]
    expected = run_layers(TARGETS["exact"], layers, source, unit_map)[0]
    assert np.linalg.norm(actual - expected) < 0.1 * np.linalg.norm(expected - expected.mean(axis=1)[:, None])


def test_training_resolves_rows_that_differ_only_in_small_embeddings(monkeypatch, target):
    monkeypatch.setattr(
        "fallowmere.models.kernels.dense.detect_target",
        lambda is_exact: TARGETS["exact"] if is_exact else target,
    )
    dimensions = Dimensions(
        embedding_rows=50, embedding_width=4, knot_count=0, hidden_widths=(16, 16), segment_rows=1
    )
    rng, network = np.random.default_rng(0), Network(0, 1, dimensions)
    encoder, embedding = (
        rng.standard_normal(network.encoder_size, np.float32),
        rng.random(200, np.float32) / 1000,
    )
    arguments = encoder, embedding, np.zeros((50, 0), np.float32), np.arange(50)[None]
    actual, expected = (
        np.diff(network.run_forward(*arguments, is_exact=flag).features) for flag in (False, True)
    )
    assert np.linalg.norm(actual - expected) < 0.1 * np.linalg.norm(expected)
