# The audit blamed correct runs whose leader's log was lost, and passed false metrics

**Found by** independent testers (models), and a model's review.

**How it showed.** After a leader was paused in a merge and its successor's disk was replaced, `audit` reported "received round 4 before it was committed". After an upgrade and a
replaced disk, it called every round of the earlier release a false merge. A record with false metrics, which decide a promotion, passed.

**Cause.** Without the committing leader's log, any leader's merge stood in for the time of the commit, and an unknown arithmetic counted as the audit's own. Metrics were not compared.

**Fix.** Only the merge of the committing epoch dates a round, and the logged time of a commit counts only if the same leader committed the next round. My first fix also trusted it for a run's last
round; a second tester paused the leader there, and its successor published the version first (`test_leader_that_was_paused_before_it_logged_the_last_commit`). An unknown arithmetic makes a
difference inconclusive. The metrics of records of format 6 are recomputed.

**Not done.** Without `retention.payloads`, no metric is checked. The audit does not repeat the decision to promote.

**Tests.** `test_late_merge_of_a_deposed_leader_does_not_date_a_commit` and `test_false_metric_is_a_violation_only_if_the_leaders_arithmetic_is_known`.
