# A paused bank delayed an evaluation round by 18 s

**Found by.** The developers, as the cost of [waiting for a large bank](mixture-misses-large-bank.md).

**Cause.** No server could tell a bank that computes from one that is paused: both send nothing, and both kernels acknowledge heartbeats.

**Fix.** While a round would wait for a bank for over 5 s, its aggregator pings it. After 5 s without an answer or the progress of a download, or twice the time of the bank's latest assignment, the round closes as if it had not
promised to wait. A later answer restores the wait. A round without its quorum is unaffected.

**Cost.** A pong has 28 bytes, and is sent at most every 1.7 s. A bank whose whole process gets no CPU time for 5 s can miss an evaluation round.

**Tests.** `test_evaluation_awaits_only_a_bank_that_answers_pings` and `test_bank_answers_a_ping`.
