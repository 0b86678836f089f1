# A seed that lacked one old blob and one link blocked all replicas

**Found by.** Independent tester of the fixes to replication (a model).

**How it showed.** With one link of three down, the replicas restarted, and the seed lacked an old view. Nothing committed
until the link returned.

**Cause.** The third replica had not caught up, and gave data only to a replica that all its peers reach. The seed waited for
that answer without a limit, and the third replica waited for the seed.

**Fix.** It suffices that the peers which accept the reader form a recovery quorum. A seed that still cannot settle its blobs
withdraws after 10 s.

**What failed first.** The withdrawn seed then refused reads itself, and the next replica waited for it. A peer that the recovery
quorum does not need is now retried for 5 s only.

**Test.** `test_seed_that_lacks_an_old_blob_and_a_link_does_not_block_the_majority` in `tests/simulation/test_damaged_disks.py`.
