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
