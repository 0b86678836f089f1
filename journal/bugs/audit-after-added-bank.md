# The audit was inconclusive after a bank was added

**Found by.** The author of the upgrade tests (a model).

**Symptom.** After a fourth bank joined three, `audit` exited with 3 and said that the earlier rounds had a lower
quorum than `run.toml`.

**Cause.** The default quorum depends on the number of banks, and the audit used the final number for every round.

**Fix.** A coordinator logs the number of banks at its start, and each round is judged by that of its leader. Rounds
of earlier releases have no such entry, and still give 3.

**Test.** `test_default_quorum_before_a_bank_joined` in `tests/audit/test_evidence.py`.

**Earlier releases.** The evidence does not exist: no event or record of 8a9433c or 9d71605 has the number of banks, and a bank
that had not been added looks like one that was offline. On real processes, with three banks of which two ran, both releases' runs
gave 3 when the fourth was added during the stop for the upgrade. They gave 0 with the earlier `banks` in the audited `run.toml`,
which applies only to those rounds. The audit now names that step. Counting only the banks that had contributed was rejected: it
would pass a leader that lowered its quorum while banks were offline. The test is
`test_round_without_a_logged_bank_count_needs_the_banks_of_its_time` in `tests/audit/test_quorum.py`.
