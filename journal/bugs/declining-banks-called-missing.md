# `status` called the banks of a diverged run missing

**Found by.** An independent tester of the delivered model (a model).

**Symptom.** The updates of 11 of 12 connected banks were not finite. `status` said that they were missing, and that
the run would continue once they connect.

**Cause.** An aggregator withholds a bank that has declined, so the leader cannot tell it from an absent one.

**Fix.** An aggregator's status lists those banks. They are shown as `declined`, and the stall names that cause.

**Test.** `test_banks_that_decline_their_work_are_not_missing` in `tests/monitoring/test_overview.py`.
