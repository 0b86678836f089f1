# A revocation was lost between two runs

**Found by.** The independent tester of the operator's tools (a model).

**Symptom.** A bank that was revoked after the bundles of the next run had been copied, and before the state
directories were emptied, was merged in 11 of that run's 12 rounds.

**Cause.** Servers kept learned revocations only in their state directories.

**Fix.** A coordinator also adds them to `revoked.json` in its bundle. That also covers a restore in which every
aggregator is empty. The systemd unit keeps the bundle read-only on purpose, since it holds the key and the settings,
so the documented steps now copy `revoked.json` after the servers have stopped.

**Test.** `test_coordinator_keeps_learned_revocations_without_its_state_directory` in
`tests/provisioning/test_key_changes.py`, and the case `previous leader` in `test_restored_revocations.py`.
