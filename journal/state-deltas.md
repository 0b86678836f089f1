# State as a snapshot plus deltas

## Problem

A sum of 0.6 MB made the leader rewrite and replicate 45 MB, in 0.6 s. The sum, the merge and the view each also passed over
all 5M values.

## Decisions

| Question | Chosen | Not chosen |
| --- | --- | --- |
| What a delta holds | The new values of changed rows | The sum, which is a third of the size: followers would have to merge, and a merge's bits depend on the processor |
| How a merge sees the next state before the commit | It writes the rows in place under a lock, derives the view and the layout, and restores them | A copy, which costs the table's size; or an overlay type, which every algorithm would have to understand |
| Snapshots | A delta from the empty state, compacted by each replica from its own files | A snapshot from the leader: a second format, and a transfer |
| Sparse sums | Sorted rows, reduced lazily by one sort, and sent in the narrowest integer type | Dense totals sent as sparse frames, as before: zeroing and scanning them cost the table's size |
| Row indices | Elias-Fano | A count for each 255 rows, as before: 17 MB for the census's 2^32 rows |

Only the earlier designs in the last two rows ever ran; the other alternatives were rejected on paper.

## Result

`benchmarks.codec.round_cost`: 600 generated banks with 31M rows, `full`, cohort 60, 110 rounds, on a loaded core. Median, and
the maximum in parentheses. This run predates the compression of the vocabulary and of the model (`view-deltas.md`).
With it, the largest transfer to a follower in the first ten rounds is 1,915 kB.

| | 1M rows | 10M rows |
| --- | --- | --- |
| Add 60 uploads, ms | 103 (204) | 105 (213) |
| Serialize and parse the sum, ms | 4.2 (8.0) | 4.1 (7.7) |
| Merge and apply, ms | 31 (49) | 32 (51) |
| Apply the view at a bank, ms | 1.5 (7.6) | 1.5 (9.4) |
| Sum, kB | 464 (618) | 464 (618) |
| To a follower, kB | 1,528 (2,054) | 1,545 (2,057) |
| To a bank with the previous view, kB | 85 (151) | 88 (154) |
| To a bank that is 20 rounds behind, kB | 649 (725) | 704 (787) |
| To a bank that is 100 rounds behind, kB | 1,691 (1,782) | 1,852 (1,951) |

The larger table has the same categories in use, so this measures the cost of its size and not of more categories. About 60% of
the merge is the algorithm's own linear algebra. Loading a state from round 0 and 33 deltas takes 30 ms, so followers keep no
state in memory. Compacting that chain takes 50 ms and gives 4.4 MB, because rows that were never written are not stored.

Adding uploads is bound by the interpreter: an upload has up to 25 small segments. One kernel call for all segments of
equal precision was not tried.
