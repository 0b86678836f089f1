# Replicas that were upgraded before round 1 waited for each other

**Found by.** An independent tester (a model).

**Symptom.** Three replicas of 8a9433c, stopped after round 0, never served under a later release.

**Cause.** Only the leader had logged round 0; the followers had it in their mirrors. The leader's directory waited for two others with rounds to prove its set of coordinators. The
followers counted as empty, stored the set at once, and waited at the start gate for the leader.

**Fix.** A directory that has a mirror but no stored set belongs to the run, and counts towards the three that prove the set. It stores the set only with that proof, or when no replica has a round,
so that a restart does not make it look new.

**Test.** `test_upgrade_while_at_most_one_replica_has_logged_round_zero`.
