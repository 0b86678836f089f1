# Slow servers were taken for dead ones

**Found by.** An independent tester (a model), from a review and from tests that failed on an overloaded machine. Those tests had got five times the timeouts instead of a fix.

**Reproduction.** Six copies of the test that kills one server, with default timeouts, on two cores; and three replicas behind a proxy that delays each handshake or each message.

| Symptom | Cause | Fix |
| --- | --- | --- |
| With handshakes of 2.2 s, no replica ever joined. | Each request to etcd had 2 s, and its timeout closed the connection. | The timeout doubles, and then follows the slowest recent answer. So do a replica's requests, and the wait for a majority. |
| One slow pull or lost connection suspended an aggregator, and its banks uploaded again. | The first failure suspended it. | The second in a round does. The timeout also allows for the round trip. |
| The leadership moved on one probe of the link. | A rule for large rounds. | Deleted. |
| It moved after probes that only measured a handshake. | The trial's timeout closed the connection, so each probe needed a new one. | A trial's clock starts with its body. |
| It moved to a replica that seemed more central for a moment. | One comparison of round trips. | The difference must last 9 s, and be a fifth of the current round trip. |
| A follower counted as unreachable just after an election. | A waiting request had taken the polls' connection, and the next poll needed a handshake. | Polls have their own session. |
| A busy thread pool counted as a slow processor. | The probe shared it with merges and name lookups. | It has its own threads. This has no test. |
| A write of 3 MB never committed on a slow link. | Each retry after 0.3 s queued another copy. | Its timeout follows its size. |
| A round trip that grew to 0.8 s ended the generation. | The Raft leadership was moved, which is an election that the members' timeout cannot fit. | It is not moved over such a link. |
| Each new connection waited for a slow name server. | No address outlived aiohttp's cache of 10 s. | `transport/resolver.py` uses the previous address meanwhile. |

`protocol/timeouts.py` has the rule that these timeouts share.

**Why the tests had slow handshakes.** The fault proxy found each connection's source in `/proc/net/tcp`, one at a time. With 6,000 sockets on the machine and a starved process, that took over 8 s. It now does so only if the schedule has a
link fault. The product's fixes were checked before that change.

**Results.** Real replicas and etcd behind a proxy, one run each, four to six clusters sharing one core. Seconds until four commits, and then from a leader's kill to the next commit:

| Link | Before | After |
| --- | --- | --- |
| Handshakes of 2.2 s | no commit in 200 | 41, 8 |
| Round trip of 2 s from the start | 92, 26 | 108, 11 |
| The round trip grows to 0.8 s | 94, 10 | 15, 41 |
| The round trip grows to 2 s | 96, 87 | 131, 13 |
| Five replicas, and it grows to 1.2 s | 97, 16 | 112, 7 |

**What failed.** With the longer timeouts, two replicas on a link of 4 s counted as a majority, and a restarted third could not join them: its requests had the timeout of its own, short link.
They now follow the serving replica's majority, and each method doubles its own timeout, because listing the members succeeded in between.

A follower with a tenfold slower disk also won an election in one schedule: its shorter write of the last two took 50 ms, against 14 ms and a required factor of 4. Any change of timing could
expose that. The order of claims now needs a factor of 2.

**Cost.** Such a pair is now kept, and the third joins it in about 38 virtual seconds; before, a new generation without the slow link took 13. An aggregator that reports but answers no pull is suspended after 6 s instead of 2. A leader on a slow link hands over one probe later. The timeouts for a dead or silent server are unchanged: from a leader's kill to the next commit took 0.84 and 0.87 s before, and 0.89 and 0.87 s after; from a pause, 1.46 and 1.58 s (medians of three).

**What remains.**

- An etcd member keeps its election timeout, which was [fixed later](fixed-election-timeout.md).
- etcd's own [name lookups](slow-lookups-keep-replicas-out.md) still keep a replica from joining.
- One sum that fails at a relay still takes it out of the tree for a while. No bank moves for that.
- A process that is silent for longer than its detector's timeout is still replaced, because that cannot be told from a failure.

**Tests.** `tests/replication/test_timeouts.py`, `tests/transport/test_resolver.py`, `test_one_probe_never_moves_the_leadership`, `test_one_lost_connection_suspends_no_aggregator`,
`test_aggregator_is_suspended_only_if_it_does_not_answer_a_second_sum_request`, `test_slow_handshakes_do_not_move_the_leadership`, `test_leader_stays_if_another_replica_is_more_central_only_for_a_moment` and
`test_replicas_start_and_commit_with_a_round_trip_beyond_the_first_timeouts`.
