# One timestamp was several categories

Found by the independent tester of a bank's commands (a model).

**Symptom.** With a categorical timestamp in a zone other than UTC, the same rows got other scores as CSV than as Parquet.

**Cause.** Only times in UTC had a common spelling. Arrow writes `+0100`, pandas `+01:00`, and Spark converts to UTC.

**Fix.** A time with an offset is converted to UTC. Models of 9d71605 keep their spellings.

**Cost.** A model of e486f15 that was trained on such timestamps now takes them for unseen values, and must be trained again.

**Test.** `test_spellings_are_one_category` in `tests/data/test_unified_spellings.py`.
