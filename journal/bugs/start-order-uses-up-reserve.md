# A bank that started before the coordinators used up its start reserve

**Found by.** A developer's review of 370fbc2 (a model).

**How it showed.** With a budget of 400 kB an hour and two aggregators without a leader, the bank was told to wait for
about 90 s after under a minute of retries.

**Cause.** A regression of 370fbc2, which limits the bytes before the catch-up. An aggregator that does not know the
revocations refuses each request after 5 s, and each retry cost 278 bytes.

**Fix.** After one such refusal, the bank asks to wait. It then gets a session with nothing but heartbeats, which cost
it no byte. The aggregator acts on no request until it knows the revocations. The cost: until then, a revoked bank can
get heartbeats and the job digest. Other refusals that last, such as `model_mismatch`, still slow the retries once half
of the reserve is spent.

**Test.** The last two tests of `tests/aggregator/test_bank_connections.py`.
