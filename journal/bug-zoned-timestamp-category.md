# One timestamp is several categories (open)

Found by the independent tester of a bank's commands (a model).

**Symptom.** With a categorical timestamp in a zone other than UTC, the same rows got other scores as CSV than as Parquet.

**Cause.** Only times in UTC had a common spelling. Arrow writes `+0100`, pandas `+01:00`, and Spark converts to UTC.

**Failed fix.** ec90021 converted a time with an offset to UTC. The independent tester of rows (a model) showed that this also
respelled the categories of models that e486f15 had stored: the average precision of one fell from 0.46 to 0.06 on an unchanged
table. That is worse than the bug, which needs a change of format, so the commit is reverted. The same tester found that the
held-out rows move when such a table is rewritten as CSV, with or without ec90021.

**Not tried.** Convert only under `encoding_version` 3. Records hold the hashes of two spellings, and would need a third.

**Tests.** In `tests/data/test_unified_spellings.py`: `test_zoned_timestamp_keeps_the_hash_of_stored_models`, and
`test_zoned_timestamps_are_one_category`, which is expected to fail.
