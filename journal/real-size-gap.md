# The gap to pooled clean labels at real size

## Problem

On `real-typical-100`, the default algorithm with three layers of 64 units reached a mean average precision (AP) of 0.223 in round 80.
A bank alone reaches 0.192 and pooled clean labels 0.252, so a useful model needs 0.240.

Widths of 128, 128 and 64 gain 0.007 to 0.012, and are now those of `full`. Nothing else below gains more than about 0.002 of expected AP.
**On this seed the goal is missed:** 0.232 in round 80, and 0.237 when the run ends in round 150.

## Method

All runs use the simulator, extracts of 600 banks, a cohort of 60 and the test rows of every fifth bank. Figures are AP times 1000
in round 80, from one run each; an empty cell was not run. Seeds 100 and 101 are tuning seeds.

*Expected AP* replaces each test label by its true probability. Runs that should be equal differ by up to 3 in AP and by about 1 in expected AP.

## Where the gap is

| Intervention, with widths 128, 128, 64 | Measure | Seed 100 | Seed 101 |
| --- | --- | --- | --- |
| Train and fit on clean labels | Expected AP | +6.2 | |
| Refit only the private heads, on the true probabilities of 1.5M new rows for each bank | Expected AP | +2.7 | +2.5 |
| Replace the merchants' effects and embeddings by 0.8 times the true effects | AP | +4.8 | +5.3 |
| Remove the merchants' embeddings from the trained model | AP | +1.0 | +0.9 |
| Remove their effects too | AP | -9.2 | -9.6 |
| Continue to round 150 | Expected AP | +4.6 | +4.0 |
| Extracts with 160,000 legitimate rows, where most had 40,000 | Expected AP | -1.2 | |
| A cohort of 180 | Expected AP | | +1.2 |

Of the remaining 20 points on seed 100, label noise accounts for about 6, the merchants for at most 5, and stopping in round 80 for at least 5.
These parts overlap, and the reference does not know the true merchant effects either. More data in a round does not help and more rounds do, which
suggests that the number of server steps is the limit: the reference takes 40,000. No run tested that beyond round 190.

- Turning the effects off during training costs only 3 to 5, presumably because the embeddings then replace them.
- 87% to 90% of the test rows have a merchant with a learned effect, so the vocabulary is not the limit. Learned and true effects have a correlation of 0.7,
  and a compromised merchant gets 1.1 of its true 2.0.
- Width helps most on regional patterns. On the rows of two such patterns, the predicted share of the true fraud probability rose from 0.33 to 0.46;
  no shared pattern of seed 100 gained more than 0.04.
- Refitting a head on the true probabilities of the *test* rows seemed to gain 50. That was overfitting: they depend on traits that the columns do not record.

## Options with 64 units

| Change | AP, seed 100 | AP, seed 101 |
| --- | --- | --- |
| None | 223.4 | 280.8 |
| **Widths 128, 64, 64** | 231.8 | 283.6 |
| **Widths 128, 128, 64** | 234.9 | 287.4 |
| `max_rounds` 80 | 223.3 | 277.4 |
| `damping` 0.01 | 223.2 | 279.3 |
| `server_step` 0.6 | 223.0 | 281.0 |
| `max_change` 1 | 221.3 | 282.5 |
| `momentum` 0.8 | 225.5 | 280.2 |
| Target ratio of the step scale -0.7 | 224.0 | 279.6 |
| `direction_momentum` 0 | 224.9 | 281.4 |
| `local_step` 1 | 222.1 | 277.9 |
| 2 local steps | 216.4 | 275.4 |
| `trusted_weight` 0 | 221.8 | 281.0 |
| `prior_scale` 0.2 | 222.3 | 276.8 |
| A cohort of 120 | 222.6 | 279.3 |
| 4,000 fraud and 10,000 legitimate rows | 220.3 | 278.7 |
| 4,000 and 24,000 | 225.0 | 276.8 |
| Legitimate mass 30 | 225.5 | 279.1 |
| Final fit on 40,000 fraud labels | 223.6 | 280.8 |
| No effects | 220.6 | 275.9 |
| Step 1.5 on the effects | 222.5 | 279.3 |
| Four times the effect rows in uploads and views | 223.7 | 283.0 |
| Four times the embedding rows | 223.1 | 280.3 |
| Embedding precision 20 | 224.9 | 281.2 |

## Architecture

| Change from widths 128, 128, 64 | AP, seed 100 | AP, seed 101 |
| --- | --- | --- |
| None | 232.7 | 287.6 |
| Widths 64, 64, 64 | 223.1 | 277.9 |
| Widths 192, 96 | 231.1 | 288.9 |
| Widths 256, 128, 64 | 232.4 | 290.7 |
| Widths 128, 128, 128 | 231.2 | 287.1 |
| No ramps | 230.3 | 287.2 |
| No ramps, widths 191, 96, 64 | 231.6 | 285.8 |
| Initial gain 3 in the first layer | 229.5 | 287.3 |
| 16 local steps | 233.1 | 286.7 |
| `server_step` 0.6 | 232.4 | 281.7 |
| `momentum` 0.8 | 228.9 | 284.6 |
| `prior_scale` 0.2 | 223.2 | 278.8 |
| `prior_scale` 5 | 231.3 | 288.3 |
| 3 ramps for each column instead of 8, as in all rows below | 232.2 | 287.9 |
| SiLU | 230.0 | 285.1 |
| x sigmoid(2x) | 230.7 | 289.6 |
| Random biases in the first layer | 230.5 | 286.5 |
| Initial gain 1.3 in the later layers | 229.1 | 289.5 |
| Initial head norm 7 | 230.3 | 287.7 |
| Least precision of the private heads 5 | 232.5 | 288.7 |
| Local case-control sampling: 3,000 of 12,000 legitimate rows, drawn by their scores | 232.2 | 290.2 |
| The same with 4,000 of 36,000, and legitimate mass 30 | 232.5 | 289.4 |

Local case-control sampling saves about an eighth of a bank's time, at the price of a second forward pass in the code. It was not adopted.

## Tables and steps

These runs have 3 ramps and local case-control sampling.

| Change | Expected AP, seed 100 | Seed 101 |
| --- | --- | --- |
| None | 232.0 | 292.8 |
| A new cohort in every round | 232.3 | 294.1 |
| `trusted_weight` 0 | 232.5 | |
| `server_step` 0.15 | 229.5 | |
| `damping` 0.01 and `max_change` 1 | | 292.0 |
| `damping` 0.5 | | 285.4 |
| `local_step` 1.5 | | 294.1 |
| A longer moving average (power 3) | | 293.5 |
| 6,000 fraud rows, and 6,000 of 24,000 legitimate ones | | 290.6 |
| A stronger preference for precise sources | | 292.8 |
| 4,096 effect rows in an upload, and all other priors four times as strong | 233.9 | 294.5 |
| 4,096 effect rows in an upload and 12,000 in a view, embedding precision 3,000 | 234.0 | 295.2 |
| The same with 6,000 in a view, as in all rows below | 232.8 | 294.0 |
| No embeddings | 233.0 | |
| Effect precision 2.5 and step 1.2 | | 292.5 |
| `damping` 0.03, `local_step` 1, dense priors three times as strong | 233.0 | |
| Singular values of the whitened gradient to the power 0.2, `server_step` 0.5 | 233.8 | |
| To the power 1.5 | | 293.2 |
| `momentum` 0.85, `server_step` 0.12 | | 293.7 |
| `max_rounds` 95 | | 294.9 |
| Legitimate mass 4 | | 293.2 |
| tanh in the first layer | 232.7 | 294.6 |
| 12 ramps and x sigmoid(2x) | | 294.4 |

The larger view gains 2, but raises the mean download of a selected bank, catching up included, from 350 kB to 420 kB a round.

## The private head

On one trained model for each seed, no change of the final fit gains more than 0.5 of expected AP. Nine in ten evaluated banks fit on over 7,000 fraud labels,
so the prior hardly matters.

| Change | Seed 100 | Seed 101 |
| --- | --- | --- |
| 0.3 times the prior precision | +0.2 | 0.0 |
| 3 times | -0.6 | -0.2 |
| A prior with a full covariance, fitted by EM on 240 other banks | +0.2 | -0.3 |
| Such a prior for each true region | -0.5 | -0.7 |
| The second layer's 128 units as further inputs (60 banks) | +0.5 | +0.3 |
| A private factor on each column's effects (60 banks) | -0.1 | +0.3 |

## Less work in a round

Expected AP, with AP in parentheses, at the end of a run of commit e156055:

| Change | Seed 100 | Seed 101 |
| --- | --- | --- |
| None: 2,000 fraud and 12,000 legitimate rows, 8 ramps | 237.3 (236.9) | 295.9 (289.0) |
| A cohort of 40 | 235.9 (234.6) | 297.6 (290.9) |
| 1,300 and 8,000 rows, 4 ramps | 236.3 (234.3) | 297.6 (291.6) |
| Both | 235.8 (234.9) | 295.4 (288.2) |
| Both, and 190 rounds | 235.7 (235.7) | 296.6 (289.7) |
| Final fit on 50,000 legitimate rows instead of 100,000, 4 ramps | 236.4 (234.3) | 296.8 (292.2) |

Each reduction alone is within the noise. With both, 40 more rounds recover little.

## The global head

It needs 0.195 on seed 100, and **misses that**. Its gap was not decomposed.

| Change | AP, seed 100 | AP, seed 101 |
| --- | --- | --- |
| Embedding step 15 and precision 300 | 173.0 | |
| Step 5, precision 100, four times the rows in an upload | 173.4 | |
| Step 40, precision 1,000 | 169.4 | |
| A new cohort in every round | 170.4 | |
| Precision 3,000, and 4,096 effect rows in an upload | | 202.6 |
| The same with tanh in the first layer | | 203.9 |
