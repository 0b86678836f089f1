# Refused handshakes delayed a bank for minutes

**Found by.** The independent tester of the banks' links (a model).

**Symptom.** A client that started with a revoked certificate, beside six aggregators, waited up to 370 s after
`rekey`. With three aggregators it did not show.

**Cause.** Before its catch-up, a bank could spend only the start reserve, which gained one handshake in 80 s. All endpoints
passed the check together, and the bank then slept until it had paid for all of them.

**Fix.** `ConnectionRateLimiter` admits connections in order, and counts those in setup. A revoked or expired certificate leaves one
connection's allowance unused, and a waiting bank looks for new credentials every second. The
[connection reserve](handshakes-forgotten-with-disk.md) gives the default budget one handshake every 3 s. In the
tester's script, the bank caught up 2 s after `rekey`, following 330 s of refusals.

**Cost.** With a budget too small for a connection reserve, a refused certificate is retried once less. There, other lasting
failures that cost bytes still slow the retries, because the budget cannot pay for more.

**Test.** `tests/client/test_connection_limiter.py`, and
`test_bank_can_connect_within_the_retry_interval_after_many_refusals` in `tests/client/test_unknown_usage.py`.
