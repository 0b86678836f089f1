# Some subtotals were scored, and one purchase is refused (partly open)

Found by the independent tester of rows (a model).

**Symptom.** `predict` scored rows with `Zwischensumme` or `Sous-total chip` after the second column, and `Subtotal,<sum>,,,chip`.
Since afe5b32 it refuses a purchase at `Total Wine` that has no other text and the only null of a column.

**Cause.** `_GROUP_WORD` lacked those words. `find_group_labels` takes a row's only text cell for its label.

**Fix.** The words are added.

**Open.** No fix was tried for the subtotal with two text cells. The purchase has the same form as the subtotal `online Total,12,`.
afe5b32 stays: the refusal names the row, whereas subtotals were scored silently.

**Tests.** In `tests/data/test_exported_tables.py`: `test_totals_row_is_refused_with_its_number`, and two expected failures.
