# The round after a restart was lost

**Symptom.** A restarted warm start skipped its round 3, because the masked sum of honest banks overflowed. In the simulator, four of four seeds of the reported tables did.
Other runs skipped that round because most uploads were clipped. No answer was wrong.

**Cause.** The norm limits and the expected size of each sum came from the round before, which the parent's trained network had computed. There the banks' directions are small and
independent. Under the untrained network they are up to 45 times as large, and they agree, so the sum of a hidden layer left the range of its words.

**Fix.** A restart drops the limits and the estimates. The next round calibrates, as the first step of a cold start does, and its words hold any honest sum.

**Test.** `test_round_after_a_restart_does_not_rely_on_the_norms_under_the_parent`.
