# `audit` applied the present settings to all rounds

**Found by.** Independent tester of the operator's tools (a model). The project lead (a model) suspected the same of the
budget and the staleness limit.

**How it showed.** After `retention.checkpoint_interval` was raised, views that had been pruned correctly counted as
lost. Edited logs showed the same for a lowered budget or staleness limit.

**Cause.** Nothing recorded these settings, so the audit had only the latest `run.toml`.

**Fix.** Each coordinator logs `settings_loaded`, and a round gets the limits of the process that committed it. A round
without that event gets the laxest of all that were logged. The commit record would be a more durable place, but no
change of format is needed for an event. Trusting the logs alone would let a coordinator with a higher budget than the
operator's pass, so that case is inconclusive. Logs of 9d71605 lack the event, and are judged by `run.toml` as before.

**Test.** `test_blob_that_an_earlier_retention_pruned`, `test_request_under_an_earlier_budget` and
`test_contribution_under_an_earlier_staleness_limit` in `tests/audit/test_evidence.py`. Each has a case in a later round
that must still be a violation.
