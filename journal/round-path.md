# Three round trips for a round

## Problem

On the reference network a round of 8a9433c took 2.1 s across 13 sequential round trips ([round-roofline.md](round-roofline.md)). Six
belonged to the servers' protocol: a write for the grants, a pull of the view through two tiers, a report before the seal, and a pull of
the sums through two tiers. Every report also listed all idle banks, and the leader looked at its deadlines every 25 ms.

## What changed

| change | what it removes |
| --- | --- |
| The next cohort is selected during the merge, and its grants are in the commit's write. | One write to a majority. A grant is still durable before it is sent, and a bank gets it only with the committed state. |
| The directive with the record also carries the view's changes. | One round trip for each tier. |
| Each aggregator decides when it has waited long enough, and pushes its sum. | The report before the seal, and the pull. |
| Reports carry the changes of a versioned table of candidates. | Bytes and work for idle banks. Messages have the same size with 20 and with 1,000 banks. |
| The state machine returns its next deadline. | Up to 25 ms at each cutoff. |

I measured only the third by itself.

## Pushed or pulled sums, two tiers or three

The seal is still the leader's choice of disjoint sets. A pushed sum is a guess at that choice, and a wrong guess falls back to a pull, so
pushing adds no new way to merge something twice. An aggregator pushes once unless it gets more grants. Pushing after every upload would let
the leader read single uploads as differences.

Median round in seconds. The real processes ran alternately: 10 banks, `noop`, emulated links, 4 vCPUs
(`benchmarks.cluster.round_time --reference-network`). The simulation has 600 banks and a cohort of 60 (`benchmarks.round_simulation`,
the worst of three seeds).

| design | real processes | simulation, p50 / p99 |
| --- | --- | --- |
| Pulled through the root (8d89640) | 0.274, 0.238, 0.269 | 0.510 / 0.587 |
| Pulled from the leaves (80495f3) | 0.257, 0.253, 0.282 | 0.502 / 0.554 |
| Pushed by the leaves | 0.235, 0.210, 0.221 | 0.438 / 0.512 |

The third tier costs little here, because the root stands beside the leader. But it saves nothing for a sum of 0.3 MB, and it is one more
server whose slowness stalls every round. So small sums use two tiers. I did not build pushing through the root.

Dense sums keep the tree. Eight leaves with 21.6 MB each would need 1.4 s on the leader's link, against the 0.52 s measured for three
children a branch ([fan-in.md](fan-in.md)). The layout's bound on the sum decides, so both sides agree without a message.

## The decoder thread was slower than no thread

On 66 machines, an upload waited 28 ms at the median and 105 ms at the 90th percentile between its arrival and its acceptance. Adding one
takes 1.8 ms, in hundreds of NumPy calls over 27 segments. Beside a busy Python thread the same work took 14 ms, because each call gives up the
GIL and must win it back. Small payloads and the batch's encoding now run in the event loop. Large ones keep the thread: their calls are long.

One report for each upload was 15% of a leaf's CPU time. Only the report with the batch is on the critical path, so the others are now 20 ms apart.

## When to stop waiting

In that run the 54th of 63 uploads was accepted after 0.443 s and the 60th after 0.498 s. The release's rule waited a quarter of the quorum's
time for each next upload, however few were missing. Simulation, 150 rounds, one seed:

| rule | p50 | merged share of the grants | share of the 80 ms banks (0.3 is fair) | new banks a round |
| --- | --- | --- | --- | --- |
| Full grace | 0.459 | 0.98 | 0.289 | 12.7 |
| Grace in proportion to the stragglers, full from 40% | 0.439 | 0.95 | 0.273 | 14.3 |
| And awaiting a bank only after two misses | 0.431 | 0.94 | 0.264 | 14.5 |
| And no grace up to 11% | 0.422 | 0.90 | 0.233 | 16.0 |
| Or up to 18% | 0.422 | 0.88 | 0.223 | 16.8 |

Cutting more is paid for by the far banks, and by the megabytes that each new bank must download. I chose 6%, between the third row and the
fourth. My first version also awaited every bank for 1.2 times its previous duration. The maximum over 30 banks then set the time: 0.474 s.

If every bank is in every cohort, nothing makes up for a straggler. Twenty banks on 4 vCPUs merged about 18 with the shorter grace, so such a
consortium keeps the full one.
