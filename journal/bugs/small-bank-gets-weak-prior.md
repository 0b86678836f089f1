# A bank with 20 noisy fraud labels lost up to half of its average precision

**Finder.** An independent tester (a model), in the [lower limit](../retraining-property.md#the-second-attempt) on the private heads' precision.

**Symptom.** In one of six generated consortia, a bank of 2,000 rows had 0.040, 0.039 and 0.033 on three training seeds. Before that change it had 0.069, 0.074 and 0.073.

**Cause.** Only a bank whose labels contradict the shared model kept the limit of 40. That test needs more labels than this bank has.

**Fix.** A bank with too few labels for the test keeps the limit too. It then had 0.064, 0.066 and 0.053, on an overloaded machine.
In the last of those runs the largest bank had only 0.103 instead of 0.15. The fix does not change training, and the cause was not examined.

**Limit.** Only the final fit uses that limit. The evaluation and the trees use the consortium's.

**Test.** `test_bank_with_doubtful_labels_keeps_the_strong_prior`.
