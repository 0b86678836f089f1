# An extended run stalled at an aggregator that had restarted first

**Found by** an independent tester (a model), at a round trip of 80 ms.

**How it showed.** After `rounds.count` was raised, every upload was refused with "cannot be checked" until the aggregator restarted again.

**Cause.** The directive of a finished run has no challenge, and the aggregator kept the first challenge that it had for a head.

**Fix.** It opens the round again whenever the challenge changes, which [a retry](round-without-sum-counts.md) needs too.

**Test.** `test_round_is_opened_again_under_a_new_challenge`.
