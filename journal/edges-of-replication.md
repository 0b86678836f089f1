# The edges of replication

## Problem

Rounds must commit whenever a majority is up and reachable, however slow. The goal is at most three times the time that the slow resource itself requires. A masked round needs
four round trips between the replicas (openings, seal, release and commit), two fsyncs, and its bytes once to each follower of a majority.

## Method

Unchanged programs: three or five coordinators, one aggregator and three small banks, with masked rounds of about 0.56 MB for each follower. Each coordinator has its own network namespace, and a relay
between their TUN devices delays and limits the packets between replicas. A preloaded library delays each fsync, a private name server each lookup, and SIGSTOP takes three quarters of every 100 ms.
The leader is killed just after it has a round's total.

Each figure is one run, and up to six runs shared five busy cores, where a round without a fault took 0.2 to 0.5 s. *Before* is 16a64fb. *After* is the latest run of that point, on e5a1e4f3 or a later commit.

## Edges

Seconds: the longest gap between commits when the fault begins, the median round, and the gap after the leader's kill. From the start, the gap includes the start.

| Point | Replicas | Required round | Before: gap, round, kill | After: gap, round, kill |
| --- | --- | --- | --- | --- |
| The round trip grows to 1.2 s | 3 | 4.8 | 68, 8.9, 12 | 8, 6.3, 16 |
| It grows to 2 s | 3 | 8 | 3 commits in 150 s | 18, 10.1, 27 |
| | 5 | 8 | no commit in 150 s | 23 to 42 (four runs), 10.2, 34 |
| 2 s from the start | 3 | 8 | 2 commits in 150 s | 98, 10.9, 27 (before e5a1e4f3) |
| | 5 | 8 | 1 commit in 150 s | 144, 13.1, 40 |
| The near follower dies, and the other is 1.2 s away | 3 | 4.8 | gap 59, round 11.8 | gap 17, round 6.6 |
| 10 Mbit/s | 3 | 0.45 | 3.9, 2.5, 1.9 | 2.6, 1.0, 1.5 |
| | 5 | 0.9 | 10, 2.3, 6.8 | 4.7, **2.9**, 4.0 |
| Fsync of 2 s on all disks | 3 | 4 | 5 commits in 150 s, round 24 | 14, **14.2**, 26 (before e5a1e4f3) |
| | 5 | 4 | 25, 24.4, 42 | 18, **14.2**, 26 |
| The same from the start | 3 | 4 | 1 commit in 150 s | 85, **14.1**, 24 |
| Fsync of 2 s at the leader; its successor is killed | 3 | 0, then 4 | 5.5, 0.3, 92 | 8.2, 0.4, **41** |
| A quarter of a core for each server, from the start | 3 | about 1 | 17, 1.8, 3.6 | 16, 1.8, 4.1 |
| | 5 | about 1 | 26, 4.1, 4.7 | 21, 1.7, 3.3 |
| Lookups grow to 5 s | 3 | 0 | 0.6, 0.2, 11; no rejoin | 0.4, 0.3, 0.8; **no rejoin** |
| Lookups of 5 s from the start, etcd 3.4.16 | 3 | 0 | no commit in 150 s | **not fixed**, and not run again |
| The same with etcd 3.5.16 | 3 | 0 | not run | 50, 0.25, 0.9; rejoin in 85 |
| The leader dies while a restarted follower joins (three gaps) | 3 | | 7.2, 7.8, 1.9 | 6.3, 5.5, 5.9 |
| | 5 | | 1.2, 1.6, 1.2 | 2.1, 1.6, 1.2 |

Bold figures miss the goal. At 2 s, the killed replica rejoined after 125 s with three replicas and 346 s with five, while the others committed. A replica whose disk is too slow to keep up must catch up before
it can be part of a majority, so that gap grows with its lag.

Not measured: real losses of unsynced writes, which the project's fault tools cannot inject on one machine; `benchmarks.independent_check` with five replicas on two cores; and one slow disk or slow lookups with five replicas after the changes.

## Failover on healthy machines

`python -m benchmarks.replication failover --trials 8`, three alternating runs each, before the last fix in [fixed-election-timeout.md](bugs/fixed-election-timeout.md).

| Fault | Before: medians, worst | After: medians, worst |
| --- | --- | --- |
| Kill | 0.85, 0.85, 0.91; 1.19 | 0.25, 0.23, 0.21; 0.37 |
| Pause | 1.63, 1.61, 1.62; 1.71 | 1.65, 1.66, 1.68; 8.1, which led to that fix |

A pause costs about 40 ms more, because the Raft election no longer overlaps the detection. If a follower has itself just been paused, its slow answer lengthens its detector, and a failover takes 4 to 5 s, as before.

The causes have their own files: [elections](bugs/fixed-election-timeout.md), [fsyncs](bugs/twelve-fsyncs-a-round.md), [probes and downloads](bugs/probes-and-downloads-fill-slow-links.md),
[lookups](bugs/slow-lookups-keep-replicas-out.md), [silent connections](bugs/silent-connection-stalls-commits.md) and [a returning follower](bugs/returning-follower-stalls-commits.md).

## A rebooted replica of three

It still waits for both others. The survivor cannot rule out that the other two committed without it, and that the rebooted disk was then rolled back.

## Raft elections

| Option | Result |
| --- | --- |
| An election timeout that fits the round trip at the member's start (before) | Once the round trip exceeds it, no election ends. A new generation takes 50 round trips. |
| A long timeout alone | Every failover takes that long. Not built. |
| A short timeout at one member only | The others refuse their votes within their own timeouts. Not built. |
| Replacing each member when the round trip grows | A join takes over 20 round trips and needs the Raft leader, which may already be lost. Not built. |
| **A long timeout, and elections on the replicas' request (chosen)** | The replicas' own detector adapts, and a refused connection starts the election at once. |

etcd's `MoveLeader` needs the old leader, so a replica sends its own member the message that such a move ends with, `MsgTimeoutNow`. A candidate ignores that message in its own term, and two candidates
of one term could split the votes. The message therefore carries a later term that only this replica can choose, as a ballot does in Paxos. Raft is safe whenever a member raises its term or asks for votes.
