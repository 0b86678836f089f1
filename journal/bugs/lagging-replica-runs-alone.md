# One lagging replica of an earlier release continued the run alone

**Found by.** An independent tester of the operator's tools (a model). It was left open in changed-coordinator-set.md.

**Symptom.** Three coordinators of 8a9433c, 9d71605 or e486f15 reached rounds 7 to 9 while one had stopped with round 2 in its log. After a
reboot and two calls of `provision`, that one led alone and opened round 4.

**Cause.** Those releases store no list of replicas, and a reboot removes the witness that names the peers.

**Fix.** A coordinator that is configured alone and has no list reads its logs. It exits if its last commit names several replicas, or if
it has rounds and has never led.

**Wrong guess.** That nothing else names the peers. The mirror and `etcd.log` of 9d71605 do not, but a leader's events do. A follower's
events name them only by chance, so the rule uses its lack of a term instead.

**Rejected.** Refusing every directory without evidence, which would stop upgrades of runs with one coordinator. So a directory whose
event log was deleted is still accepted; the expected failure in the same test file shows that.

**Cost.** One pass over the event log at the first start.

**Test.** `test_logs_of_an_earlier_release_show_whether_the_replica_had_peers` in `tests/coordinator/test_replica_set.py`.
