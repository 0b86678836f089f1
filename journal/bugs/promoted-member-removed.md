# A joining replica removed the member of another that had just joined

**Found by.** A lead from reading the code (a model), reproduced in the consensus simulation.

**How it showed.** Two replicas of five restarted together. The first served, lost its member, and had to join again.

**Cause.** The second replica listed a learner, waited for its owner's report, and removed it as abandoned. It had been promoted
during the wait.

**Fix.** The member must still be a learner after that wait. etcd has no conditional removal, so a window of one round trip
remains, which costs one more join.

**Test.** `test_joining_replica_does_not_remove_a_member_that_was_just_promoted` in `tests/simulation/test_rejoining.py`.
