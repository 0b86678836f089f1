# A custom model with constrained parameters could not start

**Found by.** An independent tester of the Python API (a model). The fix in bug-edited-custom-model.md caused it.

**Symptom.** A PyTorch model with a normal distribution of learned widths trained under 9d71605, and now ended each coordinator.

**Cause.** The probe scores fixed rows under random parameters. Some widths were negative, and the model raised an error.

**Fix.** Parameters that the model rejects count as scores of zero, as NaN already did. Stored probes keep their values.

**Second check.** An independent tester of that fix (a model) edited such a model, whose probe was all zeros, and `predict` gave wrong
scores. Rejected parameters are now tried as absolute values first: `test_edit_of_a_model_that_rejects_negative_parameters_is_noticed`.
Another tester (a model) showed the same for a square root, which gives NaN; that is retried too, and stored zeros are not compared.
If the model rejects the absolute values too, an edit that keeps its sizes goes unnoticed.

**Test.** `test_model_that_rejects_random_parameters_trains` in `tests/training/test_custom_models.py`.

**Open.** The tester's model now finishes 10 rounds, but not 30: training moves a width from 3 to below 0, and the model raises.
9d71605 finished 100 rounds on the same tables. The likely cause is the default's prior, which pulls every parameter toward
zero; why it does so faster now was not determined, and no fix was tried. `test_parameters_that_must_be_positive_survive_the_prior`
is expected to fail.
It starts the widths at 1, which was not tried on 9d71605: from 3, the same architecture passed in that test, for a reason that was not found.
