# The baselines predicted a small part of the frauds

**Found by.** Independent tester of the delivered model (a model).

**How it showed.** On six generated banks, `fedadam-finetune` predicted 4% to 74% of the frauds.

**Cause.** The first guess was that calibration reads memorized trusted rows. That is the smaller part: `fedadam`, which
never trains on them, predicted 23% to 102%. An overfitted model's logits have a deviation of 3 to 10, so the shift that they
need is far from the one that undoes the class balancing. The prior on the shift outweighed a bank's 1 to 19 trusted frauds.

**Fix.** For the baselines, the prior is on the fraud rate. The shift then makes the mean score equal to the posterior rate,
on the table that the encoder has fitted less. Predicted over actual frauds, as the range over six banks:

| Algorithm | Before | Mean on noisy rows | Mean on trusted rows |
| --- | --- | --- | --- |
| `fedadam` | 0.23-1.02 | 0.09-0.88 | **0.59-1.23** |
| `fedadam-finetune` | 0.03-0.66 | 0.29-0.87 | **0.41-1.22** |
| `trusted-only` | 0.03-0.33 | **0.73-1.12** | 0.78-1.93 |
| `fedbio` | 0.10-0.46 | **0.73-1.10** | 0.52-0.91 |
| `simfbo` | 0.08-0.65 | **0.66-1.08** | 0.61-0.87 |

The posterior rate itself was 0.71-1.05 of the true one. The same rules, also on rows that no round trains on, gained little for
the default algorithm on eight consortia: its error there is that of the trusted frauds' number. Its calibration is unchanged.

**Limit.** Only the sum of the scores is calibrated; an overfitted baseline's single scores stay too extreme. A run that an
earlier release began lacks the marker `RATE_CALIBRATION`, and exports the scores that it did before.

**Failed attempts for few trusted rows.** On samples of 270 trusted rows, the 5th and 95th percentiles of the ratio are 0.32-2.23 for
`fedadam` and 0.36-1.89 for `fedadam-finetune`. The posterior rate alone spans 0.75-2.05. A blend of both tables' shifts gave 0.42-1.88 and
0.72-1.92, but lowered `fedadam` with 1,800 rows (median 0.84 to 0.79). A Gaussian fit of the logits gave 0.48-1.49 and 0.17-0.96, a kernel
density 0.39-1.92 and 0.45-2.17, and the legitimate noisy rows 0.81-3.65 and 0.91-2.81. None was adopted.

**What few trusted rows allow.** No method can keep every bank within a factor of 2. Take two banks with equal noisy tables and true rates of
0.1% and 0.45%: no prediction is within that factor of both. Their 270 trusted rows hold no fraud with probability 76% and 30%, and the total
variation distance is 0.47. So any estimator misses at one of them with probability 26% or more.

Measured with 300 validation rows, where the median small bank has 2 trusted frauds and 35% have none. The error is the root mean square of
log(predicted / actual).

| Estimator | 72 small banks: error | Range | 36 banks, 8 times as large: error |
| --- | --- | --- | --- |
| `fedadam` | 0.48 | 0.49-3.44 | 0.36 |
| The posterior rate, which is its target | 0.44 | 0.64-3.30 | 0.33 |
| That rate, with the best of five priors on these banks' true rates | 0.31 | 0.52-2.59 | |
| The default algorithm | 0.40 | 0.39-2.38 | |
| `fedadam` with 8% of the noisy rows reserved for calibration | 0.50 | 0.40-3.70 | 0.33 |

The last row was a sixth attempt, built in full. It cut the distance to the target from 0.32 to 0.27, and at the larger banks from 0.14 to 0.07.
But the rate's error dominates, and it cost 3% of the average precision (8% with fine-tuning), so it was not adopted. Neither was the better
prior, which only encodes the generator's share of false labels.

**Test.** `tests/models/test_baseline_calibration.py`.
