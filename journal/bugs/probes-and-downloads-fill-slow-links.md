# Probes and downloads took slow links from the commits

**Found by.** The developers, with links of 10 Mbit/s and round trips of 2 s between the replicas.

| Symptom | Cause | Fix |
| --- | --- | --- |
| At 10 Mbit/s the leader probed every 2 to 3 s, and a handover waited 1.8 s behind its own probes. | Polls that waited behind a round looked like a long round trip. Each probe began with a transfer of four times its size. | A round trip within the transfer time starts no probe. The large transfer is sent only if TCP's window can explain the time. A probe has the bytes that the leader's link carries in 0.25 s. |
| At 2 s the leadership moved, because a transfer took 0.35 s longer at the leader. That cost 20 s. | The thresholds and the cost of a handover were constants. | A transfer within one round trip is not slow, and a handover must save 8 round trips. |
| At 2 s all four followers claimed at once. | Each waited 0.4 s for the better-ranked one. | They wait two round trips. |
| A follower whose disk was too slow to keep up claimed first, and then handed over. | It staged no write, so it had no timing of its disk. | A replica that lags by over 8 rounds claims after the others. |
| While a replica caught up at 10 Mbit/s, rounds took up to 18 times as long, and the leader lost its majority. | 32 downloads left the other connections a 33rd of the link each. | `sync/transfer_window.py` allows 2 to 32, by the time that they take. |

**Cost.** None was measured. In virtual time, a leader with a tenth of its link's rate now costs 2.3 s instead of 3.8 s (means of 14 seeds).

**Tests.** `test_round_trip_behind_an_accepted_transfer_starts_no_probe`, `test_transfer_within_a_round_trip_neither_starts_a_probe_nor_moves_the_leadership`,
`test_probe_of_a_slow_link_sends_fewer_bytes`, `test_replica_that_lags_claims_last`,
`test_handover_over_long_links_must_save_several_round_trips` and `test_replica_downloads_many_blobs_at_once_only_if_the_link_has_room`.
