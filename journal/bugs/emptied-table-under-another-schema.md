# A run with other columns accepted an emptied table

**Found by.** An independent tester (a model).

**Symptom.** After a failed extract had left a table without rows, a run with an appended column accepted it, and the bank installed a head that was fitted to nothing.
With 8324d74 its mean score went from 0.003 to 0.9999; [that part](training-table-with-one-label.md) has its own cause.

**Cause.** The index looked for earlier rows only in the caches of the same schema, and each schema has its own directory.

**Fix.** It looks in all of the bank's caches. The bank then takes no part in that run and keeps its current export until the table has rows again.

**Test.** `test_emptied_table_is_refused_under_another_schema`.
