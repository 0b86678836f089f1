# A run with injected faults stalled in the fault proxy

**Found by.** The full test run on a loaded machine, read by a developer (a model). One test of 129f74c had
stalled in a similar way.

**Symptom.** `test_leader_that_reaches_no_aggregator_hands_over` committed nothing for 580 s. The first blob took 7 s,
and later every new connection to any server timed out.

**Cause.** The logs point to the proxy's search for a connection's source; it was not profiled. The searches ran one
at a time, and each read the kernel's socket table. One for a connection that had timed out in the queue read it three
times, so a queue that had once exceeded the timeouts kept growing.

**Fix.** A search reuses every listing that began after its connection was accepted. However long the queue is, it
costs three reads of the table.

**Test.** `test_waiting_lookups_of_closed_connections_share_the_reads_of_the_socket_table` in
`tests/cluster/test_links.py`.
