# A backup listed a finished run, but lacked its model

**Found by.** An independent tester (a model): 2 of 150 copies of a follower, with three schedules and no fault.

**Symptom.** After a restore from such a copy, the run and its version were listed, but every replica reported lost blobs, and the export failed.

**Cause.** A follower that lags applies several revisions at once. It stored only the blobs that the open runs need, and fetched those of a run that had ended within the batch up to a second later.

**Fix.** Before its mirror moves on, a follower fetches the states and models of all entries that it skips, also when it reads etcd's latest revision instead of its watch. It goes on without one that no
reachable peer has, and `status` then shows `fetching`.

**What failed.** Fetching them in a step of their own cost a round trip in each batch, and a follower at 1.2 s fell behind. Blobs and values are now fetched at the same time.

**Cost.** A follower that lags acknowledges later by those transfers.

**Test.** `test_mirror_of_a_lagging_replica_lists_no_finished_run_without_its_blobs`.
