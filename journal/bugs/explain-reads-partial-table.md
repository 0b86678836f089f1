# `explain` described a half-written table

A lead of the independent tester of clients (a model), reproduced through `explain_labels`.

**Symptom.** While the training table was being written, the row counts and suspects were those of the part that existed.

**Cause.** Only the index waited for a stable table. `explain` then read the table itself.

**Fix.** It reads the table as a client reads its test table: after 5 s without a change, and again if it changes meanwhile. A table
that has lost all its rows is an error. A first version skipped the wait if the table had the digest of the index, but without a client's
cache that index was itself built from the partial table.

**Cost.** Up to 5 s after a write, and over a minute for a table that keeps getting files.

**Tests.** The tests of `explain` in `tests/serving/test_replaced_tables.py`.
