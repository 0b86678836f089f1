# `explain` blamed the exact labels of a down-sampled table

**Found by.** An independent tester of the bank's tools (a model).

**How it showed.** With 5% of the legitimate rows kept and `fallowmere.class_row_counts` declared, exact sources got 61% wrong.

**Cause.** The scores are probabilities at the declared class ratio, but the histograms counted the file's rows. The table seemed to have
far more fraud labels than frauds.

**Fix.** The histograms are scaled to the declared ratio. The tester's case now gives 3%. `rows` still counts the file's rows.

**Open.** The same tester then saw a lower bound of 63% for exact labels in a down-sampled CSV table, which cannot declare its counts.
No fix was tried; the output names the assumption.

**Test.** `test_exact_labels_of_a_downsampled_table_are_not_blamed` in `tests/serving/test_explain.py`.
