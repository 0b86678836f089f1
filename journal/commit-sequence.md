# The servers' sequence in a masked round

## Problem

From a round's seal to its commit the whole cohort is idle. In rounds 15 to 100 of the main job at 915eace, on the reference network:

| step, ms | limit | median | mean | why |
| --- | --- | --- | --- | --- |
| Add the sums, store the seal | 36 | 56 | 59 | A round trip, and 0.4 to 0.7 MB for each follower |
| Release | 31 | 54 | 61 | A round trip, and a mask sum of the same size. One release in seven took 0.11 to 0.17 s. |
| Merge | | 65 | 89 | 0.17 s in the third of the rounds that refresh the curvature |
| Store and commit | 33, and 8 for each MB | 121 | 127 | A delta of 3.6 MB. After a refresh it had 5.2 MB, which is over the limit of a staged blob and costs a second round trip. |

**Method.** Fourteen banks with the large network forced, on the emulated links of `benchmarks.cluster.round_time --reference-network`, have sums, views and deltas
of the main job's size, and gave nearly the same times on four cores. Merges were timed alone, by replaying 25 recorded sums; a digest of all states and views showed that no change alters a bit.
The emulator accepts bytes at once and has no congestion window, so it shows neither the order of transfers nor the cost of a cold connection.

## Changes

| change | gain by itself |
| --- | --- |
| A delta has the step, and *recurrences* for the velocity, the point and the average. Row indices are gaps, and the whiteners take 16 bits. | 3.58 to 1.57 MB, and 5.17 to 2.78 MB after a refresh. The commit took 120 ms and takes 79, although the early views now share the link. |
| A follower sends its mask sum encrypted as soon as it has the seal. The release is the key. | 43.8 to 41.2 ms on emulated links. On the reference network the transfer cost about 15 ms. |
| A request to a holder that the leader no longer needs may end by itself, and mask sums have their own connections. | Cancelling closed a connection in every round, and the slow releases were two round trips longer, as a handshake is. That cause is inferred. |
| `eigh` and `inv` run on up to four threads, and their results are cached for whole vectors, not for each factor. | Merge of a refresh: 117 to 88 ms. Other merges: 36 to 33 ms. |
| A holder decodes a seal once, and the leader removes its own masks before the follower's key arrives. | Release: 41.2 to 38.9 ms |

On the reference network, from the seal to the commit, in ms. One run each, on different machines:

| medians | seal | release | merge | commit | mean of the whole | CPU time that the hypervisor took from the leader and the followers |
| --- | --- | --- | --- | --- | --- | --- |
| 915eace, rounds 15 to 100 | 56 | 54 | 65 | 121 | 337 | 5%, 2%, 3% |
| These changes, rounds 15 to 100 | 54 | 39 | 60 | 80 | **253** | 1%, 32%, 5% |
| The same on other machines, rounds 61 to 100 | 85 | 55 | 92 | 126 | 399 | 13%, 41%, 34% |

From the last upload to the commit took 0.30 s at the median instead of 0.37. The goal of 0.2 s is missed. The slow releases are gone: their mean equals their median.

### Recurrences

| option | verdict |
| --- | --- |
| Followers repeat the merge | Its bits depend on the processor, and followers keep no state in memory. |
| Store each array's change in 8 or 16 bits | Not built. It changes results, so it needs a revision of the algorithm and a comparison of quality, and it could move a point across its bounds. |
| Send parts of the delta during the merge | Not built. The large arrays exist only for the last 13 ms of a merge. |
| **Derive three arrays from the step** | Chosen. Elementwise float32 sums and products are equal on every processor. |

The algorithm only proposes recurrences. The leader evaluates each, and stores the array whole unless all bits agree, as after a projection onto bounds. The audit takes them from the stored
header, so it recomputes an earlier release's round in that release's format.

My first version failed the audit of every stored run: msgspec gives a struct of 16 fields a longer prefix than one of 15, even if the new field is unset. A container's header is now encoded as a plain map.

### The encrypted mask sums

The rule that permits a release is unchanged, and runs as before. The holder answers with the key only if the permitted sums equal the encrypted ones, so the key of a seal that was
replaced never leaves. Each preparation has a new key. If the leader's ciphertext is that of another preparation, it asks for the sums themselves.

## What failed

- **Threads for short NumPy calls** are slower than none: decoding a sum's 15 parts took 8.2 ms instead of 2.7, and the checksums 3.9 instead of 0.8. Each call hands the GIL over twice.
  Whole pipelines for each matrix on threads took as long as LAPACK calls alone on them, with 20 ms more CPU time.
- **A blockwise inverse of the triangular factors** takes 5 ms instead of 25 without threads. Its zeros can have other signs, so the audit could not recompute earlier runs.
- **Sending a seal to the nearest follower first** (3a87892) saves 3 ms by count, but the majority then waits for one follower instead of the faster of two. Seals took 2 ms less in one run, and 30 ms
  more in the run with two slow followers. The stolen time may explain all of that, but the gain is within the noise, so I took it back.
- **Drawing the rotations' signs during the collection** gained nothing measurable.

## A killed leader

Six banks with the large network on the emulated links, where a round takes 0.55 s. The leader and its etcd member were killed in each of its seven phases, 16 times in all.
**The round took 1.7 to 3.4 s (median 2.1), and two missed the goal of 3 s.** A slower round adds its difference.

| step | seconds |
| --- | --- |
| The followers find the port closed | up to 0.15 |
| The claim, which waits for etcd's election | 0.8 to 1.15 in 12 trials; 1.5, 1.7, 1.7 and 2.6 in the others |
| Load the state and the ledger | 0.03 to 0.1 |
| Links, and a merge without prepared decompositions | 0.1 to 0.25 |

On the reference network, with 600 banks and a successor of whose CPU time the hypervisor took 41%, one kill gave a round of **3.8 s**: 0.5 s before the kill, 0.3 to notice it, 0.8 for the claim,
0.65 to load the state and the ledger, 0.65 to link and check all uploads again, 0.3 to pull the sums over new connections, and 0.6 from there to the commit.
Loading the state during the claim would save about 0.2 s. I did not build it: a run that is paused or has crashed a coordinator must not be loaded, and only a leader reads that.

The long claims look like repeated elections, each of which waits 0.5 to 1 s; I did not confirm that in etcd's log. Its API cannot start an election without a leader, and
[a shorter timeout stalled five replicas](round-tail.md#what-failed-and-what-stands-in-the-way). Different timeouts do not prevent a split vote, because a member ignores
candidates until its own timeout has passed. I changed nothing for this case.

## A round of 1,000 uploads

`benchmarks.load local` with a cohort of 1,000 and uploads of 200 kB, with all processes on four cores, so only CPU times mean anything. A sampling profile of the leader's event loop, in ms for each upload:

| signature and HPKE | verdict | hand-over to the worker | `Leader.advance` | reports and directives | the rest, mostly HTTP |
| --- | --- | --- | --- | --- | --- |
| 0.4 | 0.25 | 0.2 | 0.6 | 0.35 | 1.4 |

I extrapolated 1.7 s for a round from that, expecting reports to merge under load. That was wrong. With 1,000 real banks on the reference network, a round took 3.0 to 4.1 s, the leader's process used 0.93 cores,
and **the seal came 0.6 to 1.3 s after as many uploads as it names had arrived.** From there to the commit took 0.39 s. A worker needs 0.9 ms for an upload, so it is not the limit.

The leader opened one envelope in each iteration of its event loop. Each report, and after the cutoff each verdict, also ran `Leader.advance`, whose time grows with the cohort. From 250 banks on,
it now runs once in 20 µs for each bank of a collecting cohort, and an iteration hands eight envelopes to the worker. Both together, in one pair of local runs:

| | `Leader.advance`, ms an upload | the whole event loop | seconds until the seal, as above |
| --- | --- | --- | --- |
| Before | 0.44 | 3.04 | 0.42 to 0.81, median 0.6 |
| After | 0.20 | 2.56 | 0.15 to 0.51, median 0.3 |

The loop's times include 0.5 ms of the profiler. The change is not measured on separate machines. Signatures, HPKE and verdicts remain on the leader's one event loop, at 0.7 s for 1,000 uploads.

## What stands in the way

- **Three round trips in sequence** are 90 ms. [The release cannot overlap the seal's write](round-tail.md). A follower that pushed its key when its own etcd member shows the seal would not be sooner:
  that member learns of the commit 15 ms after the leader, as the request does.
- **An ordinary merge is flat:** 5 ms to decode, 10 for the algorithm, 8 for the view and 10 for the rest, in thousands of short calls on one core. A refresh adds 55 ms, which only
  [another rule for the curvature](round-tail.md#what-failed-and-what-stands-in-the-way) can move into the collection.
- **A commit still carries 2 MB,** and shares the leader's link with three copies of the view. Rounding the step and the direction to 16 bits would save 0.6 MB, or 5 ms by count.
  It changes results, and I did not compare their quality.
