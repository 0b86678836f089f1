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

**Open.** Plain uploads do not carry the count, because an aggregator could average its factor out. No estimator can do better: the aggregator sees all that the server sees, and the total of three banks, or of one large one, is nearly a single bank's count.

**Tests.** `tests/stages/test_uneven_banks.py`, `test_masked_census_counts_at_least_half_of_the_sum`.
