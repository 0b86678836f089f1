# Category tables overfitted late in a run

**Found by.** The developer of the source weights (a model).

**How it showed.** With mostly false fraud labels at four banks, runs ended 6-15% below the average precision (AP) of round 25.

**Cause.** The tables' prior grows with the passes over the examples. Their number comes from a census that secret factors
blur, by a factor of 2.3 at four banks. Where it was too high, repeated labels counted as new evidence.

**Fix.** The tables use the count minus one standard error. Over six seeds, the worst final share of the true AP rose from
0.84 to 0.97. Reporting Kish's effective count gave 0.93. Two standard errors gave 0.99, but one run predicted 1.55 times
the frauds in round 25. At 600 banks the prior changes by 7%. Runs of revision 1 keep their merge.

**The remaining case.** Those figures are from 5582d70, which also had the [confirmed shares](shared-errors-learned-as-frauds.md). On ten
new seeds with a global head, one run of that commit still ended 12% below round 25, with one of the highest censuses. That case
passes without the shares, but nothing ruled it out, because the stop did not restore the tables. The
[evaluation](../evaluation-stage.md) keeps whole checkpoints, and the case is no longer expected to fail.

**Test.** `tests/models/test_table_prior.py`.
