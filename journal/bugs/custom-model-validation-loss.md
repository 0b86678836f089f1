# A custom model's validation loss read the evaluation rows, and was 0 if not measured

**Found by.** Independent tester of the delivered model (a model).

**How it showed.** A trained PyTorch model had a `validation_loss` of 0 in every round, and was reported as untrained. From
the code, the tester also saw that its stop selected the model on the rows that `evaluate --data` scores.

**Cause.** `GradientObjective` used the held-out trusted rows, which often have no fraud. The server published the curve
whether or not a bank had moved it.

**Fix.** The metric is absent in a round in which no bank reports a change. A custom model's stop reads 8% of the other
trusted rows, which its rounds no longer train on.

**Cost.** A custom model trains on 8% fewer trusted rows.

**Test.** `test_round_without_a_measured_change_has_no_validation_loss` and
`test_custom_model_stops_on_rows_that_are_neither_fitted_nor_evaluated` in `tests/models/test_stopping_loss.py`.
