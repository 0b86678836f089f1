# Views as deltas

## Problem

Each selected bank downloaded the whole view, 2.6 MB, although a round changed about 1% of the table. A bank returns
after tens of rounds, so a delta against the previous round alone does not help it. It may not ask for rows by index
either, since that would reveal its categories.

## Catching up

| Design | A bank that missed n rounds downloads | Outcome |
| --- | --- | --- |
| A chain of whole deltas | n blobs, each with dense arrays that are obsolete | Rejected on paper: dense arrays are four fifths of a delta |
| A base and row deltas, rebased from time to time | n small blobs, or the base again | Rejected on paper: the list in each commit record grows to hundreds |
| The aggregator computes "since round r" | The minimum | Rejected on paper: no committed digest covers the answer |
| **Parts merged as in an exponential histogram** | The rows of at most about 2n rounds, less repeats | Chosen: about 2 log2(rounds) immutable blobs, the same for all banks |

At most one pair of parts is merged in a round, so merges never cascade on the critical path. An array that a round leaves
unchanged, such as the vocabulary, moves to a part of its own and is downloaded once.

The server keeps no second copy of the published table in its state. It rebuilds that from the parts, with the banks' own code.

## Publishing only some rows

A round changes about 30,000 rows, and publishes the 7,000 that differ most from what banks hold. Finding them must not scan
the table, so the candidates are the changed rows and a bounded backlog.

600 generated banks with 31M rows, `full`, cohort 30, 40 rounds, three seeds (`benchmarks.codec.quality` at 9e2ce7f):

| | Upload, kB | Download, kB | Change in average precision (0.177) |
| --- | --- | --- | --- |
| As declared | 40 | 241 | |
| Every changed row published | 40 | 339 | +0.0008 (-0.0018 to +0.0033) |
| Uploads in float32 | 169 | 241 | +0.0013 (-0.0023 to +0.0031) |

Downloads are the mean for a contribution, with catching up. Neither change is distinguishable from the noise between seeds.

## Memory

An idle bank keeps compressed rows, and expands a table only to train. My first version allocated it with `np.zeros` and
found its nonzero rows by a scan. Fresh memory costs 0.7 ms a megabyte on small virtual machines, and both steps touched all
of it. The table is now an anonymous mapping, and the cache keeps the rows that it received. Vocabulary ids are dense from
zero, so only the first pages are ever written.

## The final model

Nonzero rows in bfloat16 took the model from 21 MB to 2.5 MB at real size, which 600 banks still needed 7.3 s to receive
and fit. On a model of 33 rounds:

| Part | Before, kB | Deflated byte planes | With a grid of a quarter of the RMS |
| --- | --- | --- | --- |
| Values of the tables | 331 | 230 | about 83 |
| Vocabulary, as differences | 390 | 248 | |

The model went from 884 to 506 kB, and its average precision from 0.16154 to 0.16152. Tokens are random, so they compress
no further. Leaving them out for banks that hold them would save more, but the model would no longer be one verified file.
