# `predict --key` refused a label column with nulls

Found by the independent tester of a bank's commands (a model).

**Symptom.** `predict --key is_fraud` failed on rows whose label was not yet known, although scoring needs no label.

**Cause.** The key columns were passed to the scorer, which validates a label whenever its batch has one.

**Fix.** The scorer gets only the feature columns. There is no cost.

**Test.** `test_label_with_nulls_can_be_a_key` in `tests/serving/test_table_forms.py`.
