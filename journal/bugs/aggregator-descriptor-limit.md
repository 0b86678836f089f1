# An aggregator that was started from a shell ran out of file descriptors

**Found by.** A lead from reading the code (a model).

**How it showed.** With more connections than its soft limit, it logged `accept_failed` and took no further bank. The
usual limit of 1,024 is about that of 1,000 banks after a failover.

**Cause.** Only `simulate` and the systemd units raised the limit.

**Fix.** The aggregator raises its soft limit to the hard limit at its start.

**Test.** `test_aggregator_accepts_more_connections_than_its_initial_descriptor_limit` in
`tests/aggregator/test_bank_connections.py`.
