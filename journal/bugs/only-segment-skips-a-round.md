# A gradient of nearly 0 skipped the first training rounds

**Symptom.** After a change that only affected rounding and the last step of a fit, a test on tables with one segment skipped two rounds.

**Cause.** Each bank fits a bias to its trusted rows. With one segment, the correction of that segment then has a gradient of 0, up to the fit's
error: 0.00003, 0.001 and 0.02 at three banks. The first round measures the norms, and it is skipped if one is eight times another. Earlier runs passed by chance.

**Fix.** Such a bank sends exactly 0, which the norm limits ignore. `tests/models/test_fraud_objective.py` checks that.
