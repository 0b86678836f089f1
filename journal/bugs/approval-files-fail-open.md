# A misspelled or deleted key widened a bank's policy

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** `columns.categoricals` was ignored, so the bank uploaded with all categorical columns. Deleting the lines that `approve` had
written allowed both built-in models and 1,000 local steps. `approve` also stored two values that it did not print: the run's quorum as
`min_bank_count`, and its number of local steps.

**Cause.** `columns` accepted any key. An entry of `approvals.toml` had the type of the policy, whose defaults allow something.

**Fix.** An entry is an `Exemption`, whose defaults allow nothing; the policy extends it. An unknown role, table or format version is an
error. `approve` stores only what was objected to, and prints the quorum that it stores as `min_bank_count`. Storing the
cohort size instead failed: a second tester's approved run then stalled while one bank was down.

**Tests.** `tests/client/test_approvals.py`: `test_unknown_key_of_a_policy_is_an_error`,
`test_deleting_the_lines_of_an_approval_withdraws_it`, `test_approval_stores_only_what_it_prints`.
