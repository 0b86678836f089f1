# `revoke` revoked nothing after the authority was restored

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** With `authority/` restored from before a renewal, `revoke` exited with 0 and the bank was merged in
18 of 25 later rounds.

**Cause.** Revocation is by serial number, and the restored registry lacked the renewed one. The next command also wrote
the older certificates and a shorter `revoked.json` into the bundles.

**Fix.** Each command first adds the bundles' certificates and revocations to the registry. That fails if the bundles
were restored too, so `revoke` also asks every server for the serial numbers that the member has presented, and revokes
unknown ones. If other members show that the registry is outdated and no server has seen this one, the command fails.

Considered and not built: revoking a name with a cutoff time, which would also cover a certificate that nobody has seen,
but changes every revocation check, the stored sets and etcd's list; and serial numbers derived from a counter, which
stop working after a lost `rekey`. Cost: `revoke` returns up to 5 s later while a server hangs; the revocation itself is
not delayed. The registry has two new optional fields.

**Test.** `tests/provisioning/test_restored_revocations.py`, and
`test_restored_registry_keeps_later_certificates_and_revocations` in `tests/provisioning/test_key_changes.py`.
