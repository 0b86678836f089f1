# A restarted bank never caught up

**Found by.** Independent tester of the clients and aggregators (a model).

**How it showed.** Behind a proxy that kept a dead connection open, 12 attempts were aborted in 100 s and none
committed. At a round trip of 2.1 s to the leader, a bank got no catch-up in 60 s while the others committed over 20
rounds.

**Cause.** The leader kept issuing grants to the dead session, and each withheld the catch-up again. And a query was
closed after a fixed 2 s, so every answer arrived for a closed query.

**Fix.** 469b751. A bank whose catch-up is pending gets no grant. A query stays open for as long as directives arrive,
and the timeouts of a link's setup grow with its round trip. The bank still sits out until its old grant is stale.

**Test.** The first two tests of `tests/aggregator/test_slow_links.py`.
