# How a bank chooses and leaves an aggregator

## Problem

With fixed timeouts of 10 s for a poll and 30 s for a transfer, a leaf that was paused while 20 banks computed cost 31 s. Short fixed
timeouts would make banks on slow links, or on an overloaded machine, reconnect for ever, and each handshake costs budget.

## Design

- **Hedge, then leave.** After about 1 s of silence a bank opens a second connection and keeps the first. It moves only if the other
  aggregator is healthy while the first still is not. When everything is slow, or there is no leader, it stays, at the price of one
  handshake with each aggregator.
- **Silence is counted in bytes at the socket,** not in messages: on a trickling link one TLS record can take seconds. The timeout
  grows with the lateness seen. `TCP_INFO` has a time of the last received data too, but a hook in the metered socket depends on no kernel.
- **Idle banks share 120 heartbeats a second,** with at least one every 4 s. With 1,000 idle banks at one aggregator, it used 10.5% of a
  core against 1.7% without, and 0.32 MB for each. All 1,000 connections together cost their process 8.7%.
- **Distance is the round trip of a bare TCP handshake,** which costs no budget. Racing real handshakes would cost each bank 2 kB for
  every aggregator, and under load it measures the scheduler. Behind a proxy there is no probe, and the order is by hash.
- **A slow bank trains on fewer rows,** to fit the time that its assignment names. On a slow machine, a share of 0.22 took a bank from
  1.1 s to 0.16 s. I did not measure the effect on quality.

## Measured

`benchmarks.cluster.failover --reference-network --banks 20` on three cores, which the banks' arithmetic saturates:

| fault | normal round, s | trials | worst cost, s |
| --- | --- | --- | --- |
| A leaf is paused | 0.56 / 1.55 | 3 / 10 | 2.1 / 2.2 |
| A leaf is cut off | 0.60 | 3 | 1.2 |
| A leaf's processor or link is ten times slower | 0.5 | 3 each | 0.6, 0.8 |
| A region is cut off | 0.46 / 1.21 | 3 / 10 | 4.4 / 5.3 |

The second figures are with a later algorithm that computes for longer. When all servers were killed and started again after 2 or 20 s,
the next commit came 2.8 to 3.8 s after their start (four trials), within 0.4 s of the aggregators finding a leader.

## What failed at 600 banks

A paused leaf cost 4.5 s there, although its banks moved in time. The other leaf served transfers oldest first, one chunk in each
iteration of its loop, so 50 kB uploads waited 1.7 s behind 1.5 MB views for replacement banks. The leader saw no progress and selected
still more. Meanwhile 100 idle banks a second arrived with their handshakes. Small transfers now go first, and idle banks spread their
failover over up to three heartbeat intervals. These two changes were not timed by themselves.
