# `status` called a restored run finished

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A finished run was restored to round 5, and two of three replicas were started. `status` said `Finished
after 24 rounds` and exited with 0. The tester also saw a revoked bank without the model listed as `finished`.

**Cause.** Without a leader, the operator's cache was dropped only for another run or empty disks.

**Fix.** It is also dropped if a majority of the coordinators answers with earlier rounds. A bank's `finished` is
unchanged, because no server knows who has stored the model; docs/monitoring.md now says what it means.

**Test.** `test_run_is_not_finished_after_a_restore_that_has_no_leader_yet` in `tests/monitoring/test_live_run.py`.

**Second fix.** With one restored replica at round 4, `status` still said `Finished after 14 rounds`, and again once that was stopped.
One replica may only lag, so dropping the cache would lose a true result. The cache now records that the last answers contradicted it, and
the run is not finished until a coordinator has its rounds. An end that only the cache knows is described as observed earlier. Cost: if a
lagging replica is the last to be seen, a finished run shows as unreachable. Test:
`test_contradicted_end_is_unknown_until_a_coordinator_confirms_it`.
