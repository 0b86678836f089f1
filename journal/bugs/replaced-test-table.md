# Earlier predictions stayed when the test table was being replaced

Found by the independent tester of a bank's commands (a model).

**Symptom.** The test table was deleted as a run ended, and written again 3 s later. The client exited with status 0, and its predictions
were still those of the earlier model and table.

**Cause.** An absent table had no time of its last write, so nothing waited for it, and a bank without a test table left its output alone.

**Fix.** For an absent table, the 5 s count from the last change of the bank's directory. If it is still absent then, earlier predictions
get the suffix `.outdated`, with a warning. They are not deleted, since their model may be gone.

**Cost.** A bank without a test table can end up to 5 s later.

**Tests.** `test_table_that_was_just_deleted_is_awaited` in `tests/client/test_stable_table.py`, and
`test_earlier_predictions_do_not_stay_without_a_test_table` in `tests/serving/test_replaced_tables.py`.
