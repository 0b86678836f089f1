# The census's error decided how much a run overfitted

**Symptom.** On `ieee-0` the average precision (AP) fell from 0.458 in round 16 to 0.419 in the last training round. On `ieee-100`, which has the same
transactions, it rose to the end. The held-out rows, which are as old as the training rows, preferred the late models on both.

**Cause.** The priors and the horizon follow the estimated number of fraud labels. Each bank multiplies its count by a fixed secret factor, so with 20 banks
the estimate is off by a factor of 1.5 on average. `ieee-0` had a horizon of 88 rounds, and `ieee-100` one of 68.

| Census | `ieee-0`: round 16, last round, delivered | `ieee-100` |
| --- | --- | --- |
| With the secret factors | 0.458, 0.419, 0.432 | 0.452, 0.464 in round 64, not recorded |
| Exact | 0.454, 0.441, 0.446 | 0.452, 0.453, 0.457 |
| 2.5 times the exact count | | 0.451, 0.421, 0.432 |

I had blamed the age of the held-out rows alone, and had planned to hold out blocks of time. Those need a declared time, or an order of rows that no
later export changes. Half of the loss on `ieee-0` was at one bank, where a single card got the highest scores; see also
[skewed-counts-taken-for-times.md](skewed-counts-taken-for-times.md).

**Fix.** A masked round draws new factors. The other banks' factors hide each count in the sum, and the mean over the rounds is precise. Plain uploads keep
the fixed factor, because an aggregator could average it out.

Frauds in [bursts of similar rows](bursts-counted-as-frauds.md) made the count too high even when it was exact.

**Test.** `test_only_masked_rounds_average_out_the_secret_factors_of_the_census`.
