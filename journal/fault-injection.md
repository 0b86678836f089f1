# Fault injection

## Problem
The stages between seal and publish last milliseconds, so a fault at a random time almost never hits them. Partitions
must also cut etcd's links, and bytes must be counted by something other than the meter under test. All this must work
without root, on any Linux machine.

## Timing: nodes report their phases
Each node reports a phase over a Unix socket and waits for the answer, which the launcher sends once the due faults have
begun. The alternatives were weaker:

| option | why not |
| --- | --- |
| follow the event logs | a poll every 50 ms is slower than a merge (7 ms) or a commit (22 ms) |
| a node kills itself in its hook | it cannot kill another node at that moment, and it repeats the fault after its restart |

Faults that start only at phases never land inside a write. A third of the campaign's faults are therefore delayed by up
to 0.5 s, with nobody waiting.

## Partitions: proxies
Network namespaces and firewall rules need privileges. A proxy must instead find out who opened a connection. Banks say so
through their CONNECT proxy URL. etcd members all dial one advertised URL, so the proxy looks up the socket's
owner in `/proc`.

That look-up was too slow in one case. etcd redials a dead peer about 40 times a second, and while a coordinator was down,
rounds on 2 cores took about three times as long. The first failover figures thus measured the harness: median 1.47 s and
worst 2.98 s beyond a normal round. The proxy now closes a connection to a stopped server at once. The next measurement
gave -0.25 s and 0.87 s, but it had 7 trials instead of 21, less load and half the etcd election timeout, so not all of
the gain is from this change. A negative figure means that the fault came late in a round.

It also collapsed at 600 banks. Each look-up read every descriptor of every server, in up to 32 threads that starved the event loop. Servers timed out and
redialled, which added look-ups. Three runs reached round 2 after 15 to 31 s, and a fourth had not committed round 1 after 8 minutes. Look-ups now run
one at a time, and one listing of the descriptors answers all that were waiting.

The proxy reads ahead of a blocked link. Otherwise it would count a bank's bytes when the link heals, in a later window.

## The campaign
Two faults a round are drawn without regard to those still active, so they overlap: the leader is killed while a follower
rejoins. The only restriction is the fault model's: a coordinator's disk is destroyed only after the previous loss is repaired.

- The first budget (120 kB in 8 s) was never more than 60% used.
- The second (100 kB in 12 s), with four clusters on 3 cores, gave a round every 12 s. We stopped these four runs after
  about 20 rounds each; the audit passed on them.
- With 150 kB in 10 s the budget paces the rounds. The fullest window holds about 73% of it, because a grant reserves the
  most that an upload can cost.

Before the runs in docs/faults.md, seeds 10 and 11 injected 280 faults each into an earlier version, with no violation.

## Separate machines
The first run used the campaign's budget. It committed six rounds in 3 s and then waited 7 s, so most power losses hit an idle
cluster. It passed, but proved little about fsync. The second run had no pacing, and limited the disks to 150 operations a
second for three of its power losses, which keeps writes in flight for longer.

Event logs were kept on a file system that the power loss spared. Otherwise it would have erased the banks' record of
having seen a round, together with the round.

## What the faults found
**A lost blob.** In the first full campaign (seeds 0 to 3, 1,120 faults, commit 20a9eaf), seed 1 broke the durability promise: the
retained states of rounds 22 to 26 had no copy left. A replica with a wiped or old disk served as soon as it had the
latest round, and fetched older retained blobs in the background, which took over 10 s under load. Three disks were
destroyed within 14 s, each after the previous replica had rejoined, and the third held the last copy. The latest state and
the commit records were never at risk, but a checkpoint would have been. 840 other faults in that campaign and 560 before it had not
shown this.

A restarted replica now fetches every missing retained blob before it serves. It gives one up only if each peer that let it
through the gate says that it lacks it; one that stops answering is waited for. The price is a longer rejoin, proportional to what is retained. The regression test
fails on the old code and passes on the new. The harness used to take two further rounds in a replica's log as the
sign of its recovery. With the fix, the log fills before the blobs do, so the harness now waits for the documented sign, that the
replica serves, and no longer for any round. The same four seeds were then run again.

| commit | seeds | faults | result |
| --- | --- | --- | --- |
| e47fd3a, the fix | 0 to 3 | about 1,100 | No violation. Seed 0 was cut off after round 137 of 146, and audited up to there. |
| fb41ef7 | 4 to 7, new | 1,120 | No violation |
| 7b98d36 | 0 to 3 | 1,120 | No violation |
| 0d4fa49 | 0 to 3 | 1,120 | No violation |

The independent check confirmed that the changed harness is as strict: with the old blob code, it loses checkpoints too.

**Lost time.** With a paused leaf, a bank timed out after 10 s and failed over. Two seconds later it
returned to its first choice, which was still silent, so the next round took 13 s as well. The delay before returning now grows with
what the failure cost. A killed leaf had never shown this, because a refused connection costs nothing.

## Rounds are no measure of recovery
Two tests assumed that a replica joins within some number of rounds. That held while a round of six banks took about a second. With
smaller uploads it takes 0.1 s, and a join still takes 0.4 to 1.3 s (20 joins).

| failure | what the event logs showed |
| --- | --- |
| the failover test stalled | The second kill came 0.4 s after the first replica had restarted. Two of three were out, and the gate waited, as it must. |
| it stalled again, with 35 rounds between trials instead of 7 | That was the wrong fix. The *first* kill, in round 6, came 0.7 s after the first commit, and the third replica had not joined yet. |
| a wiped replica did not fetch the state of round 5 | It had hosted etcd's leader, so its first request to rejoin timed out after 2 s. It served in round 15, when round 5 was no longer retained. |

The system was right each time. We considered letting a joining replica count as trusted once it has seen a full recovery quorum, which
would have ended the two stalls. It shortens a window of one second, and changes the rule on which durability rests, so we did not.

A fault can now ask the leader to wait until all replicas serve (`wait_for_replicas`). Postponing the fault instead, as for wipes, would
leave its round to chance, and it could miss the end of the run. Wipes are still postponed, because the campaign's overlapping faults
end after a number of commits, which a waiting leader does not make. The failover trials are 7 rounds apart again. The wipe and the
rollback now happen in known rounds, so the test requires four lost states to be fetched instead of one.

An independent check accepted both tests: old and new detect the same five planted bugs, and the changed tests passed 40 times on 2 and 8 cores.
By delaying one join by 15 s, it found three more test files with the same assumption. One showed a fault in the launcher, which
stopped a joining replica once it had the last record, before it had the retained blobs. The launcher now waits until it serves.

## The figures of release 8a9433c

Unless stated otherwise, the hardware is a 32-vCPU machine shared with other jobs, and the model is `small`. Each command exits
with code 1 if its goal is missed. `tests/cluster/test_faults.py` runs a seeded subset of each.

### Random faults

    python -m benchmarks.cluster.campaign

16 banks train under a budget of 150 kB in 21 s, of which lost grants use a part. Two faults begin in each round and overlap with earlier ones.
They hit one node, two coordinators, a region or every process. The audit recomputes every round bit for bit.
The four seeds ran side by side on 13 cores:

| seed | head | faults | on servers | rounds | aborted attempts | fullest window / budget | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | global | 280 | 234 | 146 | 0 | 0.65 | 0 |
| 1 | local | 280 | 227 | 146 | 3 | 0.63 | 0 |
| 2 | global | 280 | 223 | 146 | 0 | 0.61 | 0 |
| 3 | local | 280 | 224 | 146 | 1 | 0.70 | 0 |

The 1,120 faults were 275 partitions, 258 kills, 129 restarts, 127 pauses, 113 slow links, 101 wipes, 93 rollbacks and 24 duplicates.
No process crashed by itself.

### Failover

    python -m benchmarks.cluster.failover
    python -m benchmarks.cluster.failover --banks 16 --trials 7 --action pause --action partition

Seconds from the fault to the next commit, minus a normal round. The trials go through all seven phases of the leader, and
the node stays away for two commits. Each trial begins with all replicas serving. A negative figure means that the fault came late in a round.

| fault | banks | cores | trials | normal round | median | worst |
| --- | --- | --- | --- | --- | --- | --- |
| kill the leader | 60 | 5 | 21 | 0.63 | -0.18 | 0.42 |
| kill an aggregator | 60 | 5 | 21 | 0.55 | -0.06 | 0.27 |
| pause the leader | 16 | 2 | 7 | 0.67 | 2.15 | 2.87 |
| partition the leader | 16 | 2 | 7 | 0.79 | 2.11 | 2.71 |
| pause an aggregator | 16 | 2 | 7 | 0.76 | 1.38 | 10.15 |
| partition an aggregator | 16 | 2 | 7 | 0.79 | 1.29 | 10.18 |

No attempt was aborted, and no bank uploaded again what a live aggregator held. A silent aggregator costs its banks their 10 s
timeout. It delays a round only if the other banks cannot form the quorum, as with 16 banks on two leaves.

### Bytes counted by the proxy

    python -m benchmarks.cluster.traffic --rounds 100

16 banks under the same budget, while the leader or a leaf is killed every third round and a fifth of the uploads are repeated.

| ratio, over the banks | lowest | highest |
| --- | --- | --- |
| bank's meter / proxy's count | 1.005 | 1.011 |
| proxy's count / accepted payloads | 1.16 | 1.24 |
| fullest sliding window at the proxy / budget | 0.73 | 0.83 |

The meter is higher because it includes requests to the proxy itself ([security.md](../docs/security.md)).

### Separate machines

Five virtual machines ran the per-process commands: three with a coordinator and an aggregator, and two with eight banks each. Power
loss killed the processes and dropped all writes without fsync. The event logs were on a file system that it spared. These faults came
from the virtual machines' host, so the repository has no command for them.

| | private heads, paced by the budget | global head, not paced |
| --- | --- | --- |
| partitions (of which one-way) | 8 (3) | 3 (1) |
| power loss of one machine / all servers / all machines | 4 / 1 / 3 | 3 / 2 / 4 |
| leader paused for 8 to 40 s, then resumed | 3 | 2 |
| largest difference between clocks, stepped during the run | 8 h | 10 h |
| committed rounds, all recomputed by `fallowmere audit` | 323 | 1,733 |
| violations | 0 | 0 |

Across machines, the audit cannot check that a bank's read came after the commit in time, only that it was a committed state.

## Timing faults with half-second rounds

The benchmark now counts everything that a fault costs, during it and for five rounds after it. Its first version took rounds 3 to 11
as normal. Those also upload curvature, and took 0.48 s against 0.40 s later, so every fault looked about 1.3 s cheaper and most
costs were negative. Normal rounds are now 18 to 35. One run's normal round still varies by about 0.05 s, which is 0.9 s of cost.

That first, interrupted run began its faults in round 12 instead of 36. Despite its bias it had worse cases than the second run, which
the documentation lists: 9.4 s and a ratio of 2.6 for a leaf's slow CPU, 4.5 s and 3.8 s for a leader cut off one way, and 4.4 s for
a leader's slow CPU. Aggregators are not judged in the first rounds, which may explain the first. The cause was not established.

## Measurements before the release of 0.2.0

The manual had these figures at f6df7e14. They were measured on earlier code.

Each command exits with code 1 if its goal is missed. `tests/cluster/test_faults.py` runs a seeded subset of each. Unless stated
otherwise, a run had a virtual machine with 8 AMD EPYC vCPUs to itself.

### Random faults

    python -m benchmarks.cluster.campaign

16 banks train the `small` model under a budget of 700 kB in 21 s. Over two faults begin in each round, overlap with earlier ones, and
hit one node, two coordinators, a region or every process. The audit recomputes every round bit for bit.

| seed | head | faults | on servers | rounds | aborted attempts | fullest window / budget | violations |
| --- | --- | --- | --- | --- | --- | --- | --- |
| 0 | global | 327 | 270 | 146 | 4 | 0.79 | 0 |
| 1 | local | 327 | 257 | 146 | 1 | 0.91 | 0 |
| 2 | global | 326 | 254 | 146 | 0 | 0.88 | 0 |
| 3 | local | 327 | 263 | 146 | 2 | 0.92 | 0 |

The 1,307 faults include 171 slow links and 74 slow processors. No process crashed by itself. All of these faults heal, and none
provokes the [known issues](../docs/known-issues.md).

### Failover

    python -m benchmarks.cluster.failover --reference-network --model full --banks 20 --cohort-size 6

On the emulated [reference network](../docs/performance.md), where a normal round takes 0.4 s. Each fault lasts 12 rounds, and the ten trials go
through all phases. A cell has the worst trial's total cost in seconds, which is uncertain by about 1 s, and the worst ratio of the round
time while the fault lasts. Bold figures miss the goals of 4 s (5 s for a region) and 1.5. No attempt was aborted.

| fault | leader | follower | root aggregator | leaf | region |
| --- | --- | --- | --- | --- | --- |
| killed | 2.2, 1.1 | 0.8, 1.1 | 0.4, 1.1 | 0, 1.0 | 4.8, **1.6** |
| paused | 2.7, 1.4 | 0.3, 1.1 | 0.4, 1.2 | 0.3, 1.0 | |
| cut off | 2.7, 1.4 | 0.6, 1.4 | 0.2, 1.1 | 0.3, 1.0 | 3.7, 1.1 |
| cannot receive | 3.8, 1.2 (early) | 0.1, 1.1 | 0.1, 1.1 | 0.6, 1.2 | |
| cannot send | 2.4, 1.2 | **5.9**, 1.2 | 0.6, 1.1 | 0.2, 1.0 | |
| a tenth of the CPU | 2.5, 1.3 | 0, 1.0 | 0.1, 1.1 | 0.7, **1.6** | |
| a tenth of the link | 1.3, **1.7** | 0, 1.0 | 0, 1.0 | 0.4, 1.4 | |

These trials start in round 36. An *early* series from round 12 had worse cases: **9.4 s** for a leaf's slow CPU, and **4.5 s** for a
leader that cannot send or has a slow CPU.

### Separate machines

One fault of each kind during the [main job](../docs/performance.md#main-job), whose normal round took 0.78 s. Power loss dropped all writes
without fsync. The audit held over the 376 rounds. These faults came from the machines' host, so the repository has no command for them.

| fault | longest round, s |
| --- | --- |
| A leaf is paused, or cannot send | under 1.7 |
| A leaf's link drops to 100 Mbit/s | 1.8 |
| The leader's link drops to 100 Mbit/s, or its disk to 50 operations a second | 2.1, 2.4 |
| The leader loses power | 3.2 |
| The west region is cut off | 2.6 |
| All servers lose power | 16.0, of which **about 9** follow their restart (goal: 8) |

Across machines, the audit cannot check that a bank's read came after the commit in time, only that it was a committed state.

### Bytes counted by the proxy

    python -m benchmarks.cluster.traffic --rounds 100

16 banks under the campaign's budget, while the leader or a leaf is killed every third round and a fifth of the uploads are repeated.
Each bank's meter was within 0.11% above the proxy's count, which was 1.13 to 1.36 times its accepted payloads. The fullest
sliding window held 0.84 to 0.96 of the budget.
