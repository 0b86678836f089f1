# Emptying the state directories lost the key of a warm start

**Found by.** An independent tester of the category key (a model). It was left open in undone-edit-ships-new-category-key.md.

**Symptom.** A bank left, and the others installed the bundles of an edit that was then undone. The run went on with the copies of its
key in the state directories. "The next run" emptied those, and the coordinator's export could never be used again.

**Cause.** The only copy was in the one directory that every new run must begin without.

**Fix.** A starting client also writes every key that it knows to its bundle. If a warm start needs one, the error names the file. The
logic of `provision` is unchanged, because each earlier change to it caused a regression.

**Rejected.** Using the earlier key in round 1 unasked: the client cannot tell this case from `--new-category-key`, after which the new run
must not use a key that a departed bank holds. Shipping each key under its fingerprint too: an operator who deletes `category.key`, as told,
would keep a copy.

**Cost and limits.** Each bank copies one file before that warm start. Under systemd the bundle is read-only, so the documented commands
that empty the state copy the keys first. A bank that loses that directory earlier gets the key from another bank.

**Test.** `test_key_of_a_warm_start_outlasts_an_undone_edit_and_the_state_directories` in `tests/lifecycle/test_next_run.py`.
