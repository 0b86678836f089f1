# A private head learned the label errors of its bank as frauds

**Found by.** An independent tester (a model), as one case of [confused classes](latent-classes-confused.md).

**Symptom.** Two sources are wrong at night at one of four banks, and the third at the others. That bank's night rows got 18 to 21 times their frauds on two of three seeds.

**Cause.** The false-positive logits are shared, so only the private head can fit an error that one bank has. The shared model was right: with the shared head, those rows got 0.9 to 1.3 times their frauds.
All earlier attempts had tuned the shared model. The bank's 16 to 22 trusted frauds preferred the shared head by 15 to 26 nats, but the final fit of a head read only noisy rows.

**Fix.** From revision 6 on, a bank scores with the shared head, and says so, if its trusted rows prefer that by 5 nats (`models/fraud/head_check.py`). Each head gets a free scale, so inverted or random trusted labels do not decide.
With trees, the night rows of seeds 100 and 101 get 0.97 and 1.09 times their frauds. The average precision of that bank and the next is 0.98 of the true model's, from 0.79 and 0.96 without trees.

**The first version caused a regression,** which an independent tester (a model) found. A real pattern of one bank that is newer than its trusted rows is also refuted by them, and dropping the head halved that bank's average precision.
Now the labels must agree: a source that reports the shared head's surest frauds must have under a fifth of that share among the labels that the private head raises most. A bank with one source,
or whose sources label different rows, always keeps its head. The bad bank of seeds 100 to 103 still loses it.

**Cost.** One pass over the trusted rows for each head. A bank whose head is refuted also loses what that head had right. None of 120 banks of `real-typical-101` had its head refuted.

**Open.** It needs about ten trusted frauds, and a source without the error. A real pattern is still dropped if it is newer than the trusted rows and one source does not report it, or not yet. The comparison of versions and the trees' targets still use the private head.

**Test.** `test_private_head_does_not_keep_the_label_errors_of_its_bank` and `test_private_head_keeps_a_real_pattern_that_is_newer_than_the_trusted_rows`. The older test of this case allows 30% on about 50 frauds. It got 36% with one of three roundings, and so stays an expected failure.
