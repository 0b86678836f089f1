# A damaged `revoked.json` in a state directory stopped every start

**Found by.** The independent tester of the core (a model).

**Symptom.** With that file zeroed, a coordinator or aggregator exited with status 2, which systemd does not restart.

**Cause.** The cache was read by the function that reads the bundle's list, for which damage is an error.

**Fix.** A damaged cache is ignored. That is safe because a server serves nobody until the coordinators have told it
the list.

**Test.** `test_server_with_a_damaged_revocation_cache_starts_and_waits_for_the_list` in
`tests/provisioning/test_key_changes.py`.
