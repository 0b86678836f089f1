# Replacing a slow leader

## Problem

A leader with a tenth of its link or processor kept leading, and rounds took 6 to 13 times as long. The change may cost 4 s in all, and must
not happen when all machines are equally slow.

## Options

| Option | Why not |
| --- | --- |
| Hand over when rounds get slower | Banks cause most of that. With all servers slow, the leadership goes around once. |
| Compare what each replica measures anyway | A leader does more than a follower, and nothing measures the link between followers. |
| Probe all the time | Megabytes a second on idle links, for an answer within a second. |
| Passive timings raise a suspicion, and one probe on all replicas decides (chosen) | It adds 0.5 s. |

The probe is the best of three trials of hashing, of an fsync of a round's size, and of a transfer to a majority. The leader's disk and link count as
slow only if both its real commits and its probe are. A commit also waits for followers, and a probe competes with the delivery of the model.

## What went wrong

| Observation | Change |
| --- | --- |
| A second pause soon after a first cost 4.8 s, not 2.2 s. One answer that spanned the first had raised the failure timeout to 4.5 s. | The timeout follows the second slowest answer. |
| The new Raft leader tried to move to the paused replica, and dropped proposals meanwhile. | It moves only to a replica that answered its latest polls. |
| A follower's transfer measured 0 s after subtracting the round trip, and a large round multiplied that noise by 88. | A floor of 5 ms. |
| Between separate machines, 512 kB took 23 to 32 ms beyond the 60 ms round trip of an idle 1 Gbit/s link. I take that for TCP's pacing. | The first trial is four times as large. Its effect there is not measured yet. |
| With one slow follower, the other looked slow too, because both probe the same link. | A follower's link is judged by how fast it receives rounds. |
| On two busy cores the leader's hashing took 0.25 s against 0.03 s, and it handed over twice. | The probe counts the processor time of the whole process. Beside a thread that holds the interpreter lock it gives 0.031 s, where the wall time is 0.43 s. |
| With all replicas at a tenth of a processor, the leader handed over for its "disk". | Other timings are discounted by the lateness of the event loop. |

## Placement

The central replica's majority is no nearer than an outer one's, so replicas compare their mean round trip to all others. The gate breaks ties
the same way, so the central replica starts the first etcd member and needs no handover. After a fault it takes the lead back, which
made one round 0.9 s instead of 0.7 s on separate machines.

## The cold start

Of the 13 s to a leader, the protocol was a small part. On separate machines a leader is elected 1.7 s after the last process has loaded its
modules; the rest was imports and compilation. Starting all members at once would save about 0.7 s, and needs a second way to start. Not built.
