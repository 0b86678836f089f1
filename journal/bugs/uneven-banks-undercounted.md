# With very uneven banks, 16,500 fraud labels counted as a few hundred

**Found by.** An independent tester (a model).

**Symptom.** One bank with 400,000 rows at 4% fraud and six with 10,000 at 0.1% trained for 19 rounds. The large bank ended a third below its own logistic regression.

**Cause.** The census averaged the logarithms of the counts, and assumed that their deviation is 1.3. That number N sets the horizon, the priors and the trees' rounds.

**Fix.** A masked upload also has the count itself, times a new secret factor with mean 1. N is at least half of the sum, up to 8,000; with that deviation, the earlier estimate is 0.65 of it,
so ordinary consortia keep the N on which the constants were tuned. Where the sum decides, small banks get less weight, and the tables' norm limit follows the large banks.
Runs of earlier revisions keep their census.

Average precision of the network alone, in the simulator on seed 0:

| | Large bank | Three small banks |
| --- | --- | --- |
| The sum as N, and nothing else | 0.179 | 0.005, 0.004, 0.005 |
| And less weight for small banks | 0.195 | 0.011, 0.017, 0.014 |
| And the higher norm limit | 0.201 | 0.012, 0.020, 0.014 |
| With the limits against a false count: the present code | 0.193 | 0.009, 0.013, 0.011 |
| Control: all banks have 4% fraud | 0.204 | |

**What failed.** The right count alone made the small banks worse than before (0.007 to 0.010, with trees). A bank's weight is the root of its drawn labels, so one label of a small bank
counted 140 times as much as one of the large bank, and the longer run memorized them.

The first version believed any count. In `test_one_bank_with_huge_updates_in_every_round`, one faulty bank then lowered the others' average precision from 0.19 to 0.08. Now a round's
impossible sum is ignored, the sum raises N to at most 8,000, and a bank with 100 fraud labels keeps its whole weight.

With the right count, the evaluation still discarded the trees on one of two seeds (0.19 instead of 0.28). The large bank's gain is clipped, and the noise of six banks with about one held-out
fraud each outweighed it. Their losses now have the square of their factor in training, and four of four seeds keep the trees in the simulator, at 0.25 to 0.28.

The large bank's gain was also clipped for each weight of the trees by itself, so all four were equal and the prior chose 0.34. A bank now scales its gains by one factor, so that the largest has the limit.
On seeds 100 to 102 the weight is 0.47 to 0.49, and the large bank's average precision rose from 0.274, 0.269 and 0.282 to 0.295, 0.293 and 0.307. A weight of 0.6 would give 0.306, 0.300 and 0.314.
With 4% fraud at all banks, it rose from 0.325 to 0.328 on one seed. Runs on loaded processes could also [close that round without the large bank](mixture-misses-large-bank.md).

**Cost.** The sums show the consortium's number of fraud labels, as those of the trees already did. In a consortium with an N below 8,000, a hostile bank can claim to be the large one.
With updates at the norm limit, it then leaves 16 small banks an average precision of 0.13 after 30 rounds, instead of 0.18.

**Plain uploads.** They carried only the logarithm, with a fixed log-normal factor of deviation 1.7. Three banks counted 0.8 to 17 times their fraud labels, and one large bank a seventh.
From revision 6 on they also carry the count, with the same fixed factor, so the second value reveals nothing more. That factor's logarithm is uniform within 1.45, which is about the narrowest
distribution whose median error at one bank stays above a factor of 2. The estimate is then within a factor of 4.3 of a masked run's, and for three equal banks its logarithm has the deviation 0.48 instead of 0.98.
The plain forms of the tests in [rounding-flips-fits.md](rounding-flips-fits.md) are ordinary tests again.

That costs privacy. From this value alone, an aggregator's median error falls from a factor of 3.1 to 2.1, and it gets a certain range. The gradients of the built-in model already give it 1.1 to 1.75
([label-privacy.md](../label-privacy.md)); those of custom models were not measured. The only new runs with plain uploads of this algorithm are those of large custom models.
I rejected the deviation 0.6 of the masked summand, which would have given 1.5.

**Open.** With one large bank, a plain run's count is still off by that bank's factor, up to 4.3. No estimator can do better without giving up the factor: the aggregator sees all that the server sees, and the total is that bank's count.

**Tests.** `tests/stages/test_uneven_banks.py`, `tests/training/test_plain_census.py` and the census tests of `tests/bilevel/test_default.py`. The open case is in `tests/training/test_known_issues.py`.
