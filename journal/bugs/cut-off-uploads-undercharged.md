# Cut-off and stalled uploads were undercharged

**Found by.** Independent tester of the budget (a model).

**How it showed.** A relay cut every 5.4 MB upload short. The bank then lost its state directory, and sent 60 to 65 MB
of a 40 MB budget. A 65 s outage during one 705 kB upload let a bank send 3.69 MB of 3.33 MB.

**Cause.** There were two. An unanswered assignment was charged at most 1 MB, also after `Continue` had requested a
larger payload. And an upload that the aggregator refused as truncated or expired counted as answered, so only the bytes
that had arrived were charged. A bank without its disk knows only the ledger's count.

**Fix.** 469b751. An assignment is settled at its true size only when its last chunk has arrived, and otherwise at its
whole reservation, unless the payload still needed a `Continue`. The cost: an interrupted upload uses a whole upload's
budget, however little was sent.

**Test.** `test_upload_that_does_not_arrive_whole_is_charged_in_full_and_once` in `tests/protocol/test_charges.py`, and
`tests/guards/test_lost_bytes.py` on real servers.
