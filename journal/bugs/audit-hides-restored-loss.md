# After a restore, `audit` said that durability held

**Found by.** A lead from an independent tester (a model), reproduced on real processes.

**Symptom.** A run of 14 rounds was restored to round 5. The audit exited with 1, but said `durability held`, and "received round 5 after
round 8" of a bank that had refused to go back.

**Cause.** Durability was judged by the leaders' logs, which the restore had rolled back too. The audit did not read the event with which
a bank refuses an earlier round.

**Fix.** That event is a violation of durability which names both rounds, once for each bank, and no longer one of committed reads. A round
that only banks have seen makes durability inconclusive: their logs cannot show whether it was lost or never committed.

**Test.** `test_earlier_round_that_a_bank_refused_is_a_loss_at_the_coordinators` and the test after it, in `tests/audit/test_evidence.py`.
