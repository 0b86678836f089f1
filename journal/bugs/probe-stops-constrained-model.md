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

**Open.** The `Model` protocol does not divide the head or the embedding block into tensors, so they have no bounds:
`test_embedding_table_stays_within_the_domain_of_the_model` is expected to fail. Nor do baselines, or runs that earlier releases began.
