# A sorted table was represented by its first rows

A lead of the independent tester of the model (a model), reproduced here.

**Symptom.** Three banks with one CSV file of 2M rows each reached an average precision of 0.089 when the rows were sorted by merchant,
and 0.139 in random order (60 rounds, one run each). There was no warning.

**Cause.** The first index read only the first rows of a CSV file or a large row group. Round 1 takes the vocabulary and the scaling
from that index, so the complete index could not repair them. Both indexes also skipped whole row groups, which in a table that is
sorted or partitioned by a category hold all rows of most values.

**Fix.** A file or row group is read whole or not at all. None is skipped if the statistics or partitions of a categorical column
show disjoint ranges. Seeking inside a CSV file would be quicker, but could land inside quotes and fails with compression.

**Cost.** A client with such a table, or with at most 12 files or row groups, builds the complete index before it connects.
journal/first-sample.md has 6.2 s instead of 0.6 s for 2M rows of CSV, and the time grows with the rows.

**Second fix.** The first one left three cases, of which the fixer (a model) found the last two by reading its rule:

| Table | Why it was still sampled | Now |
| --- | --- | --- |
| More than 12 CSV files, sorted across them | CSV has no statistics | No CSV file is skipped |
| Sorted Parquet in which one value fills over three quarters of the row groups | The rule compared quartiles of the ranges | Any two ordered ranges count |
| Parquet that is bucketed by a hash of the merchant | The ranges overlap | The values of two sampled row groups are compared |

Comparing sampled CSV files would have kept their quick start, but cannot see a rare value that has a file of its own.
The cost above now applies to every CSV table, and to Parquet with a category that is constant in some row groups only.
The sample cache has version 4, so that no client keeps an index that lacks values. A generated table of 3M rows is still sampled.

**Tests.** `test_index_of_a_sorted_table_has_every_merchant` and `test_index_of_a_sorted_table_has_its_rare_segments` in
`tests/data/test_indexer.py`.
