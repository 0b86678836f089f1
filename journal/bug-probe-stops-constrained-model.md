# A custom model with constrained parameters could not start

**Found by.** An independent tester of the Python API (a model). The fix in bug-edited-custom-model.md caused it.

**Symptom.** A PyTorch model with a normal distribution of learned widths trained under 9d71605, and now ended each coordinator.

**Cause.** The probe scores fixed rows under random parameters. Some widths were negative, and the model raised an error.

**Fix.** Parameters that the model rejects count as scores of zero, as NaN already did. Stored probes keep their values.

**Cost.** If the model rejects all three sets, an edit that keeps its sizes goes unnoticed.

**Test.** `test_model_that_rejects_random_parameters_trains` in `tests/training/test_custom_models.py`.
