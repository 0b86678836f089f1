# The documented change of the category key kept the key

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** A new run after a bank's revocation used the key that this bank held, and no option made another.

**Cause.** `supply_category_key` never generated a second key, so that a bank that is added in mid-run cannot split the
consortium.

**Fix.** The registry records which banks had left when the key was generated. If another has left since and the job
differs from the one that was provisioned last, the run cannot be the old one, and gets a new key. Replacing it at every
revocation would break the running run, and replacing it under a warm start would make the coordinator's export
unusable. In those cases `provision` names the holders, and `--new-category-key` replaces the key.

**Test.** `test_new_run_gets_a_category_key_that_a_departed_bank_lacks` in `tests/provisioning/test_key_changes.py`.
