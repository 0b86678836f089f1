# The cost of a bank's round

## Problem

On 66 machines a bank's computation took 0.19 s of a round of 0.91 s, and 0.335 s for each round's last bank. A bank's first
round took 0.29 s, so the twelve new members of a cohort were its slowest. Every experiment on quality was bound by the same code.

## The roofline

A round of `full` at real size trains 10,000 rows and runs 12,000 more forward: for the private fit, the trusted rows and the two held-out losses.

| Work | GFLOP |
| --- | --- |
| Layers, trained rows: 226 kFLOP each | 2.3 |
| Layers, forward only: 86 kFLOP each | 1.0 |
| Whitening, 17 times | 0.36 |
| Fisher informations and other products | 0.3 |

A core of the AMD EPYC (Zen 4) multiplies float32 at about 90 GFLOP/s, and at 60 while its sibling thread is busy, as it was in all
measurements here. With bfloat16 operands it does twice that: 175 against 88 in a loop on registers and the first-level cache.
So the limit is 66 ms in float32, and 38 ms with the layers in bfloat16. The round took 240 ms.

## Changes

CPU milliseconds of `train_masked`: the mean of 24 rounds on six banks of `real-typical-100`, one in four with covariances. All versions ran at
the same time on one core, so they shared the noise; that was repeated on three cores. Eight processes also share the caches, and a process
alone took 15% to 20% less.

| Change | Before | After |
| --- | --- | --- |
| Keep the source assignment, the validation rows and the held-out rows between rounds | 231-250 | 181-190 |
| Fused layers in float32 | 181-190 | 184-198 |
| The same with bfloat16 operands | 181-190 | 150-162 |
| The fit's last step reuses the information (withdrawn: it failed a calibration test of `test_latent_classes.py`); 10 whitenings instead of 17; one pass over the trusted rows | 146-155 | 136-146 |
| A kernel for the likelihood and one for the tables' gradients; kernels read the arrays' addresses | 135-146 | 125-134 |
| All, with the faster drawing of rows | 231-250 | 125-134 |

The final fit and calibration went from 0.83-0.89 s to 0.60-0.63 s in the same runs.

What a bank's rounds share is now computed when it prefetches a view: the kernels, the source assignment, the fixed samples and the row sketch.
That is 0.2 s of compilation and about 60 ms of the rest.

## Which compiler

| Option | Outcome |
| --- | --- |
| numba | Rejected: [seconds at each cold start](cold-start-compilation.md), and no bfloat16 |
| The bfloat16 product of OpenBLAS | NumPy's build has none |
| PyTorch's oneDNN | Not tried: not a dependency of a bank, and seconds to import |
| **llvmlite, which numba uses, by itself** | 0.07 s to import and 0.2 s to compile, so no cache. One description gives AVX-512, AVX2 and generic code |

One batch of 1,250 rows through layers of 128, 128 and 64 units, in ms, timed alternately:

| | Forward | Backward |
| --- | --- | --- |
| NumPy, AVX-512 | 3.0 | 3.8 |
| Kernels, float32 | 2.7 | 4.1 |
| Kernels, bfloat16 | 1.6 | 2.1 |
| NumPy, AVX2 | 2.7 | 3.3 |
| Kernels, AVX2 | 2.7 | 4.0 |

I had expected fusing alone to gain a third. It gains nothing: OpenBLAS is at the limit in the products, and the second layout that the kernels
write costs what the fused activation saves. With AVX2 the layers are about 10% slower than NumPy's. I kept one implementation for all processors.
No Intel processor was measured. bfloat16 is off there, because its instruction is not known to be faster than float32 without AMX.

## Precision

With the same rows, bfloat16 changes a whitened direction of the encoder by 0.8% to 1.5% of the difference between two draws of rows, and no
segment by more than 5%. On `real-typical-100`, the average precision was 0.2204 against 0.2199 after 30 rounds, and 0.2233 against 0.2239 after 60:
one seed. Scores are always computed in float32. After 60 rounds of the default model, on seeds 100 to 102:

| Data | float32 | bfloat16 |
| --- | --- | --- |
| `typical` with 30 banks, expected average precision | 0.1569, 0.1874, 0.1754 | 0.1572, 0.1874, 0.1747 |
| `ieee`, average precision | 0.464, 0.418, 0.430 | 0.468, 0.419, 0.440 |

A view's weights are exactly bfloat16, and a local step moves them by less than their spacing. Rounding to the nearest would undo the steps,
so training rounds the weights with a fixed dither.

## With two members

A large consortium's network then got two members of 184, 128, 128 and 64 units. In the same way of measuring, its round takes 343 to 369 ms at 8 local
steps, 321 at 4 and 312 at 3. Its layers are 11 GFLOP and the other products about 2, so the limit is about 125 ms. Its final fit and calibration took 1.4 to 1.6 s, at each of
ten banks that share two cores. CPU seconds at three or four banks, both versions on one core:

| Change | Before | After |
| --- | --- | --- |
| Layers skip their blocks of zeros; the information comes from at most 10,000 rows; the test for wrong labels reads a part of the rows | 1.38-1.63 | 1.01-1.19 |
| Layers are packed once; the search for input limits uses bfloat16; features are written in place | 0.96-1.40 | 0.84-1.22 |

In profiles of the first row, the information went from 0.30 to 0.11 s and the test from 0.10 to under 0.06 s; the blocks were not timed by themselves.
The information's rows are drawn in proportion to the probability of a fraud or a fraud label. The gradient stays exact, so only the path to the mode changes.

## What did not help

| Idea | Result |
| --- | --- |
| Other tiles than 8 units by 32 rows | Within 6% with AVX-512, and 12% with AVX2 |
| Blocking the weights' gradient for the first-level cache | No change: it was at the arithmetic limit already |
| The Fisher information in the kernels | 1.08 ms against 0.88 for BLAS in float32; 0.68 in bfloat16, where equal rows could make it indefinite |
| Whiteners in bfloat16 for the local steps and the covariances (commit 54e5c53) | 332-353 against 343-359 ms with two members, for an error of 1% to 3% |
| Two banks' rounds in two threads, as two members could run | No faster than in turn, on a loaded machine |
| Huge pages for the heap | A third fewer page faults, and no measurable time |

## What stands in the way

On 66 machines, the median computation went from 0.19 s to 0.144 s although the network had grown to 184, 128, 128 and 64 units, and a first round from 0.29 s to 0.17 s.
With two members it is 0.286 s. Drawing the rows while the bank waits was not built: it is 3% of that round, and all the rest reads the new view.

The round is at 3.3 times the limit, and at 2.8 times with two members. Before the last change, `perf` gave the kernels 23% of the time, BLAS 17%, NumPy's loops 28%, and the
interpreter and the allocator 30%. A round makes about 18,000 calls, each on caches that the last product has emptied. From a line profile, a local step costs about 3.4 ms
whatever its rows. The rest would need the whole objective in one kernel, which every change to the statistical model would have to follow.

## Costs before the release of 0.2.0

The manual had these figures at f6df7e14. They were measured on earlier code.

With the `full` model on `real-typical-100`, a bank's masked update takes 0.125 to 0.134 s, and the final fit and calibration of a private head 0.6 s.
With the two members of a large consortium and uniformly drawn rows, they take 0.34 to 0.37 s and 0.8 to 1.2 s.
With the large network, they take about 0.5 s and 0.8 to 1.2 s.
That is CPU time on one hardware thread of a fully loaded AMD EPYC machine. `python -m benchmarks.performance.client`
compares an update with the core's rate of matrix products, and [the journal](bank-round.md) has the method and the limit.

The table is from the simulator at commit `e280752`, with a cohort of 60, rounds 14 to 19. A refresh is a round that uploads covariances.

| | Ordinary round | Refresh |
| --- | --- | --- |
| The server's update | 17 to 42 ms | 38 to 43 ms |
| One upload | 39 kB | 85 kB |
| The cohort's sum | 0.65 MB | 0.91 MB |
| The state's change | 1.9 MB | 2.4 MB |
| The view's change | 137 kB | 253 kB |
