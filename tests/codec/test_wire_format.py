"""The compiled kernels against a NumPy decoder that follows docs/codec.md."""

import functools
import os
import subprocess
import sys

import numpy as np
import pytest

from fallowmere.codec.downloads import ArrayFormat, choose_formats, compress_arrays, decompress_arrays
from fallowmere.codec.layout import BLOCK_SIZE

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


@pytest.mark.parametrize("bits", range(1, 9))
def test_kernels_follow_the_specification(bits):
    values = np.random.default_rng(bits).standard_normal(2500, np.float32)
    formats = [ArrayFormat("x", len(values), bits, seed=41)]
    stored = compress_arrays({"x": values}, formats)
    planes = unpack_signs(stored["codes/x"]).reshape(3, bits, BLOCK_SIZE)
    blocks = np.einsum("bpi,p->bi", planes, 2.0 ** np.arange(bits))
    blocks *= (stored["norms/x"] / np.linalg.norm(blocks, axis=1))[:, None]
    for seed in (42, 41):
        blocks = blocks @ HADAMARD * generate_signs(seed, 3)
    np.testing.assert_allclose(decompress_arrays(stored, formats)["x"], blocks.ravel()[:2500], atol=1e-5)


def test_small_arrays_get_more_bits():
    arrays = {
        name: np.ones(size, np.float32) for name, size in {"a": 50_000, "b": 5000, "c": 1, "d": 0}.items()
    }
    assert [entry.bits for entry in choose_formats(arrays, 3, seed=0)] == [3, 6, 32, 32]
    assert {entry.bits for entry in choose_formats(arrays, 32, seed=0)} == {32}


def test_blocks_of_zeros_are_not_sent():
    values = np.repeat(np.float32([0, 1, 0, 2]), BLOCK_SIZE)
    formats = [ArrayFormat("x", len(values), 8, seed=0)]
    stored = compress_arrays({"x": values}, formats)
    assert stored["codes/x"].nbytes == 2 * BLOCK_SIZE
    np.testing.assert_allclose(decompress_arrays(stored, formats)["x"], values, rtol=0.1)


def test_codes_of_another_length_are_refused():
    stored = compress_arrays({"x": np.ones(2000, np.float32)}, [ArrayFormat("x", 2000, 2, 0)])
    with pytest.raises(ValueError, match="shape mismatch"):
        decompress_arrays(stored, [ArrayFormat("x", 2000, 3, 0)])


DIGEST_SCRIPT = """
import numpy as np
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.codec.payload import encode_payload
from fallowmere.hashing import compute_digest

values = (np.arange(5000) ** 2 % 1009 / 1009 - 0.5).astype(np.float32)
dense = [Segment(str(bits), 5000, bits, 99.0) for bits in (1, 3, 8, 32)]
layout = UploadLayout((*dense, Segment("sparse", 5000, 2, 99.0, row_capacity=640)), 5)
payload = encode_payload(layout, {segment.name: values for segment in layout.segments}, 6)
total = IntegerSum(layout)
total.add_payload(payload)
arrays = (*total.list_chunks(), *total.decode().values())
print(compute_digest(payload, *(array.tobytes() for array in arrays))[:16])
"""


@pytest.mark.parametrize("is_generic", [False, True], ids=["this processor", "baseline instruction set"])
def test_results_do_not_depend_on_the_instruction_set(is_generic, tmp_path):
    """If the digest changes, so must PAYLOAD_FORMAT_VERSION."""
    overrides = {"NUMBA_CPU_NAME": "generic", "NUMBA_CACHE_DIR": str(tmp_path)} if is_generic else {}
    output = subprocess.check_output(
        [sys.executable, "-c", DIGEST_SCRIPT], env=os.environ | overrides, text=True
    )
    assert output.strip() == "2b2e0ead4ca5ae30"
