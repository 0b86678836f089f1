# One hour of final rows set the whole reporting curve

**Found by.** An independent tester (a model).

**Symptom.** With `label_delay_days = 90` and a table of 90 days and one hour, each bank with a fraud label in that hour predicted 2 to 3 times its frauds.

**Cause.** Every age's label rate is divided by that of the oldest bin, however few rows that has. A nondecreasing fit never pools a high last bin.

**Fix.** The oldest bins are merged until they have 100 fraud labels, or a third of all.

**What failed.** With 60, of which the prior gave a part, one of three test banks still had a rate that was 50% too high.

**Cost.** If labels still arrive in the merged bins, the final rate is too low by their mean share of missing labels.

**Test.** `test_few_final_rows_do_not_set_the_reporting_curve`.
