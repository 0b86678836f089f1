# One lost packet could take a distant aggregator for dead

**Found by.** The developers, by reading the timeouts. It was not shown on processes, because the test machine cannot delay packets.

**Cause.** A lost packet holds up its connection for one or two round trips. At 2 s, that exceeds the 1.5 s after which an aggregator is left out, the 2 s after which a leader without other aggregators resigns, and the 3 s that end a link.

**Fix.** Two of the kernel's round trips without a byte count as a message in transit, at both ends. All three timeouts begin after that. Below a round trip of 150 ms nothing changes.

**Test.** `tests/transport/test_link.py`.
