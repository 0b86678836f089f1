# A bank that declined for lack of budget never got its payload's outcome

**Found by.** Independent tester of the core (a model).

**How it showed.** In a run paced by the budget, a killed and restarted client rejected the next round as "served before
the pending outcome" and reconnected. `audit` then reported that it had received round 27 after round 28. No model or
private state was wrong.

**Cause.** A regression of 469b751, which let a bank decline after it had stored its payload. The aggregator sent
outcomes only after an `Offer`.

**Fix.** The aggregator sends the outcome of every declined round too; a bank without a payload ignores it. The cost is
one more proof for each declined round.

**Test.** `test_bank_that_declines_for_its_budget_gets_the_outcome_of_its_payload` in `tests/protocol/test_charges.py`.
