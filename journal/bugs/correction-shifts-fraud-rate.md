# The trusted correction changed a bank's fraud rate

**Symptom.** With two banks of 200,000 rows and 10% fraud, `test_trusted_rows.py` failed after changes of rounding. One run had scores at 0.62 times the
fraud rate. In another, scaling the local step by 1.001 took average precision (AP) from 0.604 to 0.507. It looked like a step beyond the stability limit.

**It was not the training.** In 15 runs with perturbed local steps, AP stayed between 0.604 and 0.619 in every evaluated training round. All losses came in the evaluation's
correction rounds. There were two causes.

1. **The test ran without masks.** A plain upload multiplies the bank's number of fraud labels by one secret factor, whose seed is a hash of scaled rows. Any change of
   the options or of rounding in the scaling draws it again. The two banks' 40,000 labels were estimated as 15,000 to 506,000, and as 409,000 in the test. Masked rounds draw new factors, and gave 62,000. With
   too high a number, the prior is weak, every step is at its limit, and the weights grow by a random walk. The correction's first Newton step then took AP from 0.612 to 0.490, and
   the second back to 0.607. The test stops after 80 rounds, which can be between the two.

   | Factor on the true number | 0.1 | 1 | 8 | 20 | 60 |
   | --- | --- | --- | --- | --- | --- |
   | AP in round 72, or at the end if that is earlier | 0.618 | 0.616 | 0.601 | 0.602 | 0.599 |
   | Norm of the dense weights | 4 | 9 | 39 | 44 | 48 |

2. **The correction moved the prior of the fraud rate.** It is fitted beside a free intercept, and lowered the logit's scale by 34% to 43% here. The bank applied it around its mean
   features, which are those of legitimate rows, so all high scores fell. The trusted rows repaired only a part of that. At a bank with 20 trusted rows, a scale of 0.6 gave 0.43
   times the predicted frauds, and one of 1.4 gave 1.8 times. This also affected masked runs, and 8324d74.

**Fix.** The bank shifts the corrected logit so that its training table keeps its mean score (`models/fraud/correction_shift.py`). That costs a forward pass over 4,000 rows, and changes no ranking.
The two banks' scores went from 0.88 and 0.82 times their fraud rates to 0.96 and 0.91, against 0.92 and 0.93 before the correction. The test now uses masked uploads, as every new run with a built-in
model does, and has no expected failure.

On `ulb`, the scores are now 1.2 to 1.7 times the fraud rate of the later test period, against 1.3 to 1.55 before the correction. The bug had lowered them to 0.8 to 1.1.

**What gained nothing.** Tuning seeds, one run each.

| Option | Result |
| --- | --- |
| Fit the correction to logits with the score floor, at a tenth or 0.6 of its limit | AP within 0.005 on four splits of `ulb` and two six-bank sets |
| Apply the change of scale to the private head too | Within 0.001 on `ulb`, +0.003 on one six-bank set |
| All priors 2.5 times as strong | `ulb`: 0.000, +0.039, +0.006, -0.007. Six `irregular` banks: -17%, -14%, -3%. |
| All priors half as strong | Five six-bank sets gain 1% to 4%, and two `drifting` ones lose 1%. The log-loss is worse on all seven. |
| Only the tables' priors half as strong | 0%, -5% and +1% on six `irregular` banks |

**Open.** An unmasked run with very few banks still has the uncertain count. On `ulb`, the correction's feature part changes AP by -0.043 to +0.011, while it lowers the log-loss in every case.

**Test.** `tests/models/test_correction_shift.py`, `tests/models/test_trusted_rows.py`.
