# An emptied coordinator could take a stored run for one that it had helped to begin

**Found by.** A full test run on a loaded machine.

**Symptom.** `test_unfinished_run_stops_once_every_coordinator_is_emptied_for_another_warm_start` failed once. The
emptied coordinator accepted the stored run although its warm start file had changed, so a rolling restart could have
continued the earlier run.

**Cause.** `StoredRunCheck` takes `Replica.head is None` after the catch-up to mean that no run is stored. But the
catch-up logs only the ancestors of the newest record, and another task appends that record. With only round 0 stored,
the check raced with that append.

**Fix.** `wait_for_catch_up` also waits for the append if a peer reports the record as committed. Using the mirrored
head instead would be wrong: a replica that meets an uncommitted round 0 may be part of the majority that stores it.

**Test.** `tests/replication/test_catch_up_head.py`, which delays the append.
