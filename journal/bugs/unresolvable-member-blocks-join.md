# No replica of five could rejoin while a dead one's host name did not resolve

**Found by.** Independent tester of replication (a model).

**How it showed.** A restarted replica stayed `joining`, with a failed attempt every 30 s.

**Cause.** A new etcd member resolves the host of every other member before it starts, and nothing removed a dead member.

**Fix.** A joining replica removes a member whose host does not resolve, provided that neither it nor any of its peers reaches
that replica. The member would have been replaced on its return anyway. Acknowledgements count replicas and not members, so
durability is unaffected.

**Test.** `test_replica_rejoins_while_the_host_of_a_dead_one_does_not_resolve` in `tests/simulation/test_rejoining.py`.
