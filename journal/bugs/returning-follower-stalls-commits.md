# A follower that returned from a partition stopped all commits

**Found by.** An independent tester (a model).

**Symptom.** After all packets of one follower had been dropped for 7 to 20 s, its return sometimes stopped commits for 3 to 10 s, although the leader and a majority were healthy.

**Cause.** The follower replaced its stalled etcd member at once. The Raft leader's stream to that member was full and in TCP's backoff. To apply the removal, etcd waits for the blocked write
and for the end of TLS, 5 s each, and holds a lock that every Raft message needs.

**Fix.** While the others have a leading replica, a stalled member gets 12 s to reconnect, which it normally does. It is replaced 3 s after they have last seen one. The tester's script showed gaps of at most 1.2 s in 8 trials.

**Cost.** A member that cannot reconnect is replaced 12 s later. A machine that reboots within about 20 s of a silent failure still removes its former member at once, and may cause the same pause.

**Test.** `test_follower_that_returns_from_a_partition_keeps_its_member`. The model of etcd has no blocked streams, so it shows only that the member is kept.
