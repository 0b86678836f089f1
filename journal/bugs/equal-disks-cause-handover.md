# With equally slow disks, the leader handed over

**Found by.** Independent tester of replication (a model).

**How it showed.** With every fsync at 3 s on all replicas: "disk takes 4.9 s here and 1.000 s there".

**Cause.** A follower's probe ends after 1 s and reports that time. The leader compared it with the full time of its own write.

**Fix.** A hung write counts only against a probe that took less than 1 s.

**Test.** `test_hung_disk_is_no_reason_to_hand_over_to_a_replica_whose_probe_timed_out` in `tests/replication/test_election.py`.
