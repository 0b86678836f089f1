# Some deployments of 8a9433c could not go on after the upgrade

Found by the independent tester of the operator's tools (a model).

| Symptom | Cause | Fix |
| --- | --- | --- |
| After `provision`, banks were refused, leaders exited and the audit failed. | The defaults of `head` and `local_steps` had changed, and with them the job digest. | `provision` keeps the settings of the previous bundles, and the audit tries the earlier defaults. The run also keeps its cohort of 30. A mismatch names the key. |
| After an upgrade before round 1, every client exited. | The converted round 1 needed a category key. | That round accepts banks without one, and then leaves the vocabulary empty. |
| A run with a budget of 70 kB stopped after the converting round. | The conversion assumed 40 MB. | It uses the configured budget. `simulate` lets a run that is already stuck raise its budget. |
| Before the converting round, a bank's `export` said "no model yet". | 8a9433c gave banks only a final model. | The message says so. |

**Costs.** A run that is upgraded before round 1 without keys learns no category but the segment, and its clients say so. A stored `small` run
without `budget.limit_bytes` still gets 40 MB in place of its scaled budget: 9d71605 documented that, and sized the uploads of the runs that it
converted for it.

**Tests.** `tests/lifecycle/test_upgrade_from_8a9433c.py` and `test_upgrade_from_9d71605.py`, on deployments that those commits stored before
round 1, in mid-run and after the end, and with a small budget. A first test of that case lowered the budget of an existing fixture to 50 kB, and
timed out with 22 kB still charged to a bank. It was replaced by a run that 8a9433c stored under its budget.

**Why the default budget is not kept.** An explicit limit is always kept. Without one, 8a9433c scaled 40 MB by the number of
parameters, to 693,938 bytes for `small` with the generated schema. That was a proxy for the size of an upload, which has changed:
in one upgraded run it grew from 7,464 bytes to 25,598 or 53,530, so the old limit would allow as few as 13 uploads an hour instead of 93.
A budget is also no part of a run's identity. Banks and aggregators read it from their bundles, and a bundle of 8a9433c is the same
whether or not 9d71605 has since run it under the documented 40 MB. Scaling it again would cut those runs' budget to a 58th.
What was wrong is that the changelog listed this change under new runs only, and that `provision` claimed to keep all defaults. Both
now state it. A run of 8a9433c with `limit_bytes = 693938` resumed on real processes, and passed the audit.
