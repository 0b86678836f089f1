# The dense layers can overfit late in a run (open)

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

**Test.** `tests/models/test_dense_prior.py`, which is expected to fail.
