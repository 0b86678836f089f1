# A bank kept returning to an aggregator that its uploads did not reach

**Found by.** The independent tester of the banks' links (a model).

**Symptom.** The path to a bank's first choice passed handshakes but no upload. With a budget of one upload in a
window, no round committed in 180 s.

**Cause.** The bank left after `uplink_timeout`, and returned within seconds because the heartbeats looked healthy.

**Fix.** Such an aggregator ranks last until the client restarts. Cost: the bank does not return to it by itself after
the path has healed.

**Test.** `test_bank_returns_to_a_cut_uplink_only_if_no_other_aggregator_serves` in `tests/client/test_router.py`.
