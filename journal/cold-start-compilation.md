# No compilation on the default path

## Problem

Every role imported the numba kernels, and compiled them if the cache was cold. Ten banks on two cores spent over 30 s of
wall time on that (extrapolated from the table) before their first upload.

| Import with a cold cache; range of three runs | Before: CPU s | MB | After: CPU s | MB |
| --- | --- | --- | --- | --- |
| Aggregator | 5.8-6.4 | 213 | 0.6-0.9 | 64 |
| Coordinator | 6.8-8.1 | 226 | 0.8-1.0 | 73 |
| Client | 6.5-7.5 | 220 | 0.9-1.1 | 67 |

The codec's share alone took a client to 3.0-3.3 s. The rest was the model's kernels, which the second-order default dropped.

## Options

| Option | Outcome |
| --- | --- |
| Compile at installation | Rejected on paper: a wheel has no installation hook, and every process would still import numba |
| NumPy only | Not built. At the measured 9 ns a value, a dense upload of 5M values would take 45 ms to add, instead of 2 |
| NumPy below 2^18 values, numba above | Built. A dense run's 200,000-value heads fell to NumPy, and adding an upload went from 2.4 to 6 ms. A wide schema would have compiled in mid-round |
| **Equal bits in both, chosen for each process by the settings** | Dense runs are as fast as before, and the audit need not know which kernels a leader had |

Equal bits need the same order of additions: radix-2 passes in ascending distance, and 16 partial sums in a dot product.
Decoding transforms small integers, which is exact in any order, so it uses BLAS: that took the addition of a default upload
from 1.4 to 1.0 ms. The six kernels thus exist twice, and a test compares them bit for bit. Seeds, steps, clipping and the
formats exist once.
