# A member's election timeout stopped commits when the links became slower

**Found by.** An independent tester (a model), and the developers' [measurements](../edges-of-replication.md).

**Symptom.** A round trip that grew to 1.2 s in mid-run stopped commits for 67 to 89 s, and one of 2 s for over two minutes. So did the loss of the near follower if the other was 1.2 s away.

**Cause.** An etcd member keeps the election timeout of its start, which was 0.5 s for a fast failover. A candidate gave up before the votes arrived, so no election could end. The replicas then
started a new generation, which takes 50 round trips. The same timeout bounds etcd's connections, so slow lookups broke them, and busy cores deposed the Raft leader.

**Fix.** The timeout is 5 s, and the replicas start each election themselves (`election/raft_monitor.py`, `raft_messages.py`). Their failure detector already adapts. The
[table of edges](../edges-of-replication.md) has the options and the results.

**What failed.** With five replicas, the first candidate after a jump to 2 s had a shorter log and lost. It measured its turns by the old round trip, tried again before the others' turns, and the replicas
gave up the generation after 15 s. A turn now follows the latest answers, and so does the time that a member may be without a leader.

One of 24 pauses of the leader took 8 s. A follower that had itself just been paused noticed the loss only after 4.7 s, and the other gave up its member just as the election began. That member is now
[kept](returning-follower-stalls-commits.md). A move of the Raft leadership to a paused replica also blocked all writes for the long timeout; it now ends when that replica becomes unreachable.

**Cost.** A fault that only etcd has takes longer to notice: 2 s if the Raft leader's member hangs, and 5 to 10 s if only its ports are blocked, instead of 0.5 to 1 s. A joining member waits 6 s
instead of 1.5 s for each request to a silent member: a tester (a model) measured joins of 8 s instead of 3 with three replicas, and 14 to 29 s instead of 5 with two silent members of five. The message `MsgTimeoutNow` belongs to etcd's peer protocol and not to its client API. It was tried with 3.4.16, 3.4.23 and 3.5.16; an etcd that refused it would
elect after 5 to 10 s, and the replica would log `raft_election_failed`.

**Tests.** `test_generation_survives_a_follower_that_notices_the_loss_of_the_leader_late`, `test_generation_survives_its_leader_after_the_round_trip_has_grown`, `test_members_are_elected_on_request_within_their_election_timeout`,
`test_generation_survives_a_first_candidate_that_loses_while_the_round_trip_grows` and `test_replicas_elect_a_raft_leader_long_before_its_timeout`.
