# The dashboard reported a stall when a wait for budget ended

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** A wait for budget ended on time, and the banner said `Stalled for 2 min 24 s: uploads do not arrive`
until that round committed.

**Cause.** The round's age included the wait.

**Fix.** The leader reports the time before the round's first grant. A round that lacks nothing is timed from that
grant. A wait that begins after the first grant still counts.

**Test.** `test_ended_wait_for_budget_is_no_stall` in `tests/monitoring/test_overview.py`.

**Second check.** Another independent tester (a model) showed that remaining case. The leader now also notes when the round last lacked
banks while a candidate had no budget. Test: `test_status_tells_when_the_open_grants_of_a_crashed_aggregator_expire`.
