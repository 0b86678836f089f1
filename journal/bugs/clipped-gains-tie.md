# A proposal that was far better than its parent could get only half the weight

**Finder.** The developers.

**Symptom.** In a test with a lowered limit, a bank reported the same gain for the proposal and for its mean with the parent. The server breaks such a tie in favor of the mean.

**Cause.** Each model's gain was clipped by itself, [as for the trees' weights](uneven-banks-undercounted.md). That happens at banks with many frauds if the parent is poor.

**Fix.** Every step that compares several models scales a bank's losses by one factor.

**Test.** `test_gains_beyond_the_limit_still_say_which_share_is_best`.
