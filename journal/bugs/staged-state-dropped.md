# A follower dropped its only copy of an acknowledged state

**Found by.** Independent tester of replication (a model).

**How it showed.** With whole-state commits, a follower acknowledged round N from `staged.bin`, and then got N and N+1 in one
batch of its watch. After a crash of all replicas and the loss of the leader's disk, no replica had the state of N.

**Cause.** The follower gave files only to the blobs of the batch's last round, and advancing the watermark dropped the
staged write. Background maintenance fetched the state up to a second later.

**Fix.** Both paths that advance the watermark, a batch and a full reload, first give files to the staged blobs.

**Cost.** None in the usual case, in which those files were written anyway.

**Test.** The `whole-states` schedules in `tests/simulation/test_histories.py` check every 50 ms that recent states are on a
majority. `staged_state_gets_no_file` in `test_history_bugs.py` shows that they fail without the fix.
