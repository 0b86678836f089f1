# The edges of replication

## Problem

Rounds must commit whenever a majority is up and reachable, however slow. The goal is at most three times the time that the slow resource itself requires. A masked round needs
four round trips between the replicas (openings, seal, release and commit), two fsyncs, and its bytes once to each follower of a majority.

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
