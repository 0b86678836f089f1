# `provision` deleted the category key of a run that was still going

**Found by.** The independent tester of the operator's tools (a model). The fix in
category-key-survives-new-run.md caused it.

**Symptom.** After a revocation, an edit of `[training]` was provisioned and then undone. The bundles had lost the
running run's key, and a bank that was added afterwards exited with status 2.

**Cause.** `provision` takes other training settings for a new run, and deleted the old key.

**Fix.** The old key stays in the bundles under its fingerprint. It is not put back automatically: `provision` cannot
tell an undone edit from a third run with the first one's settings, and that run would get a key which the departed
bank holds. The added bank therefore still exited, until the second fix below.

**Test.** `test_new_run_gets_a_category_key_that_a_departed_bank_lacks` in `tests/provisioning/test_key_changes.py`.

**Second check.** An independent tester of revocation (a model) showed that one damaged key then made `provision` fail
halfway. Such a file becomes `category-invalid.key` (`test_damaged_category_key_can_be_replaced`).

**Second fix.** Keeping the keys in the authority and putting one back was rejected for the same reason, and because the operator
is told to delete them. The run itself knows its key, so the client decides: it decrypts a vocabulary with the key of that
fingerprint, from its bundle or its state directory, and warns if that is not its current key. Round 1 always uses the current
key, so a new run never gets the old one. `provision` gives an added bank the keys that it has set aside.
`test_run_keeps_its_category_key_after_an_undone_edit` in `tests/lifecycle/test_next_run.py` shows it on real processes. It
replaces an expected failure that required the old key in `category.key`.

**Limit.** Round 1 of a warm start from a coordinator's export needs the export's key in `category.key`. Otherwise the client exits
and names both fingerprints.
