# A revoked certificate spent the budget of the readmitted bank

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** After `revoke` and `rekey`, 45 refused requests of 1 MB under the old certificate kept the bank out
of every round for an hour.

**Cause.** The listener reported every byte under the certificate's name as soon as the handshake ended. Revocation and
expiry were checked later, for each request. The limit of 16 connections was keyed by name too, so the old certificate
could evict the bank's session.

**Fix.** The listener reports no bytes of a revoked or expired certificate, and such connections compete only with each
other. A check at the handshake would not have been enough: a server that has just started does not know the revocations
yet. It now holds the counts back until it does. The cost is that the aggregator no longer counts what an honest bank
sends under an expired certificate; the bank's own meter still does.

**Test.** `tests/transport/test_invalid_certificates.py`. With the fix, the tester's script had the bank in 93 of 115
rounds.
