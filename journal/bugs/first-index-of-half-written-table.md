# A client without a cache fitted its head to a half-written table

Found by the independent tester of the client (a model).

**Symptoms.** A bank first started while `validation.csv` was being written, frauds first. Its stored head predicted 1,026 frauds for 134.
And a client whose large training directory got a file every 6 s never started: each build ended with "changed while it was read".

**Causes.** `_list_stable_entries` applied the debounce only if an earlier index existed. A build failed for any new file.

**Fix.** Without an index, the client, `export` and `explain` wait until the last write is 5 s old, and say so. The build then ignores files
that are added later. A table that has only got new files for a minute is indexed as it is, with a warning, as the test table already was.
The head now predicts 145 frauds.

**Rejected.** Waiting only before the final head: the partial index would have been its fallback, and round 1 would have scaled by it.
My first version omitted new files from the records but not from the held-out split, which would have misaligned the two.

**Cost.** Up to 5 s at the first start on tables that were just written. A single file that is appended to more often than every 5 s
delays the first start until it pauses. A writer that pauses for longer than 5 s still cannot be told from one that has finished.

**Tests.** `test_first_index_waits_for_the_last_write` and the two tests after it in `tests/data/test_indexer.py`.
