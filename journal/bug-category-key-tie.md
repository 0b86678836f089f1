# A tie between two category keys binds the run to either

A lead of the independent tester of the model (a model), reproduced on the census but not on real processes. It is open.

**Symptom.** If equally many banks of round 1 have each of two keys, the run takes the key with the smaller fingerprint. The other banks
exit with an error that names both fingerprints, even if they are the consortium's majority.

**Cause.** Servers never hold the key, and banks may choose it themselves, so only round 1 shows which key is in use.

**Why it is not fixed.** Two fixes were considered, and neither was built. Repeating round 1 until the tie ends would replace that error with a run of
two banks that never trains. A bounded repetition would mostly hear the same banks again, and spend their budgets.
`preflight` prints the fingerprint, so banks can compare it before the run.

**Test.** `test_tie_between_two_keys_binds_the_run_to_neither` in `tests/privacy/test_census.py` is marked `xfail`.
