# Whether masking costs availability

Masking adds three steps that can fail: the check of each upload, the seal's write and the release. All use the replicas that a commit needs anyway.

## Dropout and the loss of a region

`fallowmere simulate` with 12 small banks, 20 rounds and three replicas; b0f817b (plain) and b82f1b0 (masked) alternated, with three seeds. The region is one coordinator, one leaf and
four banks, cut off for eight rounds from round 6, in the phases `collect`, `seal` and `store`. In its first trial it held the leader. A bank that drops out is killed halfway through its upload.
Three cores were shared with other work, so the times vary by more than the versions differ.

| fault | version | banks a round | round, p50, s | longest round, s |
| --- | --- | --- | --- | --- |
| 30% dropout | plain | 8.2, 8.5, 8.3 | 1.9, 1.8, 1.8 | 22.8, 25.4, 22.5 |
| | masked | 8.1, 8.4, 8.2 | 2.5, 1.1, 1.3 | 25.1, 20.5, 23.6 |
| Region | plain | 9.7, 10.4, 10.3 | 1.4, 0.7, 0.5 | 4.9, 1.7, 1.4 |
| | masked | 10.1, 10.3, 10.3 | 1.7, 1.0, 0.5 | 9.0, 2.2, 1.3 |

All twelve runs committed 20 rounds, with no abort and no skipped round, and passed the audit. The one loss of a leader took 9.0 s masked and 4.9 s plain; one pair cannot tell whether masking or the load caused that.

## Cut links

`python -m benchmarks.cut_links` runs masked rounds of 1 s in the simulation, under every set of up to three cut links that leaves the aggregators a replica with a majority. Each is observed for 30 s.

| replicas | sets | schedules | longest time without a merged round, s |
| --- | --- | --- | --- |
| 3 | 39 | 117 | 8.7 |
| 5 | 575 | 575 | 7.0 |

A link joins two replicas, or one replica and all aggregators, and is cut in both directions. On real processes, three sets of three cuts with three replicas and one with five paused the commits for 2.8, 2.8, 0.9 and 3.4 s.

## What it does cost

A round is skipped after a recovery that cannot be told from a restore, and if a replica fails while another has never announced its key ([protocol-simulation.md](protocol-simulation.md#several-runs-and-masks)).
