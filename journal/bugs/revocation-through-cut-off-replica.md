# A revoked operator revoked a bank through a replica that was cut off

**Found by.** An independent tester of the core (a model).

**Symptom.** A follower was cut off while the operator's certificate was revoked. It then obeyed that certificate's
`revoke`. After the partition had healed and the follower had restarted, the whole cluster refused the bank.

**Cause.** A replica that had caught up once took its list of revocations for current, and it reports what it has
stored at every start.

**Fix.** Before it obeys, a replica asks its peers for their positions, and waits until it has the writes of a
majority. Then it checks the sender again. Cost: one round trip for each revocation, and none takes effect at a
minority.

**Test.** `test_replica_without_a_majority_obeys_no_revocation` in `tests/provisioning/test_restored_revocations.py`.
