# A running dashboard went on trusting a revoked server

**Found by.** The independent tester of the operator's tools (a model).

**Symptom.** A dashboard that was started before `revoke` showed the revoked server's answers, and a wrong cause.

**Cause.** It reloaded the operator's bundle when the settings or the certificate changed, but not when `revoked.json`
did.

**Fix.** It watches that file too.

**Test.** `test_running_observer_refuses_a_revoked_server` in `tests/provisioning/test_restored_revocations.py`.
