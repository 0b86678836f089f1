# The leadership alternated between two replicas that no aggregator reached

**Found by.** Independent tester who checked the record of requests (a model).

**How it showed.** The aggregators reached only the third coordinator. The other two led in turn for 130 s without a commit.

**Cause.** A leader that resigned stood back for 1.2 s. Its successor resigned after 15 s, when the order was by name again.

**Fix.** A replica reports the epoch that it gave up for a cause of its own, and claims after those that resigned earlier or
never. It receives no handover until it has been stable again.

**Cost.** A more central replica that no aggregator reaches is still tried again, at intervals that double up to 640 s.

**Test.** `test_every_replica_gets_a_turn_when_leaders_keep_resigning` in `tests/simulation/test_handover.py`.
