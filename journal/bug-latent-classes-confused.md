# The likelihood confuses frauds and label errors (open)

**Found by.** An independent tester of the source model (a model).

**Symptom.** Four banks of 80,000 rows, three seeds unless noted. If analysts label the large frauds, chargebacks the
small ones, and legitimate rows name neither, small frauds get 0.16-0.31 of their number (9d71605: 0.11-0.17); in some
runs the large ones are lost instead. A source that depends on two columns leaves two channels at 0.35-0.5 (the
tester, on 5582d70).

If a source is exact at three banks and wrong at night at the fourth, that bank's night rows get 4-6 times their
frauds (9d71605: 6-7). If the best source has 20% of patterned errors, those rows get 3.7-3.9 times their frauds (the
tester, on 5582d70; e486f15 has it too). 9d71605 gave 1.0-1.4, so this last case is a regression.

**Cause.** The noisy labels alone do not identify the latent classes. The likely reason for the regression is that
cd0e201 gave the trusted rows less weight, so that they are no longer memorized.

**Fix.** None yet. Counting a preferred source's labels as confirmed made the third case worse. Estimating the
source's dependence on any column from the fraud labels alone was considered and not built: a source of only false
labels looks the same.

**Test.** `tests/models/test_latent_classes.py`, expected to fail. The case of two columns has no test.
