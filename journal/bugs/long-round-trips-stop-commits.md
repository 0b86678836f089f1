# A round trip of 1.2 s between the coordinators stopped commits

**Found by.** An independent tester (a model) saw it once. The developer of the fix (a model) repeated it on real processes.

**How it showed.** No commit in 150 s. `status` said only that two replicas were catching up.

**Cause.** Three fixed timeouts. A Raft election timed out after 0.5 to 1 s, before its votes returned. A request to etcd had
2 s and one to a peer 3 s, and a new connection takes three round trips.

**Fix.** All three grow with the measured round trip, and a peer that has never answered gets the longest timeout, 6.5 s. A
replica that joins a generation again keeps the cause of its last failure in its status.

**Cost.** None for round trips up to 60 ms. A replica that starts during a partition may notice its end 3.5 s later. When the
delay began in mid-run, three more rounds took about a minute, because the members must be replaced.

**Test.** `tests/replication/test_long_round_trips.py`.
