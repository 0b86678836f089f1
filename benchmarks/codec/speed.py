"""Times each stage of the codec on one core at full size, against the memory traffic that it cannot avoid.

Usage: python -m benchmarks.codec.speed
"""

import statistics
import time
from collections.abc import Callable

import numpy as np

from benchmarks.learning.reporting import limit_threads, print_table
from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.codec.payload import encode_payload, parse_payload
from fallowmere.training.settings import TrainingSettings
from fallowmere.training.warmup import load_codec_kernels

SIZE = 5_400_000
REPEAT_COUNT = 21


def time_call(function: Callable[[], object]) -> str:
    """Return the median and the worst time of `function` in milliseconds."""
    function()
    times = []
    for _ in range(REPEAT_COUNT):
        start_time = time.perf_counter()
        function()
        times.append(1000 * (time.perf_counter() - start_time))
    return f"{statistics.median(times):.1f} ({max(times):.1f})"


def measure_roofline(values: np.ndarray) -> list[str]:
    """Time one pass over `values` of each kind."""
    totals = np.ones(SIZE, np.int32)
    passes = (values.max, lambda: np.add(totals, 1, out=totals), lambda: np.ones_like(values), values.copy)
    return [time_call(function) for function in passes]


def measure_upload(values: np.ndarray, bits: int) -> list[object]:
    """Time the stages of an upload of `values`, after checking that it decodes to them."""
    layout = UploadLayout((Segment("x", SIZE, bits, 4 * float(np.linalg.norm(values))),), rotation_seed=0)
    payload = encode_payload(layout, {"x": values}, 1)
    total, other = IntegerSum(layout), IntegerSum(layout)
    other.add_payload(payload)
    error = np.sum((other.decode()["x"] - values) ** 2) / np.sum(values**2)
    assert error < 0.6, f"relative squared error {error} at {bits} bits"
    serialized = other.to_bytes()
    stages = (
        lambda: encode_payload(layout, {"x": values}, 1),
        lambda: parse_payload(layout, payload),
        lambda: total.add_payload(payload),
        lambda: total.add_bytes(serialized, 1),
        total.decode,
    )
    sizes = (f"{size / 1e6:.2f}" for size in (len(payload), len(serialized)))
    return [bits, f"{error:.2g}", *sizes, *map(time_call, stages)]


def main() -> None:
    """Print the two tables. Times are the median and, in parentheses, the worst."""
    limit_threads()
    load_codec_kernels(TrainingSettings(algorithm="noop", model="full"))
    values = np.random.default_rng(0).laplace(size=SIZE).astype(np.float32)
    print_table(
        "One pass over 21.6 MB, ms", ["read", "update", "allocate", "copy"], [measure_roofline(values)]
    )
    print_table(
        "Uploads of 5.4M values, ms",
        [
            "bits",
            "error",
            "payload MB",
            "sum MB",
            "encode",
            "validate",
            "decode + add",
            "add sum",
            "decode sum",
        ],
        (measure_upload(values, bits) for bits in (1, 2, 4, 8, 32)),
    )


if __name__ == "__main__":
    main()
