# The edges of aggregation: slow links, slow machines and the largest sizes

The rule is that slowness costs time in proportion, and never all progress. This entry has the links and machines of aggregators and banks. [Slow servers](bugs/slow-taken-for-dead.md) has those between replicas.

## Options for rounds on full links

Three aggregators, each with 10 Mbit/s in both directions (`tbf` in network namespaces), 150 banks of `benchmarks.load` and a cohort of 30. One aggregator is killed after 90 of 150 s. One run each.

| | Rounds | Suspensions | Banks that moved (50 had to) | Uploads that were not merged |
| --- | --- | --- | --- | --- |
| 16a64fb | 42 | 2 | 223 | 33% |
| [Suspensions allow for load](bugs/loaded-aggregators-suspended.md) | 48 | 0 | 56 | 34% |
| And arriving uploads extend the wait to twice the quorum's time | 49 | 0 | 71 | 22% |
| Instead, at most 1.25 times the cohort is selected | 58 | 0 | 54 | 23% |

The last option merged 28 banks a round instead of 31, and could not make up for 30% dropout, so it was rejected. The longer wait cost the main job's virtual rounds up to 1.4%, so it applies only while many banks are still working.

In virtual time, with 200 banks and links of 40 Mbit/s, 1.93 payloads were computed for each merged one, and a round took 5.2 s. Letting an aggregator lag by the quorum's time gave 1.40 and 4.3 s.
