# One bank's wrong validation table lowered every bank's precision

**Finder.** An independent tester (a model).

**Symptom.** At one bank of six, the trusted label was a flag on small amounts. The next retraining cost the others 14% to 23% of their AP, and was promoted with a difference of exactly 0.

**Cause.** The test for outliers read only noisy labels, so that bank counted as 150 trusted frauds in the correction. The comparison with the baseline never read the correction.

**Fix.**

- In training, a bank applies the test for outliers to its trusted rows too, and omits them if they fail it. It votes the larger of its two disagreements, so the median
  rises if most banks' trusted rows contradict the model. Right tables measured 0.00, and wrong ones 0.23 to 0.86. A table with under about 35 frauds is not tested.
- In the correction, a bank's weight falls with the square of its score statistic, beyond that statistic's expectation plus 10. Right tables had 0.1 to 1.2 times
  that limit, and wrong ones 36 to 77 times. The server scales the sum up until the weights total all banks but one,
  so an error that the banks share keeps its full evidence.
- The comparison adds what the two corrections do to the loss on the bank's trusted rows, limited to two standard errors for each bank.
- A bank loses its vote in that comparison only if it contradicts *both* versions. A clipped difference scales its variance too.

The first item matters in a cold start or a restart. The other banks' mean AP after a cold start with one wrong table, against the version before (`benchmarks.learning.retraining`):

| Seed | 101 | 102 | 103 | 107 | 108 | 109 | 111 |
| --- | --- | --- | --- | --- | --- | --- | --- |
| Without it | -3.8% | +0.1% | -3.0% | -5.4% | -4.4% | -2.9% | +1.0% |
| With it | +2.9% | +1.8% | 0.0% | -1.3% | +2.9% | +1.0% | 0.0% |

The second row also has the split by id and the summed census. The trees omit a table that fails the same test under the delivered network. Four cold starts with trees had lost at most 0.9% without that.

**What failed.** A weight of 1 over the statistic leaves a wrong table the pull of a typical bank. In one consortium of four that tipped the choice of the prior, and cost 4.7%.
Without the server's scaling, two cases of `tests/models/test_latent_classes.py` lost most of a correction that they need.
That scaling at first totalled at least one bank. A second tester gave the other banks no trusted frauds, so the wrong table got its whole weight back, and cost them 29%.

**Why not the noisy rows.** A right correction moves the scores away from the noisy labels, so every new correction would be "found worse". The trusted rows have fitted
the correction, so the comparison is optimistic about a small one that all banks support. It shows one that harms most of them.

**Test.** `tests/stages/test_trusted_correction.py`, `test_baseline.py` and `test_paired_losses.py`; `tests/models/test_wrong_trusted_table.py`; `tests/benchmarks/test_retraining.py`.
