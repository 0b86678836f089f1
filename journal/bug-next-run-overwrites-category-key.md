# The next run's bundle overwrote the only copy of the category key

**Found by.** An independent tester of the operator's manuals (a model).

**Symptom.** After a bank had left, step 3 of "The next run" installed a new key. The stored model of the earlier run
could no longer be exported, and the operator had deleted its copies as told.

**Cause.** A regression of the fix that replaces the key for a new run. `provision` kept the old key only in its own
copies of the bundles.

**Fix.** A finished client keeps a copy in its bundle, and `export` and `explain` select the key by the model's
fingerprint. Rejected: a copy in the state directory, of which the operator gets parts for an audit. Under systemd the
bundle is read-only, so there the copy is a documented step.

**Test.** `test_stored_model_is_exported_after_the_next_runs_category_key_is_installed` in
`tests/lifecycle/test_next_run.py`.
