# `rekey --request` certified the same key again

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** A bank repeated `provision request` in its bundle directory. Both commands reported success, and the
key was unchanged.

**Cause.** `request` keeps an existing key, and the authority refused only revoked keys.

**Fix.** `rekey` refuses every key that the member has had, and says how to get a new one. `request` still keeps the
key, because replacing it would stop the running client before its new certificate arrives.

**Test.** `test_rekey_refuses_a_key_that_the_member_has_had` in `tests/provisioning/test_key_changes.py`.
