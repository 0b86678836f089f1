# After an append, a `touch` left only the appended rows in the index

**Found by** an independent tester (a model), in code that had not been released.

**Symptom.** A CSV table of 300,000 rows got 1,000 more. After a `chmod`, a `touch` or an equal copy, its index had 1,000 rows, with no
error, and the bank's next model had a third of its average precision.

**Cause.** A chunk's key covered the file up to the chunk's end, but not where the chunk starts. The whole file and its last part had one key.

**Fix.** The key of an appended part includes its start. Row groups already had theirs in the key. Keys of whole files are unchanged.

**Test.** `tests/data/test_appended_csv.py::test_unchanged_bytes_keep_all_rows_after_an_append`.
