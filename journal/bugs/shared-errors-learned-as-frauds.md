# Errors that sources share were learned as frauds (open before convergence)

**Found by.** The developer of the source weights (a model), as a regression of cd0e201.

**How it showed.** Four of ten runs reached 0.83-0.95 of the true model's average precision (AP). In round 25, a bank
without trusted rows predicted 1.26 times its frauds.

**Cause.** The noisy labels do not identify the latent classes. The fraud logit learned the majority's errors first, and
was 3 to 4 too high on those rows for 30 rounds. The penalty against that acted on the false-positive logits' coefficients alone.

**A fix that was undone.** In 5582d70, the part of a source's weight above the weighted mean counted as a confirmed fraud in the
likelihood, in place of the penalty. The lowest share of the true AP in round 30:

| Variant | 150,000 rows, 6 seeds | 40,000 rows, 3 seeds |
| --- | --- | --- |
| A line search in the private fit | 0.86 | 0.55 |
| The same with more trusted weight | 0.13 | 0.57 |
| 0.4 times the confirmed share | 0.99 | 0.92 |
| Only the part above twice the unweighted mean | 0.99 | 0.70 |
| **The confirmed share** | 0.99 | 0.96 |

Passing the penalty's gradient to the encoder also failed: one run fell to 0.05 in round 25.

**Cost.** By itself, on 20 banks: 1.5% of AP in `irregular` (4 seeds), 0.7% in `typical` and none in `conflicting` (2 seeds each).

**Why it was undone.** The weights are shared, and a source may be bad at one bank. An independent tester of that commit (a model)
saw such a bank's large frauds predicted at 0.55 times their number, against 0.9-1.0 before. With 0.15 times the share beside the penalty,
two of four runs with patterned errors there fell to an AP of 0.04-0.05, against 0.10-0.12 with the penalty alone. The penalty is back.
With it and [the tables' new prior](tables-overfit-late.md), six runs on new seeds had 0.89-1.0 of the true AP in round 25, and
0.98-0.99 as delivered.

**Test.** Both are expected to fail, beyond a wider bound that must hold: `test_errors_that_two_sources_share_are_not_learned_as_frauds`, `test_calibrated_scores_sum_to_the_number_of_frauds`.
