# One index without the id column changed the held-out rows for good

**Found by.** An independent tester of the fixes (a model).

**Symptom.** The validation table lacked `transaction_id` for one index, and was then restored. 1,766 of the 1,963 rows
of `evaluate --data` had been trained on.

**Cause.** 359647f stored each index's choice of the id column, also the choice of none.

**Fix.** A stored name stays. Rounds that run while the column is absent still use another split.

**Test.** `test_id_column_is_used_again_after_an_index_without_it`.
