# The audit could not recompute some rounds of upgraded runs

Found by the developer of the upgrade fixes (a model), on runs with `retention.payloads`. Both faults came from fixes after 9d71605, and were never released.

**Symptom.** A resumed run of 8a9433c with a budget other than 40 MB got a violation in its converting round. A run of 9d71605 was inconclusive,
because round 1, or a converting round, gave another result.

**Cause.** Since 0b0d18e the conversion depends on the budget, which the audit did not pass. The scaling and the converted state have new arrays.
The upgrade tests retained no payloads, and so saw neither.

**Fix.** The audit reads that budget from the converted state, because `run.toml` may have changed since. If a round 1 or a converting round of
9d71605 differs, it is listed under `Not checked`, as every round of 8a9433c is. All its training rounds are still recomputed.

**Cost.** Only the audit of 9d71605 can find a false sum in those rounds.

**Test.** `tests/lifecycle/test_upgrade_from_8a9433c.py` and `test_upgrade_from_9d71605.py`, whose fixtures now have the payloads.
