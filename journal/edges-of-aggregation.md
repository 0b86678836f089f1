# The edges of aggregation: slow links, slow machines and the largest sizes

The rule is that slowness costs time in proportion, and never all progress. This entry has the links and machines of aggregators and banks. [Slow servers](bugs/slow-taken-for-dead.md) has those between replicas.

## Method

All runs have real processes: three replicas, three aggregators, four small banks and masked rounds, unless the row says otherwise. Round trips, CPU shares and the rates of four banks are the `slow` and `throttle` faults of `simulate`.
Its proxy does not delay the TCP handshake, and this kernel has no `netem`. Lookups and fsync were slowed by a `sitecustomize` module. Each figure is one run, and several runs shared five cores.
Their load differed, and the election changed between the two columns too, so **the times show no gain or loss of these fixes**; the events do.

## The edges

A typical round in seconds, and in parentheses the round in which the leader was killed. What the resource needs is an estimate from round trips and sizes.

| Edge | The resource needs | 16a64fb | After |
| --- | --- | --- | --- |
| None | | 0.5 (1.7) | 0.4 (0.9) |
| Round trip of 2 s between aggregators and coordinators | 2 | 2.7 (5.9) | 2.5 (4.8) |
| The same between banks and aggregators | 2 | 2.8 (4.8) | 2.4 (2.7) |
| Both | 4 | 4.7 (9.3) | 4.4 (7.1) |
| Either, beginning in round 5 | 2 | 2.7; nobody moved | 2.5; the same |
| 10 Mbit/s at each aggregator, `full` | About 1 | 1.3 (2.8) | 1.1 (1.7) |
| 10 Mbit/s at each coordinator; at each bank, `full` | Under 1 | 1.3 (1.9); not run | 1.0 (1.3); 1.2 (1.2) |
| 10 Mbit/s at each aggregator, and round 1 of 3,000 columns | About 22, and 10 to compute | 36. **A busy aggregator was suspended, and two banks uploaded 6.9 MB again.** | 48; no suspension or second upload |
| 10 Mbit/s at each aggregator, 150 banks | About 1.3 | 2.9. **Two suspensions.** | 2.2; [none](#options-for-rounds-on-full-links) |
| A quarter of a core for each aggregator | | 0.6 (2.2) | 0.4 (1.0) |
| The same, and round 1 of 3,000 columns | | 34 | 28 |
| An fsync of 2 s at the aggregators | 0 | 0.4. **[9 after a revocation](bugs/revocation-blocks-aggregators.md), and a new leader.** | 0.4, also then |
| Name lookups of 5 s at banks and aggregators | 5, once | 0.2 (1.2); round 1 took 8.6. [No distance is measured.](bugs/slow-lookups-hide-distance.md) | 0.6 (1.1); 8.6 |
| All connections of the aggregators silently drop their packets | | Not run | One round of 3.8 |
| 10,000 columns and a cohort of 1,024, default budget | | `provision` refuses. **[`run submit` accepts.](bugs/submitted-run-exceeds-budget.md)** | Both refuse |
| The same with 200 MB, three live banks | | Round 1 took 41 and 47. **[Two leaders were deposed](bugs/widest-round-blocks-servers.md) in the second run.** | 38, and then 2 to 3.5 (2.5) |
| 5,000 banks, a cohort of 250, 500 Mbit/s; an aggregator is killed | Five saturated cores | 7.1; 10.2 in the round of the kill | 6.5; 8.9 |
| 300 to 400 runs of two rounds, one replica | | **[The leader grows by 1 MB a run.](bugs/ended-runs-stay-in-memory.md)** | Level, as are the aggregator and the banks |

The second run of the widest round and the runs for memory had some of this entry's other fixes. With 5,000 banks, the loss cost 2 to 5 s more than the rounds around it in both versions, and 1,700 banks moved.
The banks' processes shared the servers' cores, so no link was full, and that run cannot show what [the limit on whole views](bugs/whole-views-fill-the-link.md) gains.

With a round trip of 2 s, round 1 took 7 to 21 s in both versions, because connections must be set up and their first timeouts expire.

**Not changed.** An aggregator asks a further source for a blob after 0.4 s, so on its own slow link it can download its first large one three times at once. Aggregators that are over 1 s apart cannot tell each other in time that there is no leader,
which costs each bank a handshake with each. Both are from reading.

**Not run.** A round of 1,024 live banks with 10,000 columns, which has 49 GB of uploads. By reading, its checks can outlast three timeouts, after which the banks upload again under doubled ones. Nor [packet loss at a long round trip](bugs/lost-packet-ends-distant-link.md).

## On separate machines

**5,000 banks** on the reference network, with the default cohort of 250, at f8c8016e. One run. All joined in 9.9 s, and a round took 2.4 s at the median. After a leaf was killed, **the longest time between commits was 3.6 s**, while 1,703 banks
moved in 12.5 s. No aggregator was suspended, and no link of the others ended. Of 12,330 uploads, 149 came after their round's seal or commit. The earlier code was run only with 10,000 banks, where it paused for 31 s, and this code was not.

**Four runs at once** at the same commit had no suspension, and no bank moved. But their rounds took 7 to 9 s, because [merges ran on all threads of BLAS](bugs/overlapping-merges-lose-blas-limit.md).
With that fixed too, one run each on different machines:

| Four runs for about 105 s | Before these fixes | After |
| --- | --- | --- |
| Rounds of all four | 110 | 147 |
| A round, median and longest, s | 2.9; 10 | 2.6; 4.1 |
| Suspensions; banks at the emptiest aggregator | 5; 12 | 0; 195 |
| Uploads after their round's seal; after its commit | 609; 176 | 245; 2 |
| The busiest bank's bytes, MB | 15.1 | 14.9 |

## Options for rounds on full links

Three aggregators, each with 10 Mbit/s in both directions (`tbf` in network namespaces), 150 banks of `benchmarks.load` and a cohort of 30. One aggregator is killed after 90 of 150 s. One run each.

| | Rounds | Suspensions | Banks that moved (50 had to) | Uploads that were not merged |
| --- | --- | --- | --- | --- |
| 16a64fb | 42 | 2 | 223 | 33% |
| [Suspensions allow for load](bugs/loaded-aggregators-suspended.md) | 48 | 0 | 56 | 34% |
| And arriving uploads extend the wait to twice the quorum's time | 49 | 0 | 71 | 22% |
| Instead, at most 1.25 times the cohort is selected | 58 | 0 | 54 | 23% |
| **The first two, and an aggregator may lag by the quorum's time** | 56 | 0 | 55 | 19% |

The limit of 1.25 merged 28 banks a round instead of 31, and could not make up for 30% dropout, so it was rejected. The longer wait cost the main job's virtual rounds up to 1.4%, so it applies only while many banks are still working.

In virtual time, with 200 banks and links of 40 Mbit/s, 1.93 payloads were computed for each merged one, and a round took 5.2 s. Letting an aggregator lag by the quorum's time gave 1.40 and 4.3 s.

## Distant and slow banks

Virtual time, 600 uneven banks in groups, 60 rounds, three seeds. The distant banks' round trip is 180 ms instead of 80, which gives about their measured share.

| A bank is awaited after | Their share of an equal one | Mean round, s |
| --- | --- | --- |
| Two missed rounds, or four if it was ever on time (kept) | 0.77, 0.65, 0.68 | 0.883 |
| One missed round | 0.84, 0.75, 0.71 | 0.899; the median rises by 4.7% |

An earlier series with two misses for every bank gained 0.03 for 2%. Neither comes near an equal share, which needs nearly every round to wait for its most distant bank. More turns for single banks would undo the groups
that [keep sums from separating them](masking.md). So this stays open. Banks that are ten times slower get 0.57 of an equal share in 100 rounds, because they lose their first turn and then fit only the extended rounds.

## Budgets without a reserve

Not fixed. A bank that has lost its meter cannot be told from a new one, so each first start must wait until its share of the reserve pays for a handshake. With 1 MB an hour and a fourteenth in reserve, that is at least 150 s,
and with 120 kB over 20 minutes. Those waits were judged worse than 2 kB for each loss of both copies of the meter.
