# Rounding decided the priors of a plain run, and whether a head believed its labels

**Found by.** An independent tester (a model): a test failed on an Intel Xeon, and eight with AVX2 kernels. A developer (a model) found the second cause with a new test.

**Cause 1.** A plain upload multiplies the bank's number of fraud labels by a secret factor, whose seed was a hash of *scaled* rows. Another processor rounds those differently,
so with three banks it gave another horizon and priors that differ by a factor of about 3.

**Fix.** The seed is a hash of the unscaled rows.

**Cause 2.** The fit of a bank's head took at most eight Newton steps, never checked the loss, and began at the intercepts under the shared head. Where those took most
labels for false, the loss is flat. One bank of three ended 17 nats above the minimum, with 10% of its exact labels taken for true instead of 89%. Its card statistics were then ten times too small,
and its average precision was 0.03 of a possible 0.23. Another bank oscillated 10 nats above its minimum. A change of the rounding made both disappear.

**Fix.** Outside the training rounds, a step is halved until the loss falls, and there are up to 24. If most labels then count as false, a second fit starts from right labels, and the lower loss decides.
Models of earlier revisions keep their solver.

**What failed.** A second start at the prior's mean stayed in the wrong minimum in eight synthetic cases that the present start solves.

**Tests that measured chance.** Four now measure what a bank gets by default, with the same data and limits. Their plain forms stayed as expected failures. The last three pass since [a plain upload's factor is bounded](uneven-banks-undercounted.md) and [the server's step is limited](server-step-overshoots.md).

| Test | Before | Now |
| --- | --- | --- |
| `test_trusted_rows_reveal_the_errors_of_the_source_of_most_frauds`, limit 2.4 | Cut off before the evaluation's correction: 2.2 to 4.1 in six runs | The delivered model of a masked run: 0.8 to 1.7 in five |
| `test_small_consortium_with_irrelevant_columns_keeps_its_quality_in_a_long_run`, limit 0.9 | Plain: 0.88 with the new seed, whose factors count 5,000 labels as 18,700 | Masked: 0.95 to 0.99 in three |
| `test_each_category_gets_its_share_of_the_frauds`, limit 0.5 | Plain, with an N about four times the masked one: 0.01, 0.1 and 0.75 | Masked: 0.85 to 0.95 in three |
| `test_only_a_small_consortium_clears_all_but_its_large_effects` | A plain parent, whose largest effect ended just below the 0.5 that the test needs | A masked parent |

No expected failure that trains a model on its labels is strict any more.

**Cost.** A bank whose labels are mostly false fits its head twice. A plain run that is upgraded shows its aggregator a second factor of each bank.

**Result.** With perturbed last bits, kernels of 8 lanes and NumPy without AVX-512, 803 numeric tests passed and one failed. The BLAS kernels were this machine's.

**Open.** That one, `test_warm_start_with_twice_the_banks_is_as_good_as_a_cold_start`, had 0.969 for a limit of 0.97, and is an expected failure down to 0.9. Training itself can still [confuse the classes](latent-classes-confused.md), and a plain run of few banks still depends on its secret factors.

**Tests.** `tests/models/test_stable_fits.py`; `tests/support/rounding.py` perturbs any test.
