# An aggregator that made rounds outlast their timeout was never suspended

**Found by.** Independent tester of the clients and aggregators (a model).

**How it showed.** With 12 kB/s to its banks and a timeout of 2 s, it was still in use after 10 rounds. With a timeout
of 60 s, it was suspended after 4.

**Cause.** The leader compared aggregators only in rounds that needed one attempt.

**Fix.** 469b751. It compares them at the end of every attempt. An aggregator whose banks are all slow can now be
suspended after three aborted attempts, which costs those banks a handshake.

**Test.** `test_aggregator_that_makes_rounds_outlast_the_timeout_is_suspended` in
`tests/protocol/test_lasting_faults.py`.
