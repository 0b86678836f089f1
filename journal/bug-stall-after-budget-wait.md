# The dashboard reported a stall when a wait for budget ended

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A wait for budget ended on time, and the banner said `Stalled for 2 min 24 s: uploads do not arrive`
until that round committed.

**Cause.** The round's age included the wait.

**Fix.** The leader reports the time before the round's first grant. A round that lacks nothing is timed from that
grant. A wait that begins after the first grant still counts.

**Test.** `test_ended_wait_for_budget_is_no_stall` in `tests/monitoring/test_overview.py`.
