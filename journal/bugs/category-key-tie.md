# A tie between two category keys bound the run to either

**Found by.** A lead of the independent tester of the model (a model).

**Symptom.** If equally many banks of round 1 had each of two keys, the run took the key with the smaller fingerprint for good. The other banks
exited with an error, even if they were the consortium's majority.

**Cause.** Servers never hold the key, and banks may choose it themselves, so only round 1 shows which key is in use. `argmax` broke the tie.

**Fix.** A tied census adopts no key, and the next round repeats it. The view names the fingerprints. Each client that was merged in the tie
exits with 2 and prints them, so other banks, or the same ones after a restart, decide.

**Rejected, not built.** Repeating the census with the same banks would use up their budgets and the run's rounds, and end with an untrained model.
Preferring the key of `provision` is wrong where half of the banks forgot to install their own.

**Cost.** One round for each tie, and a restart of its clients, also of those with the right key.

**Limit.** A wrong key that has the most banks of a census still wins.

**Test.** `test_run_adopts_neither_of_two_tied_keys_and_trains_once_they_are_corrected` in `tests/privacy/test_deployed_key.py`, and
`test_tie_between_two_keys_binds_the_run_to_neither` in `tests/privacy/test_census.py`.

**Later.** The rule became unanimity for a key that the spec does not expect. One bank that forgot `category_key_path` then stopped all others of round 1.
Two thirds of the census now suffice, and only the other banks exit. `adopts_common_key` in the stage's state keeps stored rounds replayable.
