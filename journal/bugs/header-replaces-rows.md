# A table of only a header replaced a client's rows

A lead of the independent tester of clients (a model), reproduced on real processes.

**Symptom.** A failed extract left only the header of the training or the validation table. The running client logged that training
continued on its new rows, and finished the run without any rows of that table. In the two small runs that were tried, its scores stayed usable.

**Cause.** A table without rows is valid, so its index replaced the previous one.

**Fix.** An empty table is invalid if the cache holds rows of an earlier version. The client, a restarted client and `export` then
keep those rows, with a warning. The empty index is never stored, since it would count as the newest one.

**Cost.** To empty a table on purpose, a bank stops its client and deletes the cache, as the warning says.

**Tests.** `test_running_client_keeps_its_rows_if_only_a_header_replaces_them` and the `no rows` cases in `tests/data/test_indexer.py`.
