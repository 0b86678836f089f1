# `dashboard` exited if it was started just after `simulate`

**Found by.** Independent tester of the dashboard (a model).

**How it showed.** It reported that the directory did not exist, or was no bundle.

**Cause.** `simulate` loads the model and indexes the data before it writes the bundles, and the dashboard's first
observation had to succeed.

**Fix.** It waits up to 30 s for a missing or empty directory, and for as long as a launcher holds it. Any other wrong
directory is still refused at once.

**Test.** `test_dashboard_waits_for_a_run_that_is_starting` in `tests/monitoring/test_evidence.py`.
