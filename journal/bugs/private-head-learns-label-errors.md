# A private head learned the label errors of its bank as frauds (open)

**Found by.** An independent tester (a model), as one case of [confused classes](latent-classes-confused.md).

**Symptom.** Two sources are wrong at night at one of four banks, and the third at the others. That bank's night rows got 18 to 21 times their frauds on two of three seeds.

**Cause.** The false-positive logits are shared, so only the private head can fit an error that one bank has. The shared model was right: with the shared head, those rows got 0.9 to 1.3 times their frauds.
All earlier attempts had tuned the shared model. The bank's 16 to 22 trusted frauds preferred the shared head by 15 to 26 nats, but the final fit of a head read only noisy rows.

**What failed.** An independent tester (a model) broke both attempts.

| Attempt | Gain | Regression |
| --- | --- | --- |
| Score with the shared head if the trusted rows prefer it by 5 nats (`64b935ee`) | With trees, the night rows got 0.97 and 1.09 times their frauds | Trusted rows also refute a real pattern that is newer than they are. That bank's average precision fell from 0.203 to 0.095. |
| Only if one source also lacks the pattern (`11c33e4c`) | The same | The same, if only chargebacks report the new pattern, which is usual |

**The labels cannot decide it.** A source's errors at one bank, and a real pattern that only this source reports and that began after the trusted rows, give the same labels in both tables, and need opposite scores.
The loss from either wrong choice is about half of the bank's average precision. So the head stays, as before, and from revision 6 on the bank gets a warning with both causes (`models/fraud/head_check.py`).
None of 120 banks of `real-typical-101` met its condition. It needs about ten trusted frauds, and costs one pass over the trusted rows.

**Not tried.** With a declared `time`, trusted rows that are as recent as the training rows would make the first attempt safe. The index does not keep their times.

**Tests.** `test_pattern_that_the_trusted_rows_lack_is_kept_with_a_warning`, and the expected failure `test_private_head_does_not_keep_the_label_errors_of_its_bank`.
