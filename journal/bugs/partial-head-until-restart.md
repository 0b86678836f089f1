# A head of a partial table stayed until the next start

**Symptom.** A writer without a marker paused for longer than the run. The bank then scored with a head that was fitted to the start of its table.

**Cause.** `load_own_parameters` recognizes a table that was continued, but only a start of the client or an `export` called it.

**Fix.** A following client watches the tables of the newest version, and exports it again when they turn out to have been partial. A check may hash the table, so the checks of
one version of the tables come after 2, 4, 8 and more seconds. A version that a rollback has restored is not fitted again, so it keeps its scores.

**Open.** Rows that are appended more than 5 minutes after the previous write count as the next day's data, and wait for the next run. A client without `--follow` has exited.

**Test.** `test_head_is_fitted_again_when_a_paused_writer_completes_the_table` in `tests/client/test_following.py`.
