# A replica whose proposals were lost kept the others from leading

**Found by.** An independent tester of the core (a model).

**Symptom.** A firewall dropped the connections from the leader to one follower. After the leader's next resignation,
commits stopped until the link healed, with three healthy replicas.

**Cause.** That follower's member still got Raft heartbeats, so it was not stalled, but its proposals never reached
the Raft leader. It retried its claim without a limit, and the others do not claim while one replica does. The
simulation's etcd has no such half-working link.

**Fix.** A claim or write that etcd has not accepted for 10 s, plus 20 round trips, ends the leadership, and that
replica claims last.

**Test.** `test_replica_whose_proposals_are_lost_gives_up_the_leadership` in
`tests/simulation/test_lasting_faults.py`.
