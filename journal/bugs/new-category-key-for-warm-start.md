# `provision` recommended a new category key for a warm start

**Found by.** An independent tester of the operator's tools (a model).

**Symptom.** The operator followed that advice, the clients exited with 2, and no copy of the export's key was left.

**Cause.** Neither the advice nor `--new-category-key` looked at `warm_start`.

**Fix.** The advice excludes a coordinator's export, and the option is refused if that file is bound to a key. If the operator's machine
lacks the file, there is only a warning, because a bank's export may get a new key. The banks then still have the earlier one:
see emptied-state-loses-category-key.md.

**Test.** `test_new_category_key_is_refused_for_a_warm_start_that_has_a_key` in `tests/provisioning/test_key_changes.py`.
