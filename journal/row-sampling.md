# Sampling rows from 2-80M-row tables

## Problem
A round needs a few thousand class-balanced rows. At a fraud rate of 0.1%, the 1,500 frauds of one round are spread
over 1.5M rows, so reading the table as it is stored cannot work. Three constraints came together: the round time
must not depend on the table size, 1,000 clients share 32 GB, and the in-process simulator holds 600 banks at once,
which rules out a descriptor, a mapping or a buffer for each bank.

## Options
Drawing 4,000 rows of 76 bytes from 2M, on one core of a loaded 32-vCPU machine. Cold means after dropping the file
from the page cache (three runs); warm is the median of 20.

| Option | Cold | Warm | Resident memory |
| --- | --- | --- | --- |
| Decode one random Parquet row group of 100,000 rows | not measured | 93 ms | not measured |
| Fixed-size records, one `pread` for each random row | 820-1,040 ms | 9 ms | +0 |
| Fixed-size records, `mmap` for each draw and a gather | 150-180 ms | 21 ms | +123 MB |
| **Records shuffled once, one `pread` of a random window** | **0.6-1.5 ms** | **0.04 ms** | **+0** |

The row group also has only 100 frauds at the lowest rate, all from one period if the table is sorted by time. The
mapping's cost is page faults; keeping it open would remove them but leave the whole file resident.

A window of a random permutation is a uniform sample without replacement, and with wrap-around every row is equally
likely (`test_sample_is_stratified_and_uniform`). What is lost is independence between draws: two windows share
either nothing or a run of rows. Gradients stay unbiased. I did not measure an effect on quality.

## What the cache holds
**Unscaled values.** Scaled records would save the transform, which is nearly all of the 1.0-1.4 ms that a draw of
5,500 rows takes. But the scaling is known only after round 1 and differs between runs, so the cache could not be built
at start-up or shared between experiments, and the histograms would need a second path through Arrow. With raw
records, a client that finds its cache never imports Arrow. Replacing `where` and `clip` by `fmin`, `fmax` and a
product took that draw from 1.6 to 1.0 ms in single runs; the machine's noise is of the same order.

**A limit on the records of a class,** at first 2M ([first-sample.md](first-sample.md) lowers it). All 80M would take 6 GB. A bank that trains in 100 rounds draws about 400,000
negatives, so the limit costs it no variety, and every fraud is kept up to 2M of them. Rows are thinned by independent
draws over the whole table. Reading only some row groups would start faster but would drop frauds and whole periods.

**An external shuffle.** Each kept row goes to a random bucket of about 16 MB, and each bucket is then shuffled in
memory. One uniform number for each row decides both, so the result does not depend on batch boundaries: a CSV and a
Parquet file with the same 10M rows gave byte-identical caches.

**A key with ctime and inode.** Size and mtime miss a file replaced by `cp -p` or `rsync -t`. Hashing 1.7 GB at each
start would cost seconds. The price is a needless rebuild after a `chmod` or a copy.

## First start, before the first sample existed
Building the cache of 80M rows took 51 s under the profiler: 24 s of Parquet decoding, which is the floor for one
core that sees every row, 4 s of `take`, 6 s of category encoding and hashing, and the rest in overhead per batch.
Reading strings as dictionaries would save 5 s of decoding, and batches of 131,072 rows 3 s for four times the buffers.
It happens once for each data set, so I left both. Current figures are in docs/data.md.

With `pre_buffer` off and a 256 KB buffer, a file that is a single row group of 10M rows peaked at 257 MB.
CSV is parsed twice, once to count the classes. The first reader cleaned every cell of every row with a regular
expression and took 69 s of wall time for 10M rows. Cleaning only the distinct values of category columns, after
thinning, left 26 s of CPU time (55 s of wall time on a busier core), at 193 MB.

## Strata
The weights of label sources became sampling rates, so the file is now sorted by label and source, and shuffled within each
stratum. A class-uniform batch draws its count for each stratum from the multivariate hypergeometric distribution, and is then permuted.
For 30,000 rows with scaling, sampling by stratum took 2.3 ms and by class 3.3 ms; the difference is the permutation. The earlier code
needed 1.0-1.4 ms for 5,500 rows. The transform now works on transposed blocks of 32,768 values, because with rows of 12 values NumPy's
inner loops were too short for vector instructions.

## The held-out split
The first tenth of each shuffled class was held out, so one added row redrew the split, and a stored model was then scored on rows
that it had trained on. Now a hash of the row's features decides. The label is left out, so a correction moves nothing. A plain hash would
put all equal rows on one side, which can be 99% of a table with one sparse column; equal rows are therefore numbered, and the number is
hashed too. The price is that the held-out frauds are a binomial count, not exactly a tenth.

## Mistake
Scoring used the reader's batches of 32,768 rows. The activations of the full model then took `predict` to 465 MB,
close to a client's limit. Slices of 4,096 rows brought it to 331 MB.
