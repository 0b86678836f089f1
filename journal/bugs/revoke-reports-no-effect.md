# `revoke` reported that it had no effect when it had

**Found by.** The independent tester of the core (a model). The tester of the operator's tools (a model) found the
second case.

**Symptom.** Revoking a coordinator while another was down failed with the message that servers still accept it, but
commits stopped. `revoke operator` gave the same message in 1 of 15 tries, and could not be repeated.

**Cause.** A coordinator refuses a certificate from the first request on, which is how followers replace a revoked
leader. The message ignored that. The operator's request used the certificate that it revoked, so its connection could
be closed before the answer.

**Fix.** The message says what has taken effect. `revoke operator` connects with a temporary key, whose certificate
the authority signs and does not register; the key is deleted when the command ends.

**Test.** `test_revocation_of_the_operator_can_be_repeated` in `tests/provisioning/test_restored_revocations.py`.
