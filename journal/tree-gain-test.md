# Ending or extending the trees by their held-out gain

**Problem.** With 600 generated banks of real size, the 103 tree rounds took 107 s of a 325 s run and added 0.0001 of average precision (AP). On IEEE-CIS the same
rounds add 0.06, and twice as many add more. A fixed number is wrong for both.

## The test

`trees/gain_test.py` is a score test. It adds four values to an upload and no round. The table has its estimate in nats for each fraud label, by completed rounds of boosting.

| Data | 10 | 14 | 20 | 45 | 99 | Change of AP by the mixture after 100 rounds |
| --- | --- | --- | --- | --- | --- | --- |
| `ieee-100` | 0.055 | 0.077 | 0.100 | 0.172 | 0.209 | +13% |
| `typical-100-20` | 0.002 | 0.001 | 0.003 | 0.007 | 0.005 | +2.5% |
| `handbook-100`, also with the growing trees | 0 | 0 | 0.002 | | | +0.7% |
| `typical-100-150`, likewise | 0 | 0.0003 | 0 | | | -0.5% at a weight of 0.3 |

A large gain shows with the first two trees. A small one shows late, so the limit is low for a small consortium, whose rounds are cheap, and rises over the first 24 rounds.
`typical-100-150` ends after 15 rounds instead of 103, and `handbook-100` and `typical-100-20` run to their end.

**Under 50 banks the test no longer ends the trees.** On eight `drifting` banks with about 100 held-out frauds, it ended them in 2 of 12 runs. One of those, repeated without the test,
had an AP of 0.1521 instead of 0.1453, and its mixture step gave the trees a weight of 0.3.

## What failed

| Option | Result |
| --- | --- |
| No tree round at all: test the network's held-out residuals in the bins of each column, in an evaluation round | It misses interactions. The best column of `ieee-100` gained 0.003 +- 0.002, and that of `typical-100-150` 0.001 +- 0.002. |
| The same for each column's history at the bank | It finds the cards of `ieee-100` (0.024), but nothing on `handbook`. |
| Test from round 2 on, with provisional values in the growing trees | `ieee-100` shows 0.027 at once, but `handbook-100` has an upper bound under 0.001 until round 8. |
| Also take the derivatives at those provisional values, so that the 18 growing trees do not fit the same residual | I expected faster convergence. AP was 0.503 to 0.509 at four pairs of rates, against 0.511 without. The stale trees act as bagging. |

## Where the trees help

Mean AP of `ieee-100` and `ieee-101` with exact sums, one run each, mixed at a weight of 0.85. Differences under 0.003 are noise. The networks have 0.445. From the second table on,
the runs also had two more private statistics, which are worth about 0.005.

| Change from 100 rounds with a penalty of 20 and a least gain of 3 (0.509) | AP |
| --- | --- |
| The row count of every pair with the entity; each column's own fraud ratio; its row count | 0.508; 0.509; 0.506 |
| The entity with all categories at once; with the exact amount; the amount's distance from the entity's mean | 0.511; 0.513; 0.507 |
| Lower weights for entities with many frauds | 0.502 |
| No missed frauds; twice their rate | 0.505; 0.510 |

| Change from 0.515 | AP | MB |
| --- | --- | --- |
| Posteriors that also read the entity; sharper; flatter | 0.514; 0.512; 0.512 | 5 |
| 8,000 rows an upload; 16 cells | 0.511; 0.512 | 5; 8 |
| Penalty 5 and least gain 1 | 0.514 | 5 |
| Four trees a round | 0.518 | 10 |
| 200 rounds at a rate of 0.1; 0.17 | 0.518; 0.520 | 10 |
| **200 rounds at 0.12, penalty 5, least gain 0.5 (chosen for a large gain)** | 0.521 | 11 |
| The same without the pairs of the entity and one category: as it is; 400 rounds; 16 leaves and 12 splits | 0.523; 0.524; 0.524 | 11; 22; 27 |

With the rows' times, a weight that rises 4.5-fold over the history gave 0.518 against 0.511 (four runs each), and is used if `time` is declared. Folds by time gave 0.511.

LightGBM on the pooled bins and posterior labels reaches 0.516 to 0.519 in the mixture, and 0.529 on the true labels. So the federated learner is at its ceiling for these inputs.
The lower penalty changed AP by under 0.001 on `handbook` and generated data.

## Precision

The masked stage was 0.007 below exact sums. With words for a cohort of 60, `ieee-100` and `ieee-101` gave 0.543 and 0.476; with half that precision 0.533 and 0.465; and with two words
for each value 0.548 and 0.480. The benchmark had planned for 60 banks where a cluster plans for its 20. Correcting that raised seeds 0 to 2 from 0.518, 0.499 and 0.495 to 0.521, 0.510
and 0.504, so that part is no gain of the product. A cohort of 60 still has the coarser words.

## The cost of a round

A bank needed about 20 ms for a round, of which a third assigned bins to cells in NumPy. A kernel does that now, with the same cells. With rotating cohorts, each round also waits for
banks that label and bin their rows: up to 570,000, and again for every tree so far. They now label 6 million rows over the number of banks, and fit their head to 14,000 rows
instead of 60,000. The entity's history still has 65,000 fraud labels, each with the mean posterior of its source.
