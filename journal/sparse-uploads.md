# Sparse uploads

## Problem

At full size the hours to a useful model were set by the budget: uploads per bank times 719 kB. Of those, 625 kB
were the embedding at 1 bit, although a round changes about 2,500 of its 615,000 rows. Another 51 kB were the head and
the auxiliary vector, whose rows for unused segments are zero.

## Options

Full model, global head, 600 banks, cohort 20, 60 rounds, at commit c50c6e7. Mean average precision on 60 banks, for
seeds 0, 1 and 2. The runs of a seed share cohorts and batches.

| upload | kB | round 20 | round 60 | mean change at round 60 |
| --- | --- | --- | --- | --- |
| Dense, 1 bit | 719 | 0.1826, 0.1054, 0.2328 | 0.2103, 0.1230, 0.2564 | |
| A random eighth of the embedding's blocks, times 8 | 172 | 0.1775, 0.1027, 0.2294 | 0.2047, 0.1237, 0.2529 | -0.0028 |
| **Nonzero rows, 2 bits** | **55** | 0.1824, 0.1059, 0.2327 | 0.2084, 0.1230, 0.2571 | -0.0004 |
| Control: the embedding is never updated (seed 0) | | 0.1694 | 0.1921 | -0.0182 |

The random subset was emulated by zeroing blocks before the dense codec, and its size is computed; it has no commit. The
control shows that the measurement responds to the embedding. At round 40 the sparse form was 0.0012 to 0.0017 below the
dense one on all three seeds, so a cost of about 0.001 is possible. More bits did not recover it.

| one change from the sparse default, seed 0 | kB | round 60 |
| --- | --- | --- |
| None | 56 | 0.2084 |
| Sparse rows at 4 bits | 62 | 0.2076 |
| Dense layers and weight model at 2 bits instead of 3 | 42 | 0.2075 |
| Dense layers and weight model at 1 bit | 28 | 0.2048 |

The dense layers are now three quarters of an upload. They keep 3 bits: 55 kB is 720 uploads an hour, so the budget no
longer binds.

## Design

- **The capacity is learned.** A table of sparse segment names would have been shorter, but FedBiOAcc's momentum and a
  user's model can be dense under the same names. Banks report a row count, the sum has its histogram, and the
  next layout takes the smaller encoding. Baselines get the same saving.
- **A new large segment starts sparse.** Starting dense would charge the first cohort 13 ordinary uploads each. Starting
  sparse costs a dense model one skipped round of small uploads.
- **Payloads keep one size within a round,** which grants and the budget rely on. Rows beyond the capacity go through
  priority sampling, which is unbiased and keeps the large rows. The median therefore suffices as the capacity.
- **Indices take one byte a row** and one byte for each 255 rows: 15.6 bits a row, against an entropy of 9.4. A better code would
  save 2 kB.
- **Totals are not rotated,** because banks send different rows. One value can then hold the whole norm, so the unit is
  limit / 2^19 and nothing saturates.

Since `upload-size.md`, small segments are sparse too, and the capacity is below the count of nonzero rows.

## Cost

An aggregator sees exactly which hashed rows a bank used. The dense 1-bit upload already gave them away with an AUC of
0.96; it is now 1.00, and 0.98 instead of 0.84 for a cohort's sum. Secure aggregation would need the dense form.
