# `explain` blamed exact labels for undeclared down-sampling

**Found by.** An independent tester of a bank's commands (a model).

**Symptom.** A training table kept all frauds and 5% of the legitimate rows, and did not declare that, which CSV
cannot. Even the lower bound `at least` called exact labels wrong.

**Cause.** The bound took the trusted rows' fraud rate for that of the training table, so every label beyond it had to
be false.

**Fix.** Down-sampling multiplies the odds of a fraud label by one factor, in every source and at every score. An
excess of labels is now blamed on sources only if something contradicts such a factor: the sources of most rows, the
lower or upper half of the scores, or labels with the scores of legitimate rows. Otherwise every figure is `unknown`
and every bound 0.

On 16 generated banks of a seed that was not used for development (89 sources), with a tenth of the legitimate rows,
the figures fell from 29 to 2 and the positive bounds from 38 to 6. On the whole tables both counts stayed, at 12 and
9. So it is narrowed, not closed: one of 24 down-sampled banks still had its cleanest source blamed.

Failed attempts: asking for evidence of down-sampling, instead of evidence against it, left small banks blamed.
Letting any one source contradict the factor left twice as many bounds on eight banks, since a source may miss most of
its frauds.

**Second fix.** If the sources of most rows miss as large a share of the frauds as the down-sampling omits of the other rows, their
label counts contradict the factor, and an exact source was blamed. Down-sampling also adds the scores of the fraud labels to the
table's scores, which false labels do not. If the trusted rows' scores are 20 times likelier under the factor than without it, every
figure is now `unknown`. With a tenth of the legitimate rows, that case was blamed in 20 and 14 of 20 draws (2,000 and 16,000 trusted
rows), and now in none; with 30% of them, in 1 and 4, and now in 1 and 1. Five complete generated consortia lost no bound.

Failed attempts: smoothing the table's histogram gave it too heavy a tail, so complete tables looked down-sampled. Demanding that the
scores favour a complete table gained one case of 80, and hid the figures of a complete one. Printing `unknown` for every table without
a declaration was rejected, since complete tables and CSV files have none. Where the trusted rows are few, down-sampling can still pass unseen.

**Test.** `test_undeclared_downsampling_blames_no_exact_source` and `test_exact_source_is_not_blamed_if_the_others_miss_most_frauds` in
`tests/serving/test_error_bounds.py`.
