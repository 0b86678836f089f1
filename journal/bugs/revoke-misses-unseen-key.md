# `revoke` missed a new key that no server had seen

**Found by.** The independent tester of the operator's tools (a model).

**Symptom.** The whole provisioned directory was restored from before a `rekey`. `revoke` succeeded, and the bank's
new certificate stayed valid.

**Cause.** A renewal got the next serial number, which a revocation covers, but a new key got a random one.

**Fix.** Every certificate of a member that is not revoked gets the next serial number. Cost: after a restore from
before a revocation, `rekey` issues a certificate that servers refuse, unless `revoke` is repeated first. That mistake
is reported as `certificate_revoked`; the old one was silent.

Still open: a restore from before both a revocation and the readmission. The restored registry computes the same
serial numbers as the first time, and the readmission had to avoid those. Only a cutoff time would tell the two
revocations apart. It would make access depend on the operator's clock, and etcd's list has only serial numbers.

**Second check.** The first version also gave a readmitted member the next free number. An independent tester (a model)
showed that a restored registry then reissues one that servers have revoked. A readmission gets a random number again.

**Test.** The `rekey` case of `test_revocation_covers_certificates_that_only_the_holder_has` in
`tests/provisioning/test_key_changes.py`. The test after it shows the open case, and is expected to fail.
