# `evaluate --data` scored a model of 9d71605 on rows that it had fitted

Found by the independent tester of upgrades (a model).

**Symptom.** With many equal feature rows, 330 of the 402 evaluated rows had not been held out of the model's run.

**Cause.** 9d71605 split equal rows by their order. They are now split by their ids.

**Fix.** For a model with an earlier scaling, `evaluate` uses the rows that both splits hold out, since the run may have been resumed.

**Cost.** Such an evaluation has only a tenth of the held-out rows that have frequent features.

**Second fix.** A head that was fitted anew to a stored round used the new split, so its scores differed from those of 9d71605 (up to 0.019).
Each model now keeps its own split; see id-column-changes.md and `test_index_holds_out_the_rows_that_the_released_run_held_out`.

**Third fix.** The independent tester of the Python API (a model) exported a stored run of 8a9433c with the present code. `--data` accepted it,
because it checked the export's format version, and preferred the worse model (0.88 against 0.37; on fresh rows, 0.32 against 0.44). It now
refuses every model whose run began with that release: `test_new_export_is_not_evaluated_on_rows_that_its_run_has_trained_on`.

**Fourth fix.** An independent tester of that fix (a model) got 0.90 against 0.30 from a warm start of such a baseline. A warm start now
marks its scaling, and `--data` refuses it and its descendants: `test_warm_start_from_a_baseline_is_not_evaluated_on_rows_that_it_has_fitted`.
A warm start from that release's default algorithm showed no inflation, and is still accepted. So is one that an earlier release began,
which has no mark. The first version also marked a coordinator's export of a new baseline, whose vocabulary is encrypted; an independent
tester (a model) found that.

**Test.** `test_evaluation_omits_equal_rows_that_the_released_model_has_fitted` in `tests/serving/test_released_export.py`.
