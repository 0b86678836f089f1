# `status` did not name lost rounds while the aggregators kept running

**Found by.** An independent tester of the operator's manuals (a model).

**Symptom.** After a restore of all replicas, `status` said "no aggregator", although it listed them at round 30 and
the leader at 25.

**Cause.** The leader refuses an aggregator that knows a lost round, so no bank was reported as ahead. "Back up"
lacked the restart of the aggregators.

**Fix.** `status` names the lost rounds and the aggregators to restart, and docs/recovery.md has the step.

**Test.** `test_aggregators_that_are_ahead_of_the_leader_show_lost_rounds` in `tests/monitoring/test_evidence.py`.
