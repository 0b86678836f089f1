# After one marker, a following client ignored every table without one

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** A bank changed its extract from a marked CSV file to Parquet, and deleted the marker. Its client trained on the removed table
until it was restarted, without a warning.

**Cause.** A deleted marker counts as a sign of a writer, and the client's watcher never forgot it.

**Fix.** It is forgotten once the table has not changed for longer than any reader waits. Forgetting it at once would read the half-written
tables of writers that delete their marker first. A run that begins on earlier rows because a table is incomplete now logs `index_failed`
and a warning, whatever the cause.

**What failed.** With time as the only condition, a second tester's client adopted the 300 rows of an extract that had deleted its marker and
died. A table at the same path that has shrunk by over a tenth, and is no Parquet file with its footer, now stays incomplete.

**Tests.** `tests/data/test_watcher.py::test_deleted_marker_is_forgotten_once_the_table_has_stayed_unchanged`,
`tests/data/test_indexer.py::test_run_that_begins_on_earlier_rows_says_why`.
