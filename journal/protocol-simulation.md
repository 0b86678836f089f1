# Simulating the protocol

## Problem

Real processes take seconds for each fault, so they reach few interleavings and cannot replay one. The leader, the
aggregator and the bank are state machines without I/O, so that a seeded scheduler can drive them instead.

## The first design

| option | verdict |
| --- | --- |
| The real processes on an event loop with virtual time | Rejected. It would need models of TLS, aiohttp, threads and etcd, and pausing one process is awkward on a shared loop. |
| The real state machines in small simulated processes, as coroutines on a heap of events | Chosen. A schedule of 16 virtual seconds takes about 35 ms. |

The price is that the code around the state machines is written twice, and that the store is a model. Bugs there are
left to the tests with real processes.

Each schedule enables a random subset of the faults, and draws its own quorum, timeout, staleness limit, budget and tree.
The simulated aggregator never drops a payload, unlike the real one, so that a second line of defence cannot hide a bug
in the state machines. The checks take attempts and grants from the durable entries, not from what a record claims.

## What it found

No schedule ever broke one of the five promises. The findings were about progress and about paying twice.

### A second upload after a change of aggregator

In 1 of 150 failover schedules, a bank uploaded to one aggregator and then polled another, whose report overtook the
first one's by milliseconds. The leader saw an idle bank and granted it again. This appeared only once simulated banks
changed aggregator without an error, as real ones do when they fail back.

The first fix skipped banks that the round still awaits. That left 1 in 2,000: a top-up had just stopped awaiting the bank.

### Abandoned grants

A test with real processes hung. One refused download had sent all banks to a second aggregator, while their grants
stayed at the first, which the leader still reached. The leader awaited them for the whole timeout of 120 s. The
simulation had missed this, because its timeouts are short and liveness allows an abort.

One rule replaced the first fix and covers both: a grant is abandoned once its bank has been waiting elsewhere for half
a second, measured on the clock in the reports of the grant's own aggregator. Until then the bank gets no second grant,
and by then its upload would have been reported. The cost is that half second for a bank that leaves a live aggregator.

### Mistakes in the simulation itself

- 6 of 1,200 schedules stalled with no leader: a crashed candidate's delayed claim fenced its successor, and nobody
  stood again. The real election repeats, and now the model does too.
- 1 of 2,000 schedules aborted a round after the loss of one aggregator. Banks chose their next aggregator at random
  and could keep choosing the dead one. Real banks go round the list.

## Planted bugs

`tests/simulation/planted_bugs.py` changes one line at a time. Three attempts were not caught:

| bug | why | consequence |
| --- | --- | --- |
| The leader charges a statement repeatedly | It slows rounds down and breaks nothing. | Dropped; `tests/protocol` checks the exact charge. |
| The ledger reads its total at time 0 | The next charge expires old ones anyway. | Replaced by a window that is 100 times too long. |
| A lagging aggregator ignores the bank's highest round | Not seen in 1,500 schedules, even after adding dropouts and the isolation of an aggregator right after an assignment. The bank must leave a grant unused, see the commit elsewhere and return before the grant expires. | A scripted test in `tests/protocol` catches it. |

So 10,000 schedules say little about bugs that need that many coincidences.

## The second design: the real code on a virtual event loop

The first design's price grew when the commit began to carry grants and revocation began to depend on the order of awaits. All of that lives in the code that
it replaced by copies. The simulation now runs the real epoch runner, committer, replicas, link and bank sessions, on an event loop whose processes can crash
and pause. A schedule costs about 0.3 s of CPU time instead of 35 ms. It found these within 1,000 schedules:

| finding | fix |
| --- | --- |
| After a catch-up, a bank was sent the same outcome twice, and so an older round after a newer one. | The session forgets the pending payload. |
| Once payloads were dated by their computation, a quorum that computes for longer than the staleness limit could never deliver. The release had made progress only through its bug. | Timeouts and grant lifetimes double each time a round's payloads go stale. |
| A bank whose grant had gone stale stayed in the selector's cohort, and got no new grant. | Top-ups consider every bank of the round. |
| A bank whose uploads kept failing took every top-up, because it might have had a payload. | It is preferred once, and then comes last. |
| The failed sum of the only aggregator was retried in a busy loop. | The leader waits 0.1 s. |
| A replica that began a new generation during a partition never finished seeding. | Fixed in the replicas' start gate. |
| With the wait after a takeover shortened to 1.5 s, a bank uploaded twice, because its aggregator still held a half-open link. | It is 2 s again. A link can take 3 s to time out, so this remains possible. |

Two mistakes were the model's. All processes shared one clock, which hid the planted bug that reads the local clock as ledger time. And a machine that had lost
power never reset its old connections, so a dead session of a bank kept getting its grants.

## Several runs and masks

The simulation now also runs the real run service and key holders, with real masks over 16 values. A release is observed where a holder adds masks, not in the rule that allows it.
All runs have the same initial state, so only the run's id keeps a payload for round 1 out of another run.

| finding | fix |
| --- | --- |
| A lost directive lost the catalog. | [bugs/catalog-sent-once.md](bugs/catalog-sent-once.md) |
| An upload that was admitted before a pause crashed its aggregator after the resume (1 of 400 schedules). | Only grants of the run's present collector count. |
| A first masked round was skipped, because a replica that was still joining had announced no key. | The leader takes the keys of joining replicas. |

Two planted bugs needed help. A grant that admits another run's upload went unseen in 300 schedules, because the greedy bank had always used its grant before it tried that; it now tries it first.
A leader that ignores the stored seal showed first in schedule 44 under mixed faults, and shows in 3 of 20 of the profile `masked_failover`.
Three older ones needed up to 194 mixed schedules, a number that any change of timing draws anew. They now have the profiles `restored_bank` (11 of 30 schedules) and `tight_budget` (1 of 16 each).

The check that every masked round gets a sum was first unconditional. It now allows the two skips of the design: after a recovery that changes the history id, and while a holder has no key in the round.
The second occurred in 5 of 1,300 schedules, always in round 1: one replica had not announced its key yet, and another failed. A plain round would have been merged there.

## Two checks that could not fail

| check | gap | now | planted bug |
| --- | --- | --- | --- |
| `availability` | It excused a skipped round if the product's history id had changed, or if the product's record listed a holder without a key. A bug in either excused its own skip. | The schedule must also have restored a disk, and the holder must not have had a key earlier in the run. | Every new generation counts as a restore; a new leader skips a sealed round. |
| The consensus simulation's count of holders | It covered only unfinished runs. | At each commit, a majority has the model of each finished run, and its states unless they may have expired. | A run expires as soon as it finishes. |

In 180 masked schedules, one round was skipped, for a holder without a key; the excuse of a restore never applied. A third planted bug, a catch-up that
omits finished runs, was not caught in 25 schedules, probably because the background check of the archive repairs the copy.

## Schedules before the release of 0.2.0

The manual had these counts at f6df7e14. `benchmarks.cut_links` then resumed within 8.7 virtual seconds with three replicas, and 7.0 with five.

| profile | schedules | merged rounds | violations |
| --- | --- | --- | --- |
| `mixed` | 1,000 | 6,706 | 0 |
| `concurrent` | 1,000 | 9,821 | 0 |
| `masked` | 1,000 | 5,871 | 0 |
| `failover` | 500 | 4,084 | 0 |
| `masked_failover` | 300 | 1,270 | 0 |
| `aggregator_loss` | 300 | 2,400 | 0 |
