# One bank's full meter made the others upload again and again

**Found by.** An independent tester (a model), as a lead from a run with a tight budget, in which 17 attempts aborted. It was shown on the state machines.

**Cause.** A bank's own meter can be fuller than the ledger. The bank then declines and says for how long, but its aggregator offered it again in each attempt. If the quorum needed it, the leader gave the others new grants
whenever their payloads were stale. `status` also believed any wait that a bank claimed.

**Fix.** The aggregator does not offer the bank until that wait ends or the round is committed, so the leader waits without grants. `status` shows at most one window.

**Tests.** `test_others_do_not_upload_again_while_the_quorum_needs_a_bank_whose_own_meter_is_full` and `test_status_limits_the_budget_wait_that_a_bank_claims`.
