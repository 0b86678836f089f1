# A slow uplink of an aggregator deposed the leader in every round

**Found by.** Independent tester who reviewed the round protocol (a model).

**How it showed.** At 0.5 Mbit/s there were 4 resignations, 11 discarded transfers and 3 commits in 90 s.

**Cause.** A pushed sum is part of one report, and only whole reports counted as a sign of life. The next leader pulled
the sum with a timeout that began at 2 s in every round.

**Fix.** 469b751. Any byte on the link counts, a sum in transit is not pulled as well, and the timeout of a pull follows
the previous one. The cost: a round whose quorum needs that sum waits for as long as its bytes keep arriving.

**Test.** `test_sum_that_needs_many_seconds_on_its_link_is_pushed_once` in `tests/aggregator/test_slow_links.py`, and
`test_timeout_of_a_pulled_sum_follows_the_previous_round` in `tests/protocol/test_lasting_faults.py`.
