# Scoring one row, and 80M rows

## Problem

One row took about 4 ms. `predict`, `evaluate` and `explain` used one core, and `evaluate` kept every score in memory. The goals: 1 ms at p99, 2M rows a second on 16 cores for the network,
trees as fast as LightGBM's, and 1 GB.

The roofline of a row: 86 kFLOP in the network, about 1 µs; 1,640 dependent steps in 182 trees, about 1.5 µs; 0.2 µs to read it. One row alone is bound by the number of calls into NumPy and Arrow.

## One row

Median CPU ms for a dict, on a machine whose load made everything about twice as slow. One run each, so differences below 0.2 are noise.

| step | ms |
| --- | --- |
| Before | 9.6; 5.8 for Arrow |
| Python values go straight into a record unless a spelling rule applies; the trees are unpacked once, and scored in one call | 1.1 |
| The layers are packed once, no table is compacted, and one row descends many trees at once (0.16 to 0.05 by itself) | 0.8 |

Every sum now runs over one row in a fixed order, so a score has the same bits in any batch. Before, scores differed by up to 5e-6. pandas takes 0.2 to 0.4 ms to hand over a row, which keeps a
DataFrame's p99 at about 1 ms. About 150 NumPy calls remain. One compiled function would remove them, but would repeat the scaling, the vocabulary and the network.

A second tester's tables had a boolean column. One such column, a `Decimal` from a database driver, or a code that pandas had turned into a float sent the whole row through
Arrow's kernels: a fifth of the profile for a dict, and over a third of the time for a DataFrame. These values now take the direct path. A decimal does so only if its float32 is the same
within a relative 1e-14, since Arrow need not round as Python does.

A row with reasons took 7.3 ms against 0.8 for its score, on a loaded machine. With the direct path, and only the reasons' columns converted, it took 3.1 ms against 0.4. The load differed, so that is one
observation and no clean comparison.

## The first score

A scorer that follows `current` can meet its first trees inside a transaction, because the interim version has none. It then imported numba and compiled two kernels.

| 382 trees, CPU time on a loaded machine | first score | µs a row in batches |
| --- | --- | --- |
| numba | 3.5 s with a cold cache, and 0.6 to 1.4 s with a warm one | 4.06 |
| The network's compiler, with indexes | 0.14 to 0.16 s | Slower than numba in each of three runs, by 6% to 70% |
| The same, with addresses that the innermost loop advances (kept) | 0.11 to 0.12 s | 4.18 |

The batch figures of the first and last rows are medians of 40 alternating calls. The logits have the same bits. Warming the numba kernels in `load_scorer` would have removed the stall, but not the time.

## ONNX

Timing every interface showed ONNX as the worst: 156 µs a row, against 14 for `predict`. The profile had 88% in `Gather`, which ONNX Runtime implements with a memcpy for each
element. `GatherElements` on flat vectors gives the same values. Three alternating runs of 4,096 rows on one loaded core:

| µs a row, two members and 382 trees | ONNX Runtime 1.32 | 1.18 |
| --- | --- | --- |
| `Gather` | 143 to 166 | 139 to 172 |
| `GatherElements` (kept) | 66 to 77 | 69 to 77 |

`TreeEnsemble` would probably be faster still, but its splits on sets need opset 5 of `ai.onnx.ml`, and with it a later runtime. Not built.

## Many rows

| option | result |
| --- | --- |
| A separate numba kernel for the network (commit b47b21e) | 2.3 against NumPy's 2.6 µs a row. Dropped for the dense kernels that training uses. |
| Trees as flat nodes with a bit for each bin | 5.9 to 2.6 µs a row. Kept. |
| Trees as bit vectors of leaves (QuickScorer) | 4.6 µs in plain numba, and limited to 64 leaves. Dropped. |
| Threads, with every kernel releasing the GIL (commit 91c0c60) | **Failed.** On an idle virtual machine, 0.60M rows a second on 4 cores, 0.32M on 8 and 0.30M on 16, with 41 s of system time. |
| Forked workers, with batches in a shared file | 3.4M to 3.6M rows a second on 16 cores. Kept. |
| Forking a worker only when all others are busy | **Failed:** 1.5 to 1.8 GB at 81M rows. Forked together, 16 workers took 0.67 GB at 12M rows. |
| Half as many cells in a task; no huge pages; Arrow's system allocator | 0.56, 0.60 and 0.66 GB. Not needed. |

The wrong guess was that only the time for which the GIL is held matters. Each release wakes a thread on another core, and a batch has hundreds of calls. A busy machine hid that, because no figure of
wall time on it meant anything.

The parent reads, and a worker that meets an error or needs other rows of the file returns nothing. The parent then repeats that batch itself, so errors, their order and the reading of decimal marks stay
those of one process. Workers that read their own row groups would scale further, but not for a CSV file or one large row group. Not built.

## The memory of `evaluate`

Scores beyond 32 MB go to an unnamed file, which each pass reads in chunks. A bank's own scores are paired by comparing digests of the ids, if they are in order. Only the labels remain, at one byte a row.

Scores in another order were joined in memory. Now both sides are partitioned on disk by a hash of the id, half a million rows each, and the joined scores are partitioned again by row index
(`serving/id_join.py`). One pass over the tables for each partition would need no disk, but takes quadratic time. A join on 64-bit hashes alone would be smaller, but a collision gives a row a wrong score.

With 80M shuffled integer ids, the join held 0.40 GB, and every row got its score: the file had the labels as scores, and its average precision was 1. Integers and regular texts are cast in Arrow, and no longer
pass through a Python list.

`predict --reasons 3` held 0.99 GB with 16 workers on 1M rows, since each worker kept a whole task's reasons as Python objects. Converting 2,048 rows at a time to Arrow gives 0.76 GB, the same
file, and the same CPU time (one run each).
