# `provision` deleted the category key of a run that was still going

**Found by.** The independent tester of the operator's tools (a model). The fix in
bug-category-key-survives-new-run.md caused it.

**Symptom.** After a revocation, an edit of `[training]` was provisioned and then undone. The bundles had lost the
running run's key, and a bank that was added afterwards exited with status 2.

**Cause.** `provision` takes other training settings for a new run, and deleted the old key.

**Fix.** The old key stays in the bundles under its fingerprint. It is not put back automatically: `provision` cannot
tell an undone edit from a third run with the first one's settings, and that run would get a key which the departed
bank holds. The added bank therefore still exits, and names the cause, until it gets that file.

**Test.** `test_new_run_gets_a_category_key_that_a_departed_bank_lacks` in `tests/provisioning/test_key_changes.py`.

**Second check.** An independent tester of revocation (a model) showed that one damaged key then made `provision` fail
halfway. Such a file becomes `category-invalid.key` (`test_damaged_category_key_can_be_replaced`).
