"""Both sets of kernels against a decoder that follows docs/codec.md."""

import functools
import os
import subprocess
import sys

import msgspec
import numpy as np
import pytest

from fallowmere.codec import compiled_kernels, kernels
from fallowmere.codec.downloads import compress_array, compress_table, decompress_array, decompress_table
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import BLOCK_SIZE, Segment, UploadLayout, choose_bits
from fallowmere.codec.payload import encode_payload

HADAMARD = functools.reduce(np.kron, [np.array([[1, 1], [1, -1]])] * 10) / 32


def unpack_signs(words):
    return 1 - 2 * np.unpackbits(words.view(np.uint8), bitorder="little").astype(int)


def generate_signs(seed, block_count):
    words = np.uint64(seed) + np.arange(1, 16 * block_count + 1, dtype=np.uint64) * np.uint64(
        0x9E3779B97F4A7C15
    )
    words = (words ^ (words >> 30)) * np.uint64(0xBF58476D1CE4E5B9)
    words = (words ^ (words >> 27)) * np.uint64(0x94D049BB133111EB)
    return unpack_signs(words ^ (words >> 31)).reshape(block_count, BLOCK_SIZE)


@pytest.mark.usefixtures("each_kernel_module")
@pytest.mark.parametrize("bits", range(1, 9))
def test_kernels_follow_the_specification(bits):
    stored = compress_array(np.random.default_rng(bits).standard_normal(2500, np.float32), bits, seed=41)
    planes = unpack_signs(np.frombuffer(stored.data, np.uint8)).reshape(3, bits, BLOCK_SIZE)
    blocks = np.einsum("bpi,p->bi", planes, 2.0 ** np.arange(bits))
    blocks *= (np.frombuffer(stored.norms, np.float32) / np.linalg.norm(blocks, axis=1))[:, None]
    for seed in (42, 41):
        blocks = blocks @ HADAMARD * generate_signs(seed, 3)
    np.testing.assert_allclose(decompress_array(stored), blocks.ravel()[:2500], atol=1e-5)


@pytest.mark.parametrize("bits", range(1, 9))
def test_both_kernel_modules_give_the_same_bits(monkeypatch, bits):
    size = 100 * BLOCK_SIZE - 3
    layout = UploadLayout(
        (Segment("a", size, bits, 99.0), Segment("b", size, bits, 9e3, is_calibrating=True)), 5
    )
    values, results = np.random.default_rng(bits).laplace(size=size).astype(np.float32), []
    values[:BLOCK_SIZE] = 0
    for module in (kernels, compiled_kernels):
        monkeypatch.setitem(sys.modules, compiled_kernels.__name__, module)
        payload, total = encode_payload(layout, {"a": values, "b": values}, 6), IntegerSum(layout)
        total.add_payload(payload)
        download = compress_array(values, bits, 7)
        results.append([payload, total.to_bytes(), total.decode(), download, module.compute_norm(values)])
    np.testing.assert_equal(*results)


def test_small_arrays_get_more_bits():
    sizes = {"a": 50_000, "b": 5000, "c": 1, "d": 0}
    assert list(choose_bits(sizes, 3, 6).values()) == [3, 6, 32, 32]
    assert set(choose_bits(sizes, 32, 6).values()) == {32}


def test_blocks_of_zeros_are_not_sent():
    values = np.repeat(np.float32([0, 1, 0, 2]), BLOCK_SIZE)
    stored = compress_array(values, 8, seed=0)
    assert len(stored.data) == 2 * BLOCK_SIZE
    np.testing.assert_allclose(decompress_array(stored), values, rtol=0.1)


def test_codes_of_another_length_are_refused():
    stored = compress_array(np.ones(2000, np.float32), 2, seed=0)
    with pytest.raises(ValueError, match="cannot reshape"):
        decompress_array(msgspec.structs.replace(stored, bits=3))


@pytest.mark.parametrize(
    ("row_count", "max_error", "max_bits"), [(0, 0, 0), (3000, 1e-3, 20), (50_000, 0.08, 5)]
)
def test_table_of_a_model_is_rounded_by_its_size(row_count, max_error, max_bits):
    rng, table = np.random.default_rng(0), np.zeros((100_000, 3), np.float32)
    table[rng.permutation(len(table))[:row_count]] = rng.standard_t(3, (row_count, 3))
    stored = compress_table(table.ravel(), 3)
    restored = decompress_table(stored).reshape(table.shape)
    assert np.linalg.norm(restored - table) <= max_error * np.linalg.norm(table)
    assert not restored[table == 0].any()
    assert len(msgspec.msgpack.encode(stored)) < 100 + 3 * row_count * max_bits / 8


@pytest.mark.parametrize("words", [[], [7], [5, 2**32 - 1, 0, 0, 9, 3]])
def test_words_are_restored_exactly(words):
    array = np.array(words, np.uint32)
    np.testing.assert_array_equal(decompress_array(compress_array(array, 32, 0)), array, strict=True)


DIGEST_SCRIPT = """
import numpy as np
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.codec.payload import encode_payload
from fallowmere.hashing import compute_digest
from fallowmere.codec import compiled_kernels

values = (np.arange(5000) ** 2 % 1009 / 1009 - 0.5).astype(np.float32)
dense = [Segment(str(bits), 5000, bits, 99.0) for bits in (1, 3, 8, 32)]
layout = UploadLayout((*dense, Segment("sparse", 5000, 2, 99.0, row_capacity=640)), 5)
payload = encode_payload(layout, {segment.name: values for segment in layout.segments}, 6)
total = IntegerSum(layout)
total.add_payload(payload)
print(compute_digest(payload, total.to_bytes(), *(array.tobytes() for array in total.decode().values()))[:16])
"""


@pytest.mark.parametrize("is_generic", [False, True], ids=["this processor", "baseline instruction set"])
def test_results_do_not_depend_on_the_instruction_set(is_generic, tmp_path):
    """If the digest changes, so must PAYLOAD_FORMAT_VERSION."""
    overrides = {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)} if is_generic else {}
    output = subprocess.check_output(
        [sys.executable, "-c", DIGEST_SCRIPT], env=os.environ | overrides, text=True
    )
    assert output.strip() == "f3a6e88b3037395a"
