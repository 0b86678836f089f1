# One source for each channel hid most frauds

**Found by.** A lead of the independent tester of the model (a model), confirmed by the independent tester of a bank's tools (a model).

**How it showed.** With exact labels and one source for each channel, one channel got 0.04-0.18 of its frauds, and average
precision (AP) was 0.59-0.75 of the true model's (three seeds).

**Cause.** The likelihood gave a fraud's source only an intercept. A source's dependence on the features could enter only
through its false-positive logit, so its frauds became false positives.

**Fix.** `models/fraud/source_assignment.py` estimates from a bank's legitimate labels which column predicts the source, and
the likelihood adds that table to both classes. If legitimate labels name no such source, the fraud labels decide, by
segment, and only if nearly every source is absent from some segment. The same data now gives 0.83-1.11 of each channel's
frauds and 0.99 of the AP. Runs that earlier commits began keep revision 1 of the method, and so their scores.

**Second check.** An independent tester of the fix (a model) showed a regression: if only the legitimate rows' sources followed the
channel, one channel got half its frauds. The estimate is now used only if it also fits the fraud labels. The first such check
rejected it when 30% of the frauds came from another channel's source. The next tester (a model) showed that, and proposed to test
an equal mixture of the estimate and no dependence instead.

**Cost and limits.** Each round reads up to 8,000 more rows. For further columns, see
[the open cases](latent-classes-confused.md).

**Test.** `tests/models/test_source_assignment.py`.
