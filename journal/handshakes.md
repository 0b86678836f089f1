# Thousands of banks that connect at once

## Problem

A listener took one connection from the kernel's queue in each iteration of the event loop, oldest first, and gave it its TLS state at once. With 3,300
banks at one aggregator, rounds stopped for 12 to 18 s, a server's new connection waited behind all banks, and each connection took 0.35 MB.

## Method

`python -m benchmarks.handshakes` has real certificates and servers, and two real banks that commit rounds. The other banks only join. All processes
shared **three cores** of a machine whose load was between 55 and 230, so the times are several times those of dedicated servers, and they scatter. That
machine's OpenSSL configuration prefers P-384, the costliest common key exchange. The product leaves that choice to the host.

## Each change by itself

`--banks 3300 --aggregators 1` at 79f719b, with one change undone at a time. The variants ran alternately, twice. The status request uses a new connection.

| variant | all joined, s | longest commit gap, s | slowest status, s | longest stall, s | added MB |
| --- | --- | --- | --- | --- | --- |
| The earlier listener | 26, 22 | 11.6, 17.8 | 8.5, 14.1 | 6.4, 9.6 | 1,173, 1,171 |
| All changes | 41, 46 | 0.8, 1.2 | 0.6, 0.7 | 0.5, 0.5 | 306, 380 |
| Servers have no priority | 35, 45 | 1.1, 1.2 | 20 (timeout), 20 | 0.6, 0.6 | 306, 283 |
| Each connection keeps its read buffer | 51, 40 | 0.8, 0.9 | 0.7, 0.6 | 0.5, 0.6 | 1,097, 1,097 |
| **No wait for an idle event loop (chosen)** | 50, 36 | 1.0, 1.0 | 0.8, 0.9 | 0.5, 0.6 | 334, 335 |
| All changes, and no full garbage collection | 42, 34 | 0.9, 0.7 | 0.5, 0.5 | 0.2, 0.2 | 388, 366 |

- **The queue** ends the stalls. It paces the ClientHellos, where the earlier listener paced only the accepts, so that thousands of handshakes could fall into one iteration.
- **Joining takes up to twice as long.** Rounds now keep their share of the cores, and 1,400 to 2,600 banks reached their timeout of 20 s and tried again. I did not separate the two causes.
- **Priority** needs a mark before the handshake. Addresses do not identify servers behind NAT or on one machine, and a second port would change every
  deployment. An ALPN value is in the clear in the ClientHello. Anyone can send it, which gains only a position in the queue.
- **One read buffer** for all connections saves 0.24 MB each. It replaces a private attribute of asyncio, so a test pins it.
- **Waiting for an idle event loop** was my main idea, and gained nothing here. It could also hold a busy aggregator to 50 joins a second. It is removed, and is in
  79f719b. Rounds of two banks are light; with large cohorts it is untested.
- **Full collections** are half of the remaining stall. They stay, because closed connections leave cycles, and I have no safe time for them.

Taking the newest bank first, and skipping those that have left, was not measured by itself.

## Three aggregators

One run each, with the wait for an idle loop. The second phase kills the aggregator of one of the real banks.

| banks | joined, s | longest commit gap, s | after the kill: all moved, s | longest commit gap, s | MB a connection | longest stall, s |
| --- | --- | --- | --- | --- | --- | --- |
| 5,000 | 40 | 1.5 | 6 | 0.7 | 0.15 | 0.6 |
| 10,000, `--concurrency 300` | 72 | 1.6 | 25 | 1.4 | 0.08 | 1.2 |
| 10,000 at once | 4,124 after 120 | 3.8 | 59 | 2.3 | | 1.9 |

In the last run, three processes of banks shared the cores with the servers, and 34,000 attempts timed out. The run with bounded concurrency suggests that the banks'
processes were the limit. It does not prove that 10,000 separate banks would join without such a collapse.

The goals for 10,000 banks were 20 s to join, a pause of 2 s, 0.15 MB a connection and stalls of 50 ms. The bounded run meets the second and the third. The stalls miss theirs. The
aggregators used 88 CPU seconds for the joins, so by extrapolation a core each would take about 29 s.

## The collapse

`python -m benchmarks.load` hosts banks with the client's own router. With it, 400 banks on a saturated core took 14 s to join, and most handshakes were hedges: a bank that
has waited for a second also connects to the next aggregator, and after three seconds to the third. A storm thus makes itself up to three times as large.

| option | verdict |
| --- | --- |
| Longer or random hedge delays | Rejected. Every bank would then wait longer for a paused aggregator. |
| A TLS record that says "queued" | Not built. I know of none that a client must ignore before the ServerHello. |
| **A probe without a byte, which a server with a long queue answers with its seconds** | Chosen. A paused or idle server says nothing, so the bank hedges as before. It costs no budget. A bank behind a proxy cannot probe. |

## The cost of a connection

asyncio computes handshakes in the event loop, and its two memory BIOs keep the size of the largest transfer. `transport/tls_transport.py` replaces its server side.
The table is for an echo server with 2,000 WebSockets, of which 300 exchange 250 kB. All times are CPU time, with P-384 and a load of about 70 on 32 cores.
Each figure has three runs, alternately with 8324d74, and depends on one change.

| change | figure | before | after |
| --- | --- | --- | --- |
| Handshakes in threads | Event loop, ms a connection | 8.6, 8.3, 7.9 | 3.0, 3.0, 2.9 |
| | All threads, ms a connection | 8.6, 8.3, 7.9 | **10.3, 10.1, 9.9** |
| One record at a time through the BIOs | kB that a connection keeps after a transfer, beyond its 50 | 384, 375, 387 | 47, 47, 47 |
| Objects that survive a slow full collection are frozen | Longest collection, ms | 151, 143, 141 | 76, 80, 72 |
| At most 32 ready sockets in an iteration | Longest 20 ms of the loop while all 2,000 close, ms | 407, 390, 382 | 41, 44, 40 |

My first bound on the ready sockets sampled them in Python, and so read all of them in each iteration. With 10,000 banks on separate machines, that was about a third of an aggregator's event loop.
The kernel now applies the bound. The table has the first version.

Threads cost a fifth more CPU time, so they gain nothing on saturated cores: `benchmarks.handshakes` took 19 and 22 s for 1,000 banks before, and 20 and 20 s after, and 18 against 27 s for 1,500.
A frozen object that dies in a cycle stays until the heap has grown by about 300 MB. The collection that finds it scans everything, and stalls the loop as before.
Full collections have since been made more frequent, to shorten each. The key exchange is still the host's choice.

## 10,000 banks on separate machines

One run of `benchmarks.load` with the changes above, on the reference network, with 120 processes of banks on 60 machines. A leaf was killed after 45 s. **It collapsed.**

| | goal | measured |
| --- | --- | --- |
| Joined | All in 20 s | Half of those that joined after 23 s; 7,316 after 70 s |
| Longest gap between commits | 2 s | 42 s; one round committed |
| Longest stall | 50 ms | 0.7 s at an aggregator, and 1.4 s at the leader, which lost its epoch |
| MB for each joined bank | 0.15 | 0.24; the largest aggregator had 772 |
| Aggregator CPU for each joined bank | | 34 ms |

| what the logs show | cause | change |
| --- | --- | --- |
| The leader stalled at its first selection. | With 450 of 10,000 banks present, it needed 317 groups, and scanned all groups for each. | Availability is computed once, and groups are taken in batches. A reproduction now takes 43 ms; it took 650 under a profiler. |
| An aggregator completed about 100 handshakes a second, with two of its cores idle. | It began one in each iteration, and probes, heartbeats and the selector made iterations long. | Up to four in an iteration, and a deeper queue for the threads. Idle heartbeats are at most about 300 a second. |
| 19,000 attempts timed out after 20 s, so most banks had hedged. | Presumably probes, which wait in the same loop, were not answered within 0.5 s. | In a large consortium, a bank waits up to 5 s before it hedges, and 2.5 s for a probe. |
| Before the kill, 3,000 banks moved to another aggregator. | Presumably those that had hedged returned to their first choice after 4 s, and the newest connection goes first. | They wait up to 100 s. |
| Round 2 had almost no upload for 28 s. | Presumably its views, of which one chunk was sent in each iteration. The leader also handed over in that time. | Up to eight chunks in an iteration if many wait. |

Only the first change was measured. The others follow from the logs and a profile. Three cores cannot host the banks of such a storm:
their processes time out before the servers do.

With all changes, one more run on 66 machines had all 10,000 banks joined after 34 s (half after 27 s), for 17 ms and 0.19 MB each, with 4,744 failed attempts. Only three rounds followed round 0 in 65 s:
one took about 11 s, and commits paused for 21 s when a leaf was killed and 3,626 banks moved. The goals of 20 s, 2 s and stalls of 50 ms (0.47 s) are still missed.

## Why commits paused for 21 s

These are from the logs of that last run. Its cohort was 500, and a bank that joined it needed a view of 1.65 MB. Two aggregators with 1 Gbit/s thus need over 3 s for the views of a new cohort,
so the goal of 2 s can hold only with a smaller one.

| what the logs show | cause | change | gain by itself |
| --- | --- | --- | --- |
| A leaf was suspended for lag after 8 s of joining, and about 2,000 banks moved. Rounds got 382, 522 and 810 further grants; the first 0.7 s after the round began. | Presumably a busy aggregator lagged by 0.6 s, so its working banks did not count. | The allowed lag grows with the consortium above 2,000 banks, to 3 s at 10,000. | Not measured |
| After the last of those grants, downloads stayed at 45 MB/s. They had reached 300. | Each selected bank got 2.5 heartbeats a second, and was advanced 5 times a second and for each answered query. Timers go before all sockets. In a local profile, those two took 44% of the event loop. | Above 250 selected banks at an aggregator, both share a fixed rate. An answer advances only connections with an open query. | With 660 waiting banks each, an aggregator uses 0.083 cores instead of 0.133 (one run each). |
| Two aggregators used over three cores each while few uploads arrived. | After the product in an upload's check, the threads of BLAS spin. Local runs set `OPENBLAS_NUM_THREADS=1`, which hid it. | An aggregator limits BLAS to one thread. | 0.9 CPU ms for such a product instead of 91, with four threads and 50 ms between products. |

Three cores could not reproduce the pause: with 3,000 banks, their own processes were the limit. Throttling handshakes during rounds was not built, because waiting banks time out after 20 s.

**With these changes** ([figures](../docs/performance.md#thousands-of-banks)), no aggregator was suspended, and joining took 30 s. With a cohort of 60, commits went on while 3,439 banks moved in 12 s, at
intervals of up to 4.3 s instead of 1.8 s. With 500, the pause was 31 s, which is no better. The kill came in round 7 instead of round 3, so a new bank needed 4 MB instead of 1.65 MB.

| what the logs of that pause show | cause | change |
| --- | --- | --- |
| The round had 1,279 grants. | Replacements are selected at once, in whole groups, and each needs a whole view. | None |
| One leaf was busy throughout, and the root mostly idle. | Presumably the lost leaf's banks all preferred the same aggregator. | None |
| For 10 s it sent views at 38 MB/s, and accepted one upload. | Uploads over 400 kB counted as large transfers, and waited for every older view. | Taken back. With uploads of up to 2 MB first (`d103ddb9`), one run on other machines paused for 19 s after the kill, but also for 18 s before it, and committed 7 rounds instead of 9. |
| Links to the leader ended six times after 3 s without a byte, also before the kill. | Presumably views filled the aggregator's link. | None |

## No leader

A bank cannot tell an aggregator that is cut off from a deployment without a leader, so it connected to all of them.

| option | verdict |
| --- | --- |
| Idle banks wait longer before they try another | Rejected. A cut-off aggregator may hold the banks that a round needs. |
| The aggregator asks the coordinators | Rejected. Followers that answer do not show that no other aggregator reaches the leader. |
| It asks the other aggregators | Chosen. While all say that they have no leader, its joined banks are told that it serves. One that does not answer counts as having a leader, so with an aggregator down, banks behave as before. |
