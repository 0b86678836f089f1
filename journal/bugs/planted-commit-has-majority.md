# A planted commit without peers sometimes had a majority

**Found by.** A full run of the tests.

**Symptom.** `test_commit_without_a_majority_of_copies` failed once, because the audit found no violation.

**Cause.** The audit was right: the logs name two replicas for every commit. The planted leader waited only for its
own disk, and each time a follower had finished first.

**Fix.** The planted bug also delays each follower's acknowledgement by 0.5 s. The assertions are unchanged.

**Test.** That test, in `tests/audit/test_planted_violations.py`.
