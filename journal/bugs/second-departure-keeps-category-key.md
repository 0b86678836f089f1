# A departed bank held the next run's category key

**Found by.** An independent tester of the category key (a model).

**Symptom.** A bank skipped one run, returned, and was revoked. The next cold run kept its key, without a warning. A
run that only dropped `warm_start` kept the key too, with one.

**Cause.** The authority still listed the bank as one that had left before the key was generated. The job digest,
which told a new run, omits `warm_start`.

**Fix.** A bank that is listed again leaves that list. Dropping `warm_start` counts as a new run.

**Test.** `test_bank_that_leaves_a_second_time_lacks_the_next_category_key` and the test after it, in
`tests/provisioning/test_key_changes.py`.

**Second check.** The same tester showed that undoing a mistaken `warm_start` then replaced the key. A return to settings that were
provisioned before now keeps it.
