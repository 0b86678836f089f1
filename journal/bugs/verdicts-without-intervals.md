# Conclusions that the evidence did not support

**Found by.** Independent testers (models), who shuffled labels and compared a model with itself.

**Cause.** Each rule had a threshold that suited the example on which it was written. None had been run on data without an effect.
Each now has a test that measures its false alarms.

## The verdict on a model

The count of caught frauds was the unweighted mean recall times all frauds, so one lucky fraud at a small bank counted as dozens.
That was not the only fault. With m legitimate rows, random scores catch (floor(m / 100) + 1) / (m + 1) of the frauds, not 1%, and
one bank's frauds share a threshold. The count is now summed over the banks, and its Poisson bound is scaled by the beta-binomial
dispersion. The two changes were not measured apart; the first row needs the first, and the second and third need the second.

Green verdicts in 3,000 draws of random scores, for a documented 0.5% (15):

| Frauds and legitimate rows of each bank | Before | After |
| --- | --- | --- |
| 8 × (1, 200), (60, 2,000), (150, 4,000) | 311 | 2 |
| 10 × (6, 30) | 910 | 5 |
| 2 × (200, 100) | 570 | 11 |
| 4 × (25, 2,000) | 71 | 2 |
| 24 × (1 to 4, 200) | 219 | 0 |

A model whose frauds score 1.5 deviations higher was recognized in all 1,500 draws, before and after. For a good model, the last
consortium had a bank that was "close to random" in 300 of 300 draws, and now in none: a bank needs the evidence that a whole run does.

The expected average precision of random scores is also above the fraud rate on few rows: 2.9% for one fraud in 200. The reference
is now that expectation.

**Failed attempt.** A Wilson interval of the recall over the frauds covered 91-92%, because the threshold is estimated too. With a
term for that, it passes the test's 92% limit.

## `evaluate`

The bootstrap reduced each ranking to 250 thresholds and added the exact difference. Rankings that differed only between thresholds
got an interval of width 0 around 1e-9, and 10 of 30 comparisons of a model with its own ONNX file said `better`.

| Option | Verdict |
| --- | --- |
| Only a minimum difference | It hides the verdict, but the interval stays wrong. |
| Resample exact ranks always | With 50,000 frauds there are millions of cells, for 2,000 replicates. |
| Exact ranks, linearized above 200 frauds | Chosen, with a minimum gain of 0.1%. Recall has its own cells around the operating point, which are few at any size. |

`--scores` paired rows by position although both files had an id. It now joins. Joining on any shared column of distinct values was
rejected: two files' row numbers would give a wrong join. Those, and all other shared columns, can only refuse the order.

## Signs

The check of units compares magnitudes, and negated amounts were 4.6 deviations from the mean, for a limit of 5. A lower limit would
miss counts (2.2) and columns with refunds (1.6). The scaled value of zero tells on which side the consortium's values lie, so the
check needs no new statistic and works for stored exports.

**Second fix.** If 65% of a column is zero, its scaling is symmetric and has no sign. The scaling now also stores the positive share of each
column's nonzero values, which the summed histograms already had. A share beyond 85% gives a usual sign. The stage's state says whether
round 1 stores it, so that earlier rounds still replay bit for bit.

**Third fix.** A skewed column around zero has no usual sign. It is now reported if its 5th, 50th and 95th percentiles are skewed against those
that the scaling implies, and its negated quantiles are twice as near to them. On three skewed distributions and seeds 100 to 139, that reported 600 of 600 negated
samples of 2,000 rows. It reported none of 6,400 unchanged samples of eight distributions. My first version only compared the fit before and after a negation, and
reported 40 of 800 samples of a skewed column that each bank shifts. Without labels, no check can tell a symmetric column from its negation.

## Causes on the dashboard

A refused bank became "missing" a minute after its last attempt, and one word described all absent banks. The stall said that it
ends by itself even if the admitted banks were fewer than a quorum. Revoked banks now come from the operator's list, not from
refusals, since a bank that is offline is never refused. A revoked client exits after 20 s. An immediate exit was rejected: one
aggregator could end any client, and `revoke`, `rekey` and a copy of the certificate would need a restart.

**Test.** `tests/monitoring/test_error_rates.py` and `test_evidence.py`; `test_comparison.py`, `test_own_scores.py` and `test_signs.py` in
`tests/serving/`; `tests/client/test_connection_limiter.py`.
