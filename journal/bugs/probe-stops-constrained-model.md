# A custom model with constrained parameters could not start

**Found by.** An independent tester of the Python API (a model). The fix in edited-custom-model.md caused it.

**Symptom.** A PyTorch model with a normal distribution of learned widths trained under 9d71605, and now ended each coordinator.

**Cause.** The probe scores fixed rows under random parameters. Some widths were negative, and the model raised an error.

**Fix.** Parameters that the model rejects count as scores of zero, as NaN already did. Stored probes keep their values.

**Second check.** An independent tester of that fix (a model) edited such a model, whose probe was all zeros, and `predict` gave wrong
scores. Rejected parameters are now tried as absolute values first: `test_edit_of_a_model_that_rejects_negative_parameters_is_noticed`.
Another tester (a model) showed the same for a square root, which gives NaN; that is retried too, and stored zeros are not compared.
If the model rejects the absolute values too, an edit that keeps its sizes goes unnoticed.

**Test.** `test_model_that_rejects_random_parameters_trains` in `tests/training/test_custom_models.py`.

## Training then moved a width below zero

**Symptom.** The tester's model finished 10 rounds, but not 30: a width went from 3 to below 0. 9d71605 finished 100 rounds.

**Cause.** The prior pulls every parameter toward zero, and nothing kept a step from crossing it. The guess that it now pulls faster
was wrong. On the test's three banks, both releases have a mean width of 1.14 in round 19. The smallest one then stays at 0.04 under
9d71605, and reaches -0.001 under f16d1f0. From widths of 1, both fail after 8 rounds with private heads and 10 with a global one.

**Fix.** Before round 0, the probe lowers the smallest value of each encoder matrix and raises the largest, by twice the sum of 1 and its
magnitude. If the model raises an error or returns NaN, bisection finds the boundary. The bound is 95% of the way to it, or a warm
start's value if that is further. The server's step, each local step and the rounded view are projected onto the bounds. A model that
rejects nothing gets no bounds, and trains as before.

**Failed attempt.** Also centring the prior of a bounded matrix on its initial value kept the mean width near that value, but lowered
the average precision in six of eight runs: a mean of 0.444 against 0.451.

**Cost.** Two evaluations of 16 rows for each matrix, and 30 more for each bound. A width cannot go below 5% of the smallest initial one.

**Tests.** `test_parameters_that_must_be_positive_survive_the_prior`, `test_steps_stay_within_the_domain_of_the_model` and
`test_warm_start_keeps_values_near_the_boundary_of_the_domain`.

## The head, the tables and the baselines had no bounds

**Cause.** The bounds lived in one algorithm's steps, and the `Model` protocol divides only the encoder into tensors.

**Fix.** The PyTorch adapter knows every tensor, so it now keeps what the modules read inside their domain, whatever the algorithm stores.
`bounds` declares intervals. Without a declaration, a failed forward pass is repeated with those tensors reflected at zero that began
positive and whose negation fails. Reflection keeps a gradient; after clamping, the prior would hold the value outside for good.

**Rejected.** Reflecting such tensors always: a tensor with the domain x > -1, or one that packs means and variances, would silently
change the scores of stored models. After a failure there is no score to change. The probe reads the model without this rule, because
stored probes depend on which random parameters were rejected.

**Cost.** One NaN test for each forward pass of a model with a positive tensor. While a value is negative, each forward pass runs twice,
and once more for each positive tensor.

**Tests.** `test_embedding_table_stays_within_the_domain_of_the_model`, `test_baseline_stays_within_the_domain_of_the_model`, and the
tests of `MixtureHead` in `tests/models/test_pytorch_adapter.py`.
