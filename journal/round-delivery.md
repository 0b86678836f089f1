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
| A receive window of 1 MB from the start | First uploads took 83, 177 and 325 ms on the three kinds of link, and later ones 42, 77 and 145. On loopback, Linux offered 65 to 91 kB until large segments had arrived. | See the second run |
| Masked payloads of up to 1 MB are added in the event loop | In the thread, those of 686 kB took 24 ms (p90 110), against 3.5 ms (p90 5) for 383 kB in the loop | See the second run |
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
