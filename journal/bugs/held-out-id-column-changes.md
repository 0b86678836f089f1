# The id column of the held-out split changed

Found by the independent tester of rows (a model).

**Symptom.** For a run of e486f15 with `created_at` before `transaction_id`, 327 of the 377 rows of `evaluate --data` were fitted
rows. In a new run, swapping `transaction_id` and `reference` replaced 343 of 376 held-out rows.

**Cause.** cabd848 changed the choice of the id column, and ed23008 applied it to split version 2 too. File order broke ties.

**Fix.** Version 2 takes the first column with mostly distinct values, as e486f15 did. Version 3 breaks ties by name.

**Cost.** Id columns are read once for each version. Runs of e486f15 still depend on the order of columns.

**Test.** `tests/data/test_held_out_ids.py`.
