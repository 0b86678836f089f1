# A starting replica accepted revocations from a revoked coordinator

**Found by.** An independent tester of the core (a model).

**Symptom.** A replica was down while a coordinator was revoked. When it started, the revoked process sent it the
serial number of a bank, and the bank was revoked everywhere.

**Cause.** A regression of 7857396. The replica held the request until it had caught up, and then used it without
checking the sender again. A staged write waits for the catch-up in the same way.

**Fix.** The guard cancels a coordinator's open requests at the moment at which the process learns of its revocation,
whatever their handler.

**Test.** `test_waiting_request_of_a_coordinator_has_no_effect_after_its_revocation` in
`tests/transport/test_invalid_certificates.py`.
