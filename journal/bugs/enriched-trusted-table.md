# An enriched trusted table multiplied the scores

**Symptom.** A trusted table with 38% frauds beside a training table with 3% gave scores 7.6 times too high, silently.

**Cause.** Calibration took the trusted rows for a uniform sample, and so did the votes on the consortium's share of missed frauds.

**Options.** An error above some ratio of the two rates would also refuse a bank whose labels miss most frauds, and small tables by chance. The
features tell the two apart: enrichment raises the trusted rows' mean score, and missed labels do not. `models/base_rate.py` compares three
hypotheses: a representative table, one that was selected by its features, and an enriched one. In the last case the bank keeps its prior rate and
does not vote. Nothing is refused.

**Results.** Three banks, 3,000 trusted rows, seeds 100 to 102. The ratio is predicted over actual frauds.

| Trusted table | Ratio |
| --- | --- |
| 20 times the frauds | 1.04-1.17 |
| The same with nearly useless features | 0.65-0.94 |
| 4 times the frauds | 1.04-1.16 |
| Representative, and the training labels miss three of four frauds | 0.89-1.04 |
| Only large amounts | 0.99-1.09, and AP 0.224; bf1bf5d had 1.16-2.12 and 0.163 |

**What went wrong.** Under a prior deviation of 0.7 on the rate, a fourfold enrichment passed for missed labels (ratio 3.1). The first version also
trusted the model's rate without limit. In a run that had taken 99% of the labels for false, an honest table then looked enriched, and the ratio was
0.01. The test now assumes that at least half of the fraud labels are right.

**Cost.** A bank with an enriched table gets no correction for the frauds that its labels miss.

**A threefold enrichment** still gave 2.2 to 2.6 if the features were weak or frauds rare. Enrichment then raises the mean score by 8% to 16%, which
the allowance of 12% for drift explained away. Most trusted tables are random samples without any drift, so the allowance is now a mixture. The prior
of the factor is no longer uniform up to 3,000, and an undecided bank takes a rate in between. Three banks, 3,000 trusted rows, three pairs of fraud
rate and feature strength, seeds 100 and 101:

| Predicted over actual frauds | Before (seed 100) | Prior share of enriched tables 0.12 | **0.05** |
| --- | --- | --- | --- |
| Threefold enrichment | 0.93-2.60 | 0.90-1.11 | 0.93-1.26, and once 1.66 |
| Twofold enrichment | 1.42-1.75 | 1.29-1.90 | 1.31-1.91 |
| The labels miss two thirds of the frauds | 0.68-1.17 | 0.29-0.87 | 0.54-0.88 |
| They miss half | 0.77-1.11 | 0.67-1.06 | 0.70-1.11 |

**Open.** With weak features, an enriched table beside complete labels and a random table beside incomplete ones are the same data. Refusing would stop
banks whose tables are as documented, so the documented case keeps the benefit of the doubt. From a probability of 15%, the client and `export` name both
causes, and the interval covers both. Of about 290 generated banks with random trusted tables, 9 got such a message. `test_threefold_enrichment_with_25_trusted_frauds_gives_the_right_rate` is expected to fail.

**A twofold enrichment was stated with confidence.** Its probability stayed near the prior's 5%, so the export called the doubled rate calibrated, with an interval that excluded the true one.
No method can give both tables the right score: if the features carry no signal, keeping half of the legitimate trusted rows and losing half of the training labels at twice the fraud rate give the same distribution of both tables.
So the report no longer rests on the prior. If the trusted frauds exceed what the labels explain by three standard deviations, and the features leave enrichment a probability of 1.5%, the rate is `uncalibrated`,
both causes are named, and the interval covers both. The scores do not change. A bank whose labels really miss half of the frauds gets the same message, unless its features rule enrichment out.
`test_twofold_excess_with_weak_features_is_not_called_calibrated` has both tables.

**Intervals.** `estimate_rate_interval` gives the 95% credible interval that `export` prints, under a wide prior, because the scores have already
used the trusted rows. It covers over 90% of simulated banks with 100 and with 5,000 trusted rows. That test assumes a right ranking.

**Test.** `tests/models/test_base_rate.py`. Both enriched consortia fail without the fix. At most 5% of representative tables of 5 to 3,000 rows count as enriched.
