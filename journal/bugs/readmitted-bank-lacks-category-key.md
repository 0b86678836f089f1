# A readmitted bank's bundle had no category key

**Found by.** An independent tester of the operator's manuals (a model).

**Symptom.** A bank was revoked, the next run got a new category key, and `rekey` readmitted the bank. It asked only for the
`*.pem` files, and the client exited with status 2.

**Cause.** Only `provision` wrote the key, and it skips a revoked bank.

**Fix.** `rekey` copies the key from another bank's bundle, and says so. If the operator has deleted all copies, it says that the bank
may need the key from another bank.

**Test.** `test_readmitted_bank_gets_the_category_key_of_the_present_run` in `tests/provisioning/test_key_changes.py`.
