# bfloat16 miscalibrated a model without numeric columns

**Found by.** The developers, who ran the model tests with the bfloat16 kernels of AMD processors on an Intel one.

**Symptom.** In the setting of `test_each_category_gets_its_share_of_the_frauds` with one categorical column, 5 of 32 seeds gave the risky categories 2.9 to 20 times their frauds,
instead of about 1.7. In float32, none of 32 did. The rewritten kernels had 4 of 32.

**Cause.** The embeddings stay below 0.05, so the activations of all rows agree to within about the spacing of bfloat16. The features then differ mostly by rounding noise,
and the norm of the point grows to 9 to 11 instead of 6.

**Fix.** A network without numeric inputs trains in float32 on every processor. Constant numeric columns would have the same effect, and are not detected.

**Cost.** On AMD processors, such a network's layers take about twice as long.

**Test.** `test_training_resolves_rows_that_differ_only_in_small_embeddings` in `tests/models/test_dense_kernels.py`, on a processor with AVX-512 BF16.
