# From the last upload to the next assignment

## Problem

On 66 machines with the reference network, a masked round of 8324d74 took 0.91 s with a cohort of 60 and 1.74 s with 240. The banks' cores were idle for 66% of
that time and the servers' for about 80%, so the fault was in how they waited for each other.

The limit counts one-way delays, bytes at 1 Gbit/s and 3 ms for an fsync, with a central leader, views of 170 kB, sums of 150 kB and deltas of 1.5 MB.

| step, median ms | limit | 8324d74, cohort 60 | cohort 240 |
| --- | --- | --- | --- |
| Directive and view to the median bank | 15 + 4 + 20 + 15 (60 with 240) | 96 | 226 |
| From there to the last merged upload | the banks' work | 460 | 940 |
| Last upload to the seal | 15 + 2 | 104 | 313 |
| Seal on a majority | 30 + 2 + 3 | 60 | 81 |
| Release | 30 + 1 | 53 | 73 |
| Merge | 15 | 87 | 83 |
| Commit | 30 + 12 + 3 | 67 | 72 |
| **Last upload to commit** | **143** | **379** | **641** |

## What changed

| change | evidence | gain by itself |
| --- | --- | --- |
| etcd gets a seal's digest, and the value travels in the staged write | One member's JSON gateway took 4.5, 7.6, 48 and 92 ms for values of 0.1, 20, 200 and 700 kB, on a busy core | 88 to 61 ms for a seal of 4 banks on emulated links, one run each |
| Decompositions are cached by content, and computed during the collection | `eigh` and `inv` were a third of the merge | 50 to 29 CPU ms in three rounds of four; none in the fourth, which refreshes the curvature |
| The tally is incremental, and an early verdict does not wake the leader | It was rebuilt for every report | 8.1 to 2.4 s of `Leader.advance` under a profiler, 14 rounds of 600 |
| Aggregators send the last envelopes to the followers | The leader asked only after the report | One round trip by construction |
| Holders open envelopes in the event loop | With 240 banks, the seal came up to 0.65 s after the last upload. My guess is the thread's wait for the GIL. | Not measured by itself |
| The leader closes at 77% of the selected banks | Each of three aggregators waited for a silence of its own, and the round for the last | See below |
| Prefetches use the time of the merge | They were 67% of the aggregators' bytes with 60 banks and 46% with 240, and began 0.1 s into the round, when a tenth of 240 assignments had over 0.4 s to go | See below |
| The selection avoids shared hosts | More computations than cores made the last payload late in 26% and 44% of the rounds | See below |
| The slowest banks get their views first | The order was that of a set | Up to the time of the fan-out; not measured by itself |
| The leader asks the socket for its unsent bytes before it writes to etcd | It slept as if every link had 125 MB/s | None at 1 Gbit/s, where the sleep was right |

Median round in the virtual time of `benchmarks.round_simulation`: 600 banks in groups, 35 rounds, one seed. It has plain uploads, no CPU time at the servers, and machines of one
speed, so its arrivals are much closer together than the real ones.

| | cohort 60 | cohort 240 | share of the banks at 80 ms among 240 (0.3 is fair) |
| --- | --- | --- | --- |
| None of these, with prefetches at once | 0.424 | 0.666 | 0.272 |
| Closing at 77% | 0.431 | 0.655 | 0.266 |
| Prefetches during the merge | 0.401 | 0.649 | 0.271 |
| Avoiding shared hosts | 0.391, with 9% fewer banks merged | 0.626 | 0.278 |
| All three | 0.380 | 0.615 | 0.271 |
| And a bank that has contributed is awaited after four missed rounds, not two | 0.382 | 0.590 | 0.248 |

Closing earlier gained little by itself, because more banks then miss two rounds by chance, and the round waited for each of them.

## The second run on 66 machines

It had the changes above, and a network whose uploads (261 kB), sums and deltas were twice as large. A round still took 0.89 s, and 0.445 s of that followed the last upload: 133 ms to the
seal, 59 to store it, 55 for the release, 83 for the merge and 87 for the commit. So the larger model used up what the changes had gained. The logs and the leader's profile showed more:

| finding | change |
| --- | --- |
| 65 uploads arrive within 170 ms, and each costs the leader's event loop about 3.4 ms. Eight openings made an iteration of 25 ms, and closing a round takes several iterations. | One opening in each iteration. Two threads were three times slower than one. |
| A holder added and packed its masks only after the request, for about 7 ms. | It does so once the seal is on its disk, and keeps the result until the request. |
| Merging the view's parts needs no sum, and took a twelfth of the merge. | The leader does it during the collection. |
| Every eighth round took 1.17 s instead of 0.86 s. Ordinary banks that had missed two rounds by chance became slow. In the isolated rounds that they then got, they took twice as long as before, even with a third of the rows, and so stayed slow. | With spare banks, one that was ever on time must miss four rounds in a row. |

## When to close

A model of 60 machines with two cores gave the time at which a cohort has arrived, if the selected banks are that cohort divided by a share. A bank computes for 0.17 s.

| cohort | 0.6 | 0.7 | 0.8 | 0.85 | 0.9 | 0.95 | 1 | 0.8, evenly spread |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 60 | 0.35 | 0.36 | 0.38 | 0.39 | 0.41 | 0.46 | 0.53 | 0.33 |
| 120 | 0.50 | 0.49 | 0.51 | 0.51 | 0.53 | 0.59 | 0.69 | 0.41 |
| 240 | 0.80 | 0.76 | 0.74 | 0.76 | 0.78 | 0.83 | 0.99 | 0.66 |

Below 0.8 little is left to gain, and more banks pay bytes for nothing and appear singly in the cohort lists. The leader's signal takes a round trip to act, but the uploads of
that time still count, so it triggers at 0.77. A deadline that aggregators apply alone would need no signal, but cannot follow a round that is slow everywhere.

The last column is why the selection looks at source addresses. The groups are fixed before any bank connects, so it can only choose their order within a pass.

## The openings' round trip

| option | verdict |
| --- | --- |
| Write the seal while the last checks are under way, and replace it after a rejection | A new leader could not tell whether such a seal was released, and would have to repeat the checks or skip the round. |
| Banks send their seeds before they compute | A recomputed payload must never reuse them, which would be a new rule at every bank. |
| Aggregators send the last envelopes to the followers, which answer the leader | Chosen. It changes no decision: the leader still asks, and a follower forwards no rejection. |

## A lost leader

A cut-off leader cost a round of 3.9 s: 1.8 s to notice, up to 0.45 s to claim, 0.25 s to load and link, 0.35 s for the aggregators to fetch the view over new connections, and the
round. A leader now has a shorter timeout than a follower, and the first directive carries the view.

I first relied on the late answer of a leader that was only busy to lengthen the next timeout. That sample is forgotten after 7 s, and with 10,000 banks, stalls of 1.4 s and 0.9 s deposed two
leaders within 70 s. A stall that recurs in each attempt at a round could have deposed every leader. After one such false alarm, the shorter timeout is now off for 10 minutes.

On overloaded cores, slow answers lengthen the timeout again: a cut-off leader was noticed after 1.3 to 2.1 s, and its round took 2.9 and 3.2 s.
In virtual time with 600 banks (`benchmarks.round_simulation`, the worst of four seeds), the longest round took 0.45 s with a killed aggregator, 0.94 s with a paused one and 2.2 s with a lost region.

## What failed, and what stands in the way

- **Threads for the matrices of a merge** were slower: 60 to 72 ms against 50 on busy cores. The calls are too short for the GIL.
- **Waiting only 0.4 s for a missing aggregator after a takeover** was taken back. I blamed it for [a second upload](bugs/deposed-leader-discards-uploads.md) that had another cause, but links can open a
  second apart, and two of three aggregators usually have the quorum without a top-up.
- **Deferring a late refresh's whiteners to the next round** cut that merge from 98 to 45 CPU ms, which is 2% of the time of all rounds. Mean AP changed by -0.8%, -0.4% and +0.2% on three
  seeds of 20 banks, so it stays out (commit 6eeedb7).
- **An election timeout of 0.35 s for etcd** was taken back. Five replicas on overloaded cores stalled with it; the cause is not established.
- **Rounding the penalties' ratios**, so that the decomposition repeats, changed the Newton step by 0.4%. Decomposing for the precisions and scaling the eigenvalues is exact.
- **The release cannot overlap the seal's write.** A follower that answers before etcd has ordered the write may be answering a deposed leader, whose successor seals other banks. Holders would
  need a second consensus, which also survives old disks, for 35 ms.
- **Views cannot gain much by travelling with the commit.** They would have to be encrypted until it ends, and the key takes the same 55 ms to a bank. Only the transfer can be hidden, and the
  leader's link is free for about 25 ms of a commit. Not built.
