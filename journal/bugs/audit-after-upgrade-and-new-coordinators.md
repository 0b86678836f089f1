# The audit judged an upgraded run's rounds by later coordinators

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A run of 9d71605 was upgraded, and then grew from three coordinators to five. The audit called its first rounds violations.

**Cause.** For a leader that had logged no coordinators, it assumed those of today's `run.toml`.

**Fix.** A majority of any logged set makes such a round "not checked".

**Test.** `test_leader_that_logged_no_coordinators_may_have_had_an_earlier_set` in `tests/audit/test_evidence.py`.
