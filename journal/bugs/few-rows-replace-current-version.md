# A network of one day's rows replaced one of 40 days' rows

**Finder.** An independent tester (a model).

**Symptom.** The extracts changed from the whole history to the latest 1,500 rows. The warm start restarted, had too few frauds to compare, and became current. AP fell from 0.186 to 0.128.

**Cause.** With too few frauds, a restart on new rows is accepted, because a small consortium could otherwise never improve. That assumed that new rows are more rows.

**Fix.** A model stores its run's number of held-out fraud labels. Without a comparison, a parent stays if it had enough of them, and twice as many as the run.
The census would serve too, but in a plain run of three banks its secret factors make it wrong by a factor of 2.7.

**Limits.** A parent of 8324d74 or earlier has no such number, and is replaced as before.

**Test.** `tests/stages/test_restart.py`.
