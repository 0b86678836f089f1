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

**Open.** CSV files have no statistics, so a table of many CSV files that is sorted across them by a category is still sampled by file.

**Tests.** `test_index_of_a_sorted_table_has_every_merchant` in `tests/data/test_indexer.py`; the open case is marked `xfail` there.
