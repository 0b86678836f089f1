# A trained run of 8a9433c was reported as untrained after the upgrade

**Found by.** An independent tester of the operator's manuals (a model).

**Symptom.** In 3 of 4 continued runs the report said "untrained: do not use it", while the model caught 20% of the
test frauds.

**Cause.** The validation loss is relative to the first parameters at which it is measured. Here these were the
converted, trained ones, and only a warm start was exempt. The rule for "undertrained" had the same mistake, for warm
starts too: it compared the latest gain with a total that left out the earlier training.

**Fix.** Neither rule reads a curve that starts from a trained model. Cost: such a run is not called undertrained even
if it is.

**Second check.** The tester still saw it for a custom model that 9d71605 had trained without measuring the loss. A
curve that begins after round 10 is now exempt too.

**Test.** `test_loss_that_is_relative_to_a_trained_model_gives_no_verdict` in `tests/monitoring/test_evidence.py`.
