# A leader's own traffic made it look remote, and it handed over

**Found by.** Independent tester who reviewed the changes (a model).

**How it showed.** With 8 Mbit/s at every coordinator, the leader handed over to a "more central" replica, and no round ran for 13 s.

**Cause.** Centrality uses the shortest of 50 polls. All of them waited behind the leader's transfers.

**Fix.** If the commits or the probe show that the leader's link is slow, another replica must be closer by more than
the time in which a round reaches all followers. A smaller difference may be queueing.

**What failed first.** The first fix required both to be slow. On a loaded machine, the tester's script still saw one handover,
10 s after the links had slowed. The commits' timing had probably not followed yet; that run's logs were not kept.

**Test.** `test_round_trips_behind_the_leaders_own_transfers_are_no_reason_to_hand_over` in `tests/replication/test_election.py`.
