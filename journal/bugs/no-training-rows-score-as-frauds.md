# A bank without training rows scored every row as a fraud

**Found by.** A "Mean of empty slice" warning in the tests' output.

**Symptom.** A bank with an empty training table and 500 trusted rows had a mean score of 0.9999 at a fraud rate of 0.033.
Its ranking was right, and the test checked only that.

**Cause.** Calibration solves for the shift at which the training rows have a given mean score. Without rows the equation
has no root or every root, and the bisection ended at its upper bound, 30 above the prior.

**Fix.** `fit_shift` returns the prior for no rows and a flat prior. The trusted rows then decide: the mean score is 0.039.

**Test.** `test_every_bank_gets_a_useful_model` in `tests/data/test_unusual_banks.py`.
