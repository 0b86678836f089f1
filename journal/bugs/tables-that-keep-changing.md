# A half-written test table was scored, and a growing training table blocked the client

Found by the independent tester of clients (a model).

**Symptoms.** While a job rewrote `test.csv`, the client wrote 100 scores for 4,000 rows and exited with 0. A client whose large training
table got a file every 4 s never fitted its head, printed no cause and ignored SIGTERM, and `export` failed.

**Causes.** `read_stable_table` waited for the debounce only after an error, so a read between two writes counted as stable.
Each new file stopped the build of the complete index, and `get_complete_index` repeated it forever.

**Fix.** The test table is read once its last write is 5 s old. If it only gets new files, the present ones are scored after a minute,
with a warning. If a training table has only got new files since its first index, the files of that index are indexed completely.
Each remaining wait prints its cause, and ends when the client stops.

**Cost.** Up to 5 s before the predictions, if the test table has just been written.

**Tests.** `tests/client/test_stable_table.py`, and `test_first_index_of_a_changing_table_*` in `tests/data/test_indexer.py`.
