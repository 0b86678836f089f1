# `revoke` missed a readmission that no server had seen

**Found by.** An independent tester of the operator's tools (a model). It was left open in revoke-misses-unseen-key.md.

**Symptom.** The provisioned directory was restored from before a readmission. A second `revoke` succeeded, and the certificate stayed valid.

**Cause.** A readmission got a random serial number, which was drawn after the backup and recorded nowhere else.

**Fix.** The number is drawn at the revocation instead. Each one adds a marker to the list: 24 random bits, and 39 bits of the digest of the
member's name. A readmission gets the next number. `revoke` revokes what follows each of the member's markers, in the registry and in the
coordinators' lists, and adds a new one. Servers and etcd still compare only serial numbers.

**Wrong guess.** That only a cutoff time could tell two revocations apart. The coordinators still have the first one.

**Cost.** One more serial number for each revocation, five more for a repeat, and a route that returns the list. A backup that has one
revocation and lacks a later one now readmits with a revoked number, unless `revoke` is repeated first, as the manual says.
`test_revocation_covers_every_certificate_and_needs_a_new_key_to_undo` now expects the marker in the list.

**Limits.** `revoke --offline` with a backup from before the first revocation has no evidence of it; an expected failure in
`tests/provisioning/test_key_changes.py` shows that. Revocations by earlier releases have no marker.

**Test.** `test_repeated_revocation_covers_a_readmission_that_the_backup_lacks` in that file, and
`test_revoke_covers_a_readmission_that_neither_the_backup_nor_a_server_has_seen` in `tests/provisioning/test_restored_revocations.py`.
