# One connection for a bank

## Problem

A bank polled, downloaded the view, asked to upload and uploaded: three round trips from the grant to the payload's arrival, of up
to 80 ms each. It was no candidate between two polls, and it did not notice a silent aggregator while it computed.

## Options

| option | verdict |
| --- | --- |
| Long polls with the view in the response, and `POST` for uploads | One round trip, but the next poll races with the commit, and heartbeats stop during the work. |
| A WebSocket for notices, and `POST` for uploads | A second TLS connection for each bank (0.3 MB at the aggregator), cold at each tenure's start. |
| One WebSocket for everything | Chosen. It breaks protocol version 1. |

Payloads up to 1 MB follow their offer at once. `Cancellation` keeps a late bank from spending its budget on a finished round.

## Persistent cohorts against prefetching

`benchmarks.cluster.round_time --reference-network --banks 30 --cohort-size 5 --model full --rounds 40` on three cores, the variants
alternately, three runs each. "No prefetch" disables that branch of `BankSession.advance`; the tenure is `TENURE_ROUND_COUNT`.

| tenure | prefetch | kB with an assignment, p50 | largest | prefetched kB for each | median round, s |
| --- | --- | --- | --- | --- | --- |
| 1 | no | 166-171 | 219 | 0 | 0.46, 0.49, 0.59 |
| 5 | no | 128 | 229 | 0 | 0.52, 0.53, 0.61 |
| 1 | yes | 63-69 | 191 | 144-166 | 0.52, 0.54, 0.56 |
| 5 | yes | 63-69 | 147 | 115-132 | 0.48, 0.51, 0.57 |

Only prefetching keeps the critical path under 200 kB; a tenure alone does not, since a fifth of each cohort is new. The times differ
by less than the noise, because these views are small. With 600 banks of real size a whole view was 1.5 MB, and took 0.15 to 0.6 s
(p10 to p90) to arrive. There prefetching hides it, and tenures divide the number of such transfers by five. Both stay.

## On 66 machines

600 banks, the reference network, one run each. At first an assignment reached its bank 137 ms after the commit, and an upload waited
up to 94 ms (p90) to be decoded. Each of the two leaves used 0.33 s of processor time a round, and the root none. Five changes,
together with others to the leader, gave 83 ms, and a receipt at most 34 ms (p90) later than the bank's round trip.

| change | by itself |
| --- | --- |
| Banks use inner aggregators too | A third fewer banks at each leaf. Not timed alone. |
| Small payloads are decoded in the event loop | 20 local banks, two runs: 7.0 and 9.8 ms of processor time an upload became 6.5 and 7.6, and the p99 latency 13 and 18 ms became 6. |
| Prefetches wait up to 0.1 s for the assignments | Not timed alone. They were 20 MB a round. |
| An assignment stands for the outcome | One write less for each bank and round. |
| Any frame stands for a heartbeat | Heartbeats were 6% of a leaf's profile. |

In the second run, the most that came with an assignment after round 3 was 185 kB. The 0.95 MB final model, sent to 32 banks at a
time, was usable at 99% of the banks 3.0 s after the last commit and at all after 4.9 s, with no failed request.

## Slow start after idle

Not measured: this kernel cannot delay packets, and its default, BBR, does not restart after idle. With CUBIC, Linux halves the window
for each idle retransmission timeout, 280 ms on an 80 ms link. A selected bank gets a frame at least every 0.4 s, so I expect at most
one halving between two views, and its prefetches open the window before its first round.
