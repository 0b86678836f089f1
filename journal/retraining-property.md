# How often a retraining promotes a worse version

**Question.** Three bugs installed a much worse model while the comparison reported no loss. Each needed an ordinary change that no test made.
`python -m benchmarks.learning.retraining` draws 4 to 7 banks (even or up to 30 to 1, either head, with or without trees) and one change, retrains, and
judges the promotion by the true probabilities. Its limits: no promoted version loses 3% of the mean AP, or 10% at a bank with 200 frauds, and one that gains 3% is promoted.

**Result.** Seeds 0 to 92, run through the benchmark's functions; there was no time for 200. The fixes were developed on seeds from 100. Banks whose own extract is wrong are left out.

| Change | Promoted | Mean change of AP | Worst consortium | Worst bank | Violations |
| --- | --- | --- | --- | --- | --- |
| Absent bank | 9 of 12 | +0.2% | 0.0% | -2.2% | 0 |
| Added category | 12 of 12 | +9.3% | -1.3% | -22.3% | 1 |
| Added number | 12 of 12 | +11.2% | +1.4% | -11.8% | 2 |
| Grown tables | 12 of 12 | +8.2% | +1.8% | -3.6% | 0 |
| Shifted number | 12 of 12 | +0.5% | -1.2% | -5.8% | 0 |
| Wrong trusted column | 11 of 11 | +1.2% | 0.0% | -1.6% | 0 |
| Trusted frauds of one channel only | 11 of 11 | +10.7% | -3.5% | -6.5% | 1 |
| Wrong training labels | 11 of 11 | +6.3% | -2.4% | -13.4% | 2 |

**The limits are missed in 6 of 93.** Five cost one bank 11% to 22%, and one cost the mean 3.5%. No clearly better version was rejected. The three rejected ones were cold starts
without a bank, which would have lost 13% to 36%.

**Probable cause.** All six have a newly trained network. Each generated bank has a narrow pattern of its own, which one training finds and the next misses: a cold start after a shift by one day
cost one bank 25% on seed 102. The comparison sums over the banks, and its 95% interval of about 0.02 to 0.03 nats is wider than such a loss.

**Not tried.** A vote of each significantly harmed bank, or a rule that a new network must be better by its point estimate. Both would also reject better versions.
