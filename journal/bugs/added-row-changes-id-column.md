# One added row moved the held-out rows

Found by the independent tester of the client (a model).

**Symptom.** After one repeated charge was appended to a validation table, 1,769 of the 1,996 rows of `evaluate --data` were trained rows.

**Cause.** Rows with equal features are split by the extra column that tells the most of them apart. `booked_at` won a tie with `rrn`
by its name, and lost with its first repeated value.

**Fix.** The column is chosen once. The cache records it, and the next cache of the table inherits it. The stored head and the export
carry it to `evaluate`, which refuses a table that needs the column and has lost it.

**Rejected.** Any threshold on the contents only moves the row at which the choice changes. A hash of all extra columns changes with
a column such as `exported_at`. Names alone would split a table whose id is `rrn` by its order.

**Cost.** An optional `id_column` in the cache's footer, the head's header and the export's metadata. Files without it are read as before.

**Still open.** A client that has lost its cache, as in the next run, chooses from the table as it then is.

**Tests.** `test_added_row_does_not_change_the_id_column` in `tests/data/test_held_out_ids.py`, whose last case is expected to fail,
and `test_export_keeps_its_id_column_after_an_added_row` in `tests/serving/test_evaluate.py`.
