# The audit of a correct history stayed inconclusive after a join and replaced disks

**Symptom.** After thirty simulated days, the audit exited with 3: "committed under a lower quorum than the 6 of run.toml".

**Cause.** A default quorum follows from the number of banks at that time, which only the leader's event log had. Two banks had joined since, and the
coordinators' disks had been wiped in turn. The commit log is copied to an empty replica, and events are not.

**Fix.** Each commit record has `bank_count`. Earlier records still depend on the event logs.

**Test.** `tests/audit/test_quorum.py::test_recorded_bank_count_needs_no_event_log`
