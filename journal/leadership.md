# Choosing the leading replica

## Problem

From the leader's death to the next commit there are 5 s, also while hundreds of client processes share the cores.
A change of leader is expensive: the state and the ledger are loaded again and every aggregator reconnects. So it
must be quick when needed and must not happen otherwise. Safety is not at stake, because a compare-and-swap fences
every write.

## Options

**A lease.** In earlier trials a 2 s lease outlived its holder by 3.1 to 5.1 s when etcd's leader died with it. Not built.

**Lead wherever etcd's Raft leader is.** This was the plan. It has two faults. Every Raft election, also a needless
one under load, would change the coordinator. And a paused coordinator whose etcd still runs keeps the Raft
leadership, so a second mechanism is needed anyway.

**That second mechanism alone (chosen).** The replicas already poll each other for the start gate. A replica claims the
next epoch when a majority reports that it reaches no leader, as in Raft's pre-vote, so one broken link deposes
nobody. A refused connection counts at once and silence after 2.5 s. The host of the Raft leader claims last: with the
two leaders on different machines, the usual failure needs only one election.

## Measurements

`python -m benchmarks.replication failover`, 20 trials each, three replicas on two cores. Seconds from the fault to
the next commit of a synthetic writer:

| fault | etcd heartbeat / election timeout | median | worst |
| --- | --- | --- | --- |
| kill, Raft leader elsewhere | 50 / 500 ms | 0.26 | 0.50 |
| kill, Raft leader on the same machine | 100 / 1000 ms | 1.68 | 2.26 |
| the same | 50 / 500 ms | 0.95 | 1.51 |
| the same, beside 200 busy processes at niceness 10 | 50 / 500 ms | 2.86 | 4.83 |
| pause, Raft leader elsewhere | 50 / 500 ms | 2.81 | 3.00 |

I began with etcd's default timeouts for fear of election storms. In a partition of the Raft leader, one commit then
waited 3.5 s. Since a Raft election no longer deposes anyone, the shorter timeout is cheap: the loaded run had no
change of leader beyond one for each kill. Its worst case is close to the limit, with each server process on about
a tenth of a core. `simulate` then ran its clients at niceness 19, which is a seventh of that load.

etcd runs with `--unsafe-no-fsync`, as its files are never read again. I expected faster commits and measured none:
medians of 63, 37 and 45 ms against 63, 38 and 51 ms with fsync, at 100 kB in alternating runs. It stays so that a
slow disk cannot delay heartbeats; that effect was not measured.

## Later changes

The Raft leader now moves to the leading replica, because a forwarded proposal costs a second round trip in every commit. A
failure of that machine therefore needs both elections, which overlap. Silence counts after 1.5 s. `slow-leaders.md` has both.

## Retrying a write

A write that timed out may be applied later, even after the next one. Comparing only the epoch would let it undo
that next write. So each write replaces the previous write's random token: a late duplicate finds another token and
fails, and a retry that finds its own token knows that it succeeded.

## A leader that is up but useless

Reports come from memory, so a leader whose fsync hangs would answer them forever and commit nothing. A replica
therefore withdraws once a file operation has taken 20 s. A leader that is merely slow hands over much sooner (`slow-leaders.md`).

## A resumed leader whose log is ahead of its mirror

One run of the random faults crashed a coordinator. It had been paused while merging round 4, and its successor committed rounds 4 and 5. On resuming, it fetched the successor's round 4 into
its log, which happens before the mirror takes the new epoch. In that interval its own commit passed the check of the epoch, failed the check of the parent, and raised the error that is meant for
a programming mistake. Nothing was written, and the audit held. The leader now also resigns when its log ends in a later epoch. The regression test fails on the old code.

## Failover and restarts before the release of 0.2.0

The manual had these figures at f6df7e14. They were measured on earlier code.

All processes shared two or three cores of a busy 32-vCPU machine and one disk. [faults.md](../docs/faults.md) has the figures for a
whole run at real size.

`python -m benchmarks.cluster.failover --reference-network --banks 6`, with cohorts of 2 or 3 and rounds of about 0.3 s. The cost
includes the benchmark's own wait for a restarted replica. The table predates the shorter timeout of a leader, which saves up to 1 s if all recent answers were fast.

| Fault | Median cost | Worst cost | Worst round ratio while it lasts | Trials |
|---|---|---|---|---|
| Leader killed | 2.8 s | 4.8 s | 1.50 | 10 |
| Leader paused | 2.0 s | 2.9 s | 1.03 | 10 |
| Leader cut off: both ways, inbound, outbound | 3.1, 2.0, 1.6 s | 3.6, 3.3, 2.5 s | 1.11 | 10 each |
| Leader at a tenth of its processor (`--model full`) | 1.5 s | 1.9 s | 1.13 | 4 |
| Leader at 100 Mbit/s (`--model full`) | 0.8 s | 1.4 s | 1.36 | 4 |
| Follower cut off, or with a tenth of its processor or link | none | 0.1 s | 1.16 | 3 or 4 each |
| Region cut off | 0.7 s | 3.7 s | 0.99 | 3 |

On those links, the first commit came 2.2 to 2.9 s after the coordinators of a new run had started, and 3.5 to 4.9 s after a reboot of
all servers (5 trials). The leader did not change with all coordinators at a tenth of their processor or link, nor in 2,000 rounds
on two cores without emulated links.

`python -m benchmarks.replication` measures the replication layer alone (`commit`, `failover`, `restart`, `history`, `soak`). A new generation
takes longer with a large ledger: with `restart --ledger-megabytes 40`, the next commit came after 5.6 s (worst of 3: 6.0 s).
With `history` (730,000 synthetic rounds with small records and blobs, four cores), a restarted replica served after 7.0 s (worst of 3: 7.5 s) and
an empty one after 42 s. A commit took 14 ms, as with 20,000 rounds, and a replica 630 MB of memory.
`stress --faults 40 --seed 3` injects overlapping kills, pauses, wipes and rollbacks into real processes, and lost none of 1,005
acknowledged writes and commits.
