# The dense layers can overfit late in a run

**Found by.** An independent tester of the model's quality (a model).

**How it showed.** On `generate --banks 12 --seed 901` with private heads, the delivered model had 0.93-0.94 of the best round's
average precision (AP). The nine other runs on seeds 901-905 had at least 0.995.

**Cause.** No defect was found. In the simulator, AP falls from 0.121 in round 16 to 0.113 in round 45. The census is 2.3 times
the final true count, which weakens the priors and extends the horizon. Without the banks' secret factors, the run ends in round 38
with 0.117. The loss on held-out noisy labels never rises significantly, so the stop keeps the last round. Removing the category
tables does not restore the AP.

**Failed attempts.** A stronger dense prior helps some data and harms other data. The final AP of single runs, with a fixed census:

| Seed and head | Census | Unchanged | Prior doubled | Prior raised by 70% in mid-run |
| --- | --- | --- | --- | --- |
| 901, private | Exact | 0.1173 | 0.1136 | 0.1193 |
| 901, private | Doubled | 0.1136 | | 0.1167 |
| 902, global | Exact | 0.1915 | 0.1867 | 0.1897 |
| 902, global | Doubled | 0.1958 | | 0.1948 |
| 903, global | Exact | 0.1601 | | 0.1615 |
| 904, private | Exact | 0.1261 | | 0.1250 |

Later attempts kept the training and changed only which dense matrices are delivered, so each comparison is on one trajectory. Seed 901
needs +4.4% to end within 3% of round 16. The other runs are seeds 41-43 of all nine regimes with both heads, on 12 banks (8 for `wide`).
The longer averages were abandoned after nine other runs, all of which lost.

| Delivered matrices | Seed 901, private | Other runs | Their mean, private | Global |
| --- | --- | --- | --- | --- |
| `AVERAGE_POWER` 2 instead of 8 | +4.2% | -2.8% to -0.6% | -2.1% | -1.1% |
| `AVERAGE_POWER` 1.5 | +5.8% | -3.5% to -1.0% | -3.2% | -1.7% |
| A uniform average from a fifth of the horizon | +4.8% | -3.3% to -0.6% | -2.8% | -1.5% |
| The stop's `TOLERANCE` 0.05 instead of 0.3 | +3.4% | -1.0% to +1.9% | +0.1% | 0.0% |
| `TOLERANCE` 0 | +4.7% | -1.8% to +2.6% | +0.1% | -0.2% |
| All rounds, weighted by a softmax of their validation losses | +4.5% | -2.0% to +2.1% | 0.0% | -0.5% |

None was adopted. A tolerance of 0 comes closest, but it meets the target by only 0.3%, and costs `drifting` 0.7% with a global head.
It was not measured with changing cohorts, where the validation curve drifts by chance.

**Fix.** The [evaluation](../evaluation-stage.md) averages checkpoints, with their tables, by paired losses on up to 500 held-out fraud labels
a bank. The stop's curve had at most 128, and summed changes from round to round.

**Test.** `tests/models/test_dense_prior.py`.
