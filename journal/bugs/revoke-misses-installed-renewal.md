# `revoke` missed a renewal that no server had seen

**Found by.** The independent tester of the operator's tools (a model). It was checking the fix in
revoke-after-authority-restore.md.

**Symptom.** A bank installed its renewal without a restart, the whole provisioned directory was restored from before
it, and `revoke` exited with 0. The bank reconnected with the renewed certificate and was merged in 66 later rounds.

**Cause.** The earlier fix asked the servers which certificates they had seen, and took an unseen one for a rare case.
That guess was wrong: a bank's connection lasts for the whole run.

**Fix.** A renewal has the serial number after that of the certificate that it renews, and a revocation covers the
next four. Rejected: keeping the serial number, which X.509 forbids. Cost: five serial numbers per revoked bank in
each proof instead of one, 9 bytes each.

revoke-misses-unseen-key.md covers `rekey`. Still open: a fifth renewal or a renewal by 9d71605 that the operator has no record of and that no running
server has seen.

**Test.** `test_revocation_covers_certificates_that_only_the_holder_has` in `tests/provisioning/test_key_changes.py`.

**Second check.** An independent tester of revocation (a model) showed that the renewals of a certificate which only a
server had seen were not covered. They are now.
