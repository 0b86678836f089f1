# An aggregator whose latency rose was left out, but kept its banks

**Found by.** Independent tester of the clients and aggregators (a model).

**How it showed.** With 450 ms more latency each way at one of two aggregators, no round committed in 60 s, against 165.
`status` called the aggregator healthy.

**Cause.** The leader compared the lag with the shortest round trip that it had ever seen, and left the aggregator out.
That was no suspension, so the aggregator was not told, and its banks stayed.

**Fix.** 469b751. A lag that lasts becomes a suspension, after which the round trip is measured anew. The banks move if
they can; otherwise the aggregator is used again. The cost is a wait of 2 s plus twice the lag, and a handshake for each
bank that moves.

**Test.** `test_aggregator_whose_latency_rises_loses_its_banks_or_is_used_again` in
`tests/protocol/test_lasting_faults.py`, and `tests/aggregator/test_lasting_link_faults.py` on real processes.
