# After a pause of the leader, a bank uploaded twice

**Found by.** Schedule 451 of 500 of the simulation's `failover` profile. The rule is older than several runs.

**Symptom.** A bank got a second grant although an aggregator had reported its upload. That costs bytes, and breaks no promise.

**Cause.** The leader had been paused for 0.65 s. The first aggregator to acknowledge a new directive was then over 0.6 s ahead of the other, which had had nothing to acknowledge. For a few
milliseconds that one was left out, with its contributions.

**Fix.** The latest interval without a directive does not count as lag.

**Test.** `test_pause_of_the_leader_does_not_make_the_second_aggregator_to_answer_lag` in `tests/protocol/test_health.py`, which failed before.
