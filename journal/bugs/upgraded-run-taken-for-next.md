# A run of an earlier release was taken for the next one

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** After the next run was provisioned with another seed, `status` said `Finished after 6 rounds` of a run that 9d71605 began.
With only `warm_start` added, coordinators that kept an unfinished run continued it from round 8 to 20 and delivered its model.

**Cause.** Those records have no settings. `status` compared nothing, and the coordinator only the job digest, which omits `warm_start`.

**Fix.** `describe_record_differences` compares the digest, and tells a cold start by the histograms in the layout of round 0.

**Limit.** The records do not show which file a warm start had, so a change from one path to another goes unnoticed until the run has ended.

**Test.** `tests/lifecycle/test_next_run_after_upgrade.py`.
