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

## No leader

A bank cannot tell an aggregator that is cut off from a deployment without a leader, so it connected to all of them.

| option | verdict |
| --- | --- |
| Idle banks wait longer before they try another | Rejected. A cut-off aggregator may hold the banks that a round needs. |
| The aggregator asks the coordinators | Rejected. Followers that answer do not show that no other aggregator reaches the leader. |
| It asks the other aggregators | Chosen. While all say that they have no leader, its joined banks are told that it serves. One that does not answer counts as having a leader, so with an aggregator down, banks behave as before. |
