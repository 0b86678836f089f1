# A replica answered a request whose sender had been revoked meanwhile

**Found by.** A lead of an independent tester of replication (a model).

**How it showed.** In a test with real connections, a request for an acknowledgement was open while its sender's revocation was
written, and was answered. A revoked leader could so have counted a lagging follower. No such commit was seen.

**Cause.** The certificate was checked before the handler, and then once a second.

**Fix.** A coordinator's certificate is checked again before the answer.

**Wrong guess.** The suspicion was that a leader gets the write of its own revocation acknowledged. A test of that passed without the fix.

**Test.** `test_request_that_is_open_during_its_senders_revocation_is_not_acknowledged` in `tests/replication/test_revoked_replica.py`.
