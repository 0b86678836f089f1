# From the commit to the last merged upload

## Problem

In the main job at 915eace, a round took 1.10 s, of which 0.76 s lay between the commit and the seal. The median bank computed for 0.27 s. These figures are from that run's event logs, rounds 15 to 100,
with 6,171 assignments. The machines' clocks differ by tens of milliseconds, and a bank link's whole delay is on its way up.

| Step, ms | p10 | p50 | p90 |
| --- | --- | --- | --- |
| From the commit to the aggregator | 27 | 37 | 54 |
| From there to the assignment, with a view of 300 kB | 41 | 74 | 117 |
| The same with 590 kB, after a refresh of the curvature | 61 | 129 | 288 |
| Computation, alone on its machine | 184 | 247 | 377 |
| The same beside one other bank, and beside two | 196, 239 | 268, 374 | 421, 582 |
| Upload of 383 kB, until its receipt | 33 | 76 | 160 |
| Upload of 686 kB | 52 | 137 | 290 |

- **Views:** each aggregator sent 24 of them at once, which is 58 or 113 ms of its link, while the link had been idle during the commit.
- **First uploads** took twice as long as later ones, and a fifth of each round's banks are new.
- **Prefetches** were 42 MB in each round, against 28 MB for the assignments. The long ones began whenever a directive fell into the commit, and then competed with the next round's views.
- **Every eighth round** took 0.4 s more, and rounds 3 to 7 took 1.0 to 2.2 s until their seal.

## Changes

| Change | Evidence | Gain by itself |
| --- | --- | --- |
| The view travels encrypted during the commit | See below | In virtual time, 0.872 to 0.814 s a round with a commit of 120 ms, and 0.768 to 0.729 s with one of 50 ms; one seed |
| The commit's directive has no new parts | They average 175 kB, and each 100 kB in a directive delayed it by 3 ms | About 5 ms a round, by that count |
| A receive window of 1 MB from the start | First uploads took 83, 177 and 325 ms on the three kinds of link, and later ones 42, 77 and 145. On loopback, Linux offered 65 to 91 kB until large segments had arrived. | On the machines, first uploads then took as long as later ones: 48 against 46, 79 against 79, and 160 against 160 ms |
| Masked payloads of up to 1 MB are added in the event loop | In the thread, those of 686 kB took 24 ms (p90 110), against 3.5 ms (p90 5) for 383 kB in the loop | 5 ms (p90 7) on the machines |
| The first cohorts keep their groups, with staggered tenures | Round 3 had 66 banks without a view, round 7 had 72 new ones, and 140 banks prefetched on saturated machines | In a script of connecting banks, 51 to 25 banks without a view in round 3, and 167 to 62 upcoming ones |
| Only as many banks prefetch as the present cohort needs | The list of upcoming banks kept the length that the first rounds' partial groups had given it | With 10,000 connecting banks in that script, 22,200 prefetches in 13 rounds became 9,800 with the previous change, and 4,300 with this one |
| Until nine rounds are measured, a straggler's wait follows the latest time to the quorum | The median was still that of rounds 1 to 3, so rounds 5 and 6 waited 0.6 and 1.0 s for a few banks | 1.4 s of that job, by those two rounds' times |
| An upload that misses the batch of a closing round is opened only on request | Five to ten in each round, for 2 to 3 ms each at every holder, ahead of other aggregators' last sealed ones | That count; not timed |
| The followers get an envelope with its offer, not after its payload | The offer precedes the payload's end by 25 to 70 ms, and the followers' openings were the longest path to the seal | Last upload to seal, p50: 48, 44 and 39 ms to 40, 36 and 35; ten banks with the large network on emulated links, alternately |
| An extended round counts a host's other banks before it adds slow ones | The last bank of such a round mostly shared two cores with two or three others | In virtual time with uneven machines, 0.947 to 0.905 s for such a round, and p99/p50 from 1.66 to 1.48; four seeds. The five slowest hosts keep 0.53 of a fair share. |

The virtual times are those of `benchmarks.round_simulation`, cases `groups` and `groups_uneven`. It has no CPU time at the servers and no TCP, so it understates what a burst of views costs.

### Sending a view before its commit

No bank may compute on an uncommitted state, or read one. The leader therefore encrypts the view with a new random key as the commit begins, when it also knows the next cohort. The key is added
to a directive only if that directive's committed record names the view's digest. A deposed leader's ciphertext stays unreadable, and an aggregator or a bank with the wrong ciphertext gets the plain view as before.

| Option | Verdict |
| --- | --- |
| The view's digest as the key, which the proof carries anyway | Rejected: whoever can guess an uncommitted view, such as an evaluation's, could confirm the guess |
| The grants early too | They are a few bytes, and must be durable first |
| Encrypted parts as well | They would take the leader's link from the commit, and few granted banks lack them |

### The receive window

`SO_RCVBUF` also widens it, but ends the autotuning, and is capped at `net.core.rmem_max`, often 208 kB. Raising `SO_RCVLOWAT` and lowering it again has neither fault. Both work only before the connection exists:
afterwards the window began at 196 kB. So an unauthenticated peer can fill 2 MB of the kernel's memory instead of 128 kB, until its handshake fails.
With packets of 1,500 bytes the sender's slow start binds first, so this gains only on paths with large packets, such as the reference network.

## On the machines

One run of each, on other virtual machines each time, and with other changes to the banks and the coordinators. The later run lacks only the early forwarding of envelopes. Rounds 15 to 100, in ms:

| | 915eace | With these changes |
| --- | --- | --- |
| From the aggregator to the assignment, view of 300 kB, p50 and p90 | 74, 117 | 23, 57 |
| The same with 590 kB | 129, 288 | 79, 233 |
| Upload of 686 kB, p50 and p90 | 137, 290 | 94, 193 |
| Computation, p50 | 270 | 223 |
| From the commit to the seal, mean of the ordinary rounds | 759 | 580 |
| The same in every eighth round | 1,154 | 853 |
| The same in rounds 3 to 7 together | 7,960 | 4,070 |
| Banks merged in an ordinary round | 59.5 | 59.4 |
| p99 of a whole round over its p50 | 2.2 | 1.4 |
| Merged share of the assignments at 15, 40 and 80 ms | 0.90, 0.87, 0.76 | 0.94, 0.93, **0.69** |

The first two rows include up to 25 ms of clock offset. **The far banks pay a part of this:** with less scatter, their longer upload more often decides who misses the seal. They have 0.80 of a fair share, and had 0.89.

With 1,000 real banks in every round, on 60 machines, a round took 3.0 to 4.1 s. An aggregator accepted an upload 2 ms after its arrival, 97% were in after 2.0 s, and the seal followed about 1 s later.
With 1,000 banks, 20 local steps and 30% of the banks killed in mid-upload, rounds 15 to 48 took 1.4 s on average, against 0.9 s for the main job.

## What did not help

| Idea | Result |
| --- | --- |
| The point and the whiteners as exact differences from the previous view | 186 against 208 kB, and 260 against 281. A step changes a weight by a large share of its value. |
| Closing at 69% of the selected banks instead of 77% | 0.583 s against 0.583 in virtual time: the rule that needs 88% of a cohort then binds |
| Reports 5 ms apart instead of 20 | 0.580 s, and far banks fall from 0.875 to 0.849 of a fair share |
| Awaiting a straggler for 1.3 instead of 1.5 times the quorum's time | 0.580 s, with longer extended rounds and fewer turns for slow hosts |
| Never awaiting a bank that was once on time | 3 to 8 ms a round, paid by far banks |
| Compressing a view's arrays in threads | 10.1 to 9.3 ms with whiteners, and nothing without |
| A compiled gather for the norm check's opening | Not built: NumPy's takes 0.6 ms of 0.9, and the servers would have to load a compiler |
| Pushing round 1's sum, whose bound is 24 MB | 0.10 to 0.25 s sooner with 20 banks on emulated links. Not kept: the aggregators' own cutoffs then left a bank out of the census in two runs of three. |

## What stands in the way

- **A view with whiteners** takes a far bank about 150 ms longer than one without, in steps of a round trip, and those rounds take 80 ms more. The machines use BBR, and my guess is that its window follows the usual view.
  Whiteners that took effect a round later could travel apart, but [that changes the method](round-tail.md). Choosing another congestion control would help only on a network with packets of 60 kB.
- **Every eighth round** waits 0.3 s for slow banks, 3 s of the job. A shorter wait or a longer interval takes turns from them, and the slowest host has under half of a fair share already.
- **From the median upload to the seal** takes 0.22 s. Computations scatter from 157 to 352 ms between p10 and p90, and a far bank's upload takes 113 ms more than a near one's.
- **With dropout,** the scheduling alone costs a tenth: 0.66 against 0.60 s in virtual time with killed banks. On the machines, 20 local steps raise the median computation from 0.21 to 0.35 s, 100 banks and about 30 restarts
  share 60 machines in each round, and the extended rounds take 1.7 to 3.2 s, because their slow banks are on the busiest machines.
- **An aggregator's CPU time** is 5.5 ms for an upload of 200 kB on saturated cores here, against a goal of 1.5. The norm check with its hash and unpacking is 2.0 ms of that, and TLS and sockets 0.7. The rest is flat.
