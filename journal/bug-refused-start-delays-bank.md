# Refused handshakes delay a bank for minutes (open)

**Found by.** The independent tester of the banks' links (a model).

**Symptom.** A client that started with a revoked certificate, beside six aggregators, waited up to 370 s after
`rekey`. With three aggregators it did not show.

**Cause.** Before its catch-up, a bank may spend only the start reserve, and all endpoints retry together.

**Fix.** None yet. The limit stays, because without it a wiped bank can exceed its budget. Retrying one endpoint at a
time after a certificate refusal has not been tried.

**Test.** `test_bank_can_connect_within_the_retry_interval_after_many_refusals` in
`tests/client/test_unknown_usage.py` is expected to fail.
