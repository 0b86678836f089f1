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

**Second fix.** A documented step is no safe default, and an independent tester of the start gate (a model) lost the key after a run
of 9d71605. The client now writes the copy to its state directory when it starts, also for `category_key_path`. The reason against
that did not hold: an audit takes only `events.jsonl` and `payloads/`, and the directory already has the bank's rows.

If an earlier release finished the run, no code of this one need run at the bank before the key is overwritten. So `provision`
does not replace a key that an earlier release generated, and of which no bundle has a copy, until `--new-category-key` confirms
it. That costs such an operator one failed command. Another file name for the new key was considered and not built: a bank that
joins later would get the outdated `category.key` from another bank.
`test_last_copies_of_an_earlier_releases_category_key_are_replaced_only_on_request` in `tests/provisioning/test_key_changes.py`
covers it.
