# The election ignored which replicas the aggregators reach

**Found by.** An independent tester (a model).

**Symptom.** The aggregators reached one of three replicas, whose link to the leader was cut. No round was committed for 18 to over
200 s, although that replica and the third were a connected majority.

**Cause.** The two other replicas led in turn for 15 s each. The Raft leadership followed them. Whenever it was at the replica
behind the cut, the member of the useful one stalled, and its rejoin took 10 to 30 s.

**Fix.** Aggregators already ask every follower for a link every 1.5 s, so each replica knows whether they reach it. It reports a
distance: reached and with a majority, next to such a replica, or unknown. The distance orders the claims, a leader hands over to a
closer replica after 2 s, and the Raft leadership never moves to a farther one. No timeout was shortened.

| variant | simulation: 39 sets of up to three cuts, three replicas | real processes, the case above, one run each |
| --- | --- | --- |
| No distance | 5 pauses over 15 s; 2 lasted the whole 45 s | 18 to over 200 s (the tester's runs) |
| Order of claims, and a handover only to a reached replica | At most 5.2 s | 46 s |
| Also the rule for the Raft leadership, and a handover to any closer replica | At most 3.2 s (two seeds) | 4 s |

**Wrong guess.** The simulation suggested that the second row was enough. Its members join at once. A real one waits for the member
behind the cut, so the fix must keep the useful member from stalling in the first place.

With five replicas, every ninth set (64) paused for at most 3.2 s. With the replicas' links cut 10 s before the aggregators', the 39
sets paused for at most 6.7 s (two seeds), and real processes for 8 s (one run, 27 s between the cuts). The simulation cuts all aggregators from a replica at once, and has no banks.

**Test.** `tests/simulation/test_reachability.py`. `list_fault_sets` in `reachability.py` gives the sets above.
