# `export` and `status` followed an abandoned history against the majority

Found by an independent tester of the replicas' histories (a model).

**Symptom.** With one coordinator's directory from before a restore in a RUN_DIR, `export` wrote the abandoned round 8 and `status` said "Finished
after 8 rounds". The other two had another history, which ended at round 4.

**Cause.** Both took the longest commit log without comparing it with the others. The launcher of `simulate` mixed the records of all logs.

**Fix.** All three use `replication/stored_history.py`. Where logs differ, the majority's record counts; without one, `export` and `status` name the round.

**Limit.** An export from one coordinator's bundle sees only that log.

**Test.** `test_longer_log_that_the_majority_contradicts_is_ignored` in `tests/lifecycle/test_stored_files.py`.
