# An invalid table stopped a client after a restart, or in mid-run

Found by the independent tester of tables (a model). The mid-run stop was a known limit.

**Symptom.** A client tolerated an invalid replacement of its table until it was restarted, and then exited at every start. An
invalid value that only the background build reached ended the client with status 2. A read error that looked like invalid input
was never retried.

**Cause.** At the start only the cache of the table's current signature was looked for. `_update_index` raised the background
build's error, or set the next attempt to infinity.

**Fix.** The start falls back on the newest complete cache of the same schema, which is kept until a new table has been read whole.
A failed background build is a warning, and is repeated after 1, 2, 4, ... 60 minutes, whatever its cause. Only the final head
needs the complete index, so `get_complete_index` raises the error there.

**Cost.** A bank whose first table has a rare invalid value trains on the provisional sample until the table is corrected.

**Tests.** `test_restart_*`, `test_build_is_repeated_after_a_transient_error` and `test_invalid_row_outside_the_first_sample_*` in
`tests/data/test_indexer.py`. The last replaces a test that required the mid-run stop.
