# A deposed leader made the aggregators discard their uploads

**Symptom.** In a failover schedule, a leader was paused for a second and replaced. A bank then sent the same payload twice, although its aggregator had not failed.

**Cause.** When an epoch ends, the task of each run removes that run from the leader. The links learned of the end a few iterations of the event loop later, after the epoch's
own tasks had stopped. A directive in between listed no run, and an aggregator discards what it holds of such a run. It needs a leader that is still connected when it loses its
epoch, which the shorter leader timeout made more frequent.

**Fix.** The epoch is marked as over before its tasks are awaited, so no further directive is created.

**Test.** `test_leader_failover_makes_no_bank_upload_twice`, seed 2.
