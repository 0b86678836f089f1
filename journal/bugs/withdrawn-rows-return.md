# The rows of a deleted file returned in the final head

Found by the independent tester of clients (a model), who checked the fix in journal/bugs/restart-with-invalid-table.md.

**Symptom.** A bank added a file with wrong labels and deleted it again. The run ended during a later write, and the head was fitted to
the deleted rows: a mean score of 0.357 instead of 0.037. A later export did not warn.

**Cause.** The fallback for an invalid table took the newest cache file, but the table had returned to an older one. The head was
recorded with the version of the tables on disk, whichever rows it was fitted to.

**Fix.** The client touches a cache file when it adopts it, also if the table returns to the version in use. A head that was fitted to
other rows than the current ones is recorded with the digests of that index. A version that matched no table, which I tried first,
kept warning after the tables had returned to those rows.

**Tests.** `test_withdrawn_file_*` and `test_head_that_is_fitted_to_previous_rows_is_reported_later` in `tests/data/test_indexer.py`.
