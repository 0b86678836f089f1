# A pause of the seed delayed commits by a further 30 s

**Found by.** The developer of the protocol (a model), with mixed-fault simulation seed 3966.

**Symptom.** The replica that was filling a new etcd cluster was paused. After it resumed, nothing committed for 30 s.
Shown in the simulation only.

**Cause.** The model of etcd drops a proposal whose member is paused, and the seed waited 30 s for each write.

**Fix.** It waits 10 s, and then starts the generation again. etcd itself gives up a proposal after about 5 s plus two
election timeouts, so the longer wait gained little.

**Test.** `test_rounds_begin_soon_after_the_seeding_replica_resumes` in `tests/simulation/test_schedules.py`.
