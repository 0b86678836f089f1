# One timestamp was several categories

Found by the independent tester of a bank's commands (a model).

**Symptom.** With a categorical timestamp in a zone other than UTC, the same rows got other scores as CSV than as Parquet.

**Cause.** Only times in UTC had a common spelling. Arrow writes `+0100`, pandas `+01:00`, and Spark converts to UTC.

**Failed fix.** ec90021 converted a time with an offset to UTC. The independent tester of rows (a model) showed that this also
respelled the categories of models that e486f15 had stored: the average precision of one fell from 0.46 to 0.06 on an unchanged
table. That is worse than the bug, which needs a change of format, so the commit is reverted. The same tester found that the
held-out rows move when such a table is rewritten as CSV, with or without ec90021.

**Fix.** `Spelling` names the rules of each release, a record holds a hash for each, and the scaling selects one. Only `encoding_version` 3
converts a timestamp to UTC, with the parser of numeric times, so named zones count too. Version 3 of the held-out split hashes times and
numbers in that spelling, also in an id column.

**Cost.** A record takes 16 instead of 8 bytes a category. The record size decided how the cache is shuffled, so the shuffle keeps
the earlier size, and stored models get the same samples. A model of e486f15, and a warm start from one, keeps the old reading.

**Tests.** `test_zoned_timestamps_are_one_category` and `test_zoned_timestamp_keeps_the_hash_of_stored_models` in
`tests/data/test_unified_spellings.py`; `test_only_new_models_convert_a_timestamp_to_utc` and
`test_held_out_rows_do_not_depend_on_the_text_of_a_timestamp` in `tests/training/test_stored_encodings.py`.

**Second check.** An independent tester of this fix (a model) saw it merge the time slots `2024-03-01 10:00-11:00` and
`2024-03-01 09:00-12:00`. That form is no longer read as a zone offset: `test_time_range_is_no_zone_offset`.
