# `explain` printed error rates that the evidence does not determine

**Found by.** The developer (a model) who fixed [explain-clears-rule-source.md](explain-clears-rule-source.md).

**How it showed.** With random scores, exact sources got up to 98% wrong. A rule source without legitimate rows got 47% against 58%.

**Cause.** No row has both a source and a true label, so an error rate follows only from the scores, and from assumptions about the
source. The estimator printed a figure even where the scores said nothing, and printed a lower bound as if it were an estimate.

**Fix.** `serving/error_bounds.py` lists the curves from score to fraud probability that the trusted rows admit, and the error rates that
each allows. An estimate is printed only if all of those are within 0.3 of it; otherwise it is `unknown`, as are its suspects' probabilities.
A baseline's scores are not taken as evidence, since they repeat its training labels. A new column has a lower bound that assumes nothing
about the source. The estimator and the ranking are unchanged.

**Results.** Fraud labels, on seeds that were not used for development. Errors are in points, before → after.

| Data and model | Sources | With a figure | Mean error | Off by more than 30 | Lower bound too high |
| --- | --- | --- | --- | --- | --- |
| Generator, 24 small banks, default after 60 rounds | 139 | 35% | 10 → 6 | 8 → 1 | 0 |
| The same after 2 rounds | 139 | 23% | 18 → 11 | 28 → 2 | 0 |
| The same with FedAvg, FedAdam and FedBiO | 417 | 0.5% | 24 → 1 | 135 → 0 | 0 |
| 11 label patterns; true, noisy, random and reversed scores | 372 | 39% | 33 → 5 | 154 → 2 | 0 |

**Failed attempts.** Printing the range itself: its upper end was up to 58 points below the truth. A lower bound from the source's own
rows was up to 25 points too high, since a source can get more than its share of the frauds. With FedAdam's scores as evidence, the
printed figures were off by up to 88 points.

**Cost.** `error_rate` and `error_probability` can be null. Most sources of small banks, and nearly all under a baseline, have no figure.

**Open.** A source that labels each row as fraud with the row's fraud probability is mostly wrong, and its table has the same distribution
as an exact source's. No estimator can tell them apart without trusted rows that carry a source's label; the output says that the estimate
can be too low. One nearly exact source among 915 got 96%, with 9 trusted frauds and a model of 2 rounds; two changes of the bounds did not remove that.

**Intervals.** Each rate now has a 95% interval that allows for such a source: the upper end takes the labels to be right only as
often as their rows' scores say, under the least favourable admitted curve. For legitimate labels, it gives the source all frauds of
the bank. On six generated consortia of 16 small banks (seeds 0 to 2, not used for development; `typical`, `irregular` and `disputed`
complete, and three with undeclared down-sampling), the intervals covered 549 of 551 rates of fraud labels and all 512 of legitimate
labels. Both misses were down-sampled tables. The price is width: for fraud labels, the mean interval of a complete table was 0.01 to
0.99. The narrow range under the estimator's assumptions stays unprinted, for the reason above. The expected failure for this source
became a test of its interval, since no estimate can be right for both it and an exact source.

**Test.** `tests/serving/test_error_bounds.py`. It replaces the `outcome` case of `test_explain.py`, which asked for a figure that the data do not determine.
