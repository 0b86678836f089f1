# `run submit` accepted a run whose first upload cannot fit the budget

**Found by.** The developers.

**Symptom.** `provision` refuses 10,000 numeric columns with a cohort of 1,024 under the default budget. `run submit` exited with 0, and the run failed once it began, as did every run of such a schedule.

**Fix.** The leader makes the same check, `runs.budgets.check_histogram_size`, before it stores a submission without a parent.

**Test.** `tests/provisioning/test_first_upload.py`.
