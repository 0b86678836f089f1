# One noisy probe ended a healthy leader's epoch

**Found by.** The project's CI.

**Symptom.** `test_wiped_replica_serves_only_once_it_has_every_retained_blob` lost its leader during 40 commits of a few
hundred bytes: "transfer takes 0.099 s here and 0.020 s there".

**Cause.** One probe decided, however small its difference. A round of that size measures scheduling, not bandwidth, and 80 ms
does not pay for a handover. The tests had met this [before](in-process-replicas-hand-over.md), and had equalized only the
processor's probe.

**Fix.** The leader repeats the probe until it has lost 0.3 s in all, about the cost of a handover, and at least twice. The
largest difference counts only as much as the second largest. One probe without a difference discards the evidence.

Seconds that a tenfold slowdown of the leader costs, and until its successor commits, on the simulated reference network
(seeds 0 to 2, virtual time, the worst of each):

| Rule | Processor | Disk | Link |
| --- | --- | --- | --- |
| One probe | 0.4, 1.6 | 1.4, 2.0 | 3.2, 3.4 |
| Probes that add up to 0.5 s | 0.4, 3.1 | 1.4, 6.0 | 6.8, 7.7 |
| 0.3 s, and one probe for a long transfer of a large round (chosen) | 0.7, 2.7 | 1.4, 4.5 | 3.2, 3.4 |

Repeated probes fill a slow link, which broke the limit of 4 s. So one probe still decides if a round has at least 128 kB
and takes 0.1 s longer to transfer.

No such rule makes a handover impossible under load. Replicas inside a test's process therefore report equal probes of every
kind, and have timeouts of 5 to 15 s (`tests/replication/conftest.py`).

**Tests.** `test_leader_stays_during_a_short_slowdown` in `tests/simulation/test_handover.py`, and two in
`tests/replication/test_election.py`.
