# The audit was inconclusive after a bank was added

**Found by.** The author of the upgrade tests (a model).

**Symptom.** After a fourth bank joined three, `audit` exited with 3 and said that the earlier rounds had a lower
quorum than `run.toml`.

**Cause.** The default quorum depends on the number of banks, and the audit used the final number for every round.

**Fix.** A coordinator logs the number of banks at its start, and each round is judged by that of its leader. Rounds
of earlier releases have no such entry, and still give 3.

**Test.** `test_default_quorum_before_a_bank_joined` in `tests/audit/test_evidence.py`.
