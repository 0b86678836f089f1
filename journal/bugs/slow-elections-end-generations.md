# Slow Raft elections ended one generation after another

**Symptom.** On overloaded cores, the record check with five replicas twice made no progress for 120 s. Some replicas were always joining.

**Wrong guesses.**

| guess | test | result |
| --- | --- | --- |
| Too little processor time | Five replicas and 8 or 20 busy processes on one core, with 8 restarts of two to five | All served again within 33 s. |
| A new member replays every earlier change of the member list, and connects to each former member | 20 restarts in one generation | Its start grew from 0.21 to about 0.45 CPU seconds. That is no stall. |
| Two joining replicas disturb each other | The same runs | They do: Raft drops the second of two concurrent changes, and a member exits if the list changes while it starts. Each costs one attempt of about 2 s. |

**Reproduction.** `python -m benchmarks.independent_check --seed 32 --replicas 5`, with all its processes moved to one core after the first rounds. Its relay is one process, so every link
then had a delay of 0.3 to 2 s.

**Cause.** etcd's logs show a cycle.

1. Messages take about as long as the election timeout of 0.5 s, so the Raft leader steps down, and several elections in a row fail.
2. After 3 s without a Raft leader, a replica stops its member in order to join again. The others do so within a second, so the generation ends, although its election was under way.
3. The next generation needs four joins in a row, each with dozens of handshakes. That load causes step 1, often before the last join.

Five replicas have twice the joins of three and over three times the links. Three showed the same cycle with a starved relay.

**Fix.** `recovery/timeouts.py` adds the peers' slow answers (the second slowest of the last 30, up to 1.5 s) to the timeouts that replace a member or end a generation. A member that follows a
failed one gets the election and request timeouts that fit the answers at that failure. With fast answers nothing changes, so failover is as quick as before.

| 6.5 minutes on one core, one run each, at different points of the fault sequence | generations lost | commits |
| --- | --- | --- |
| Before | 8 | 9 |
| The longer wait for an election, and the longer timeouts after a failure | 1: the first, whose members had the short election timeout | 25 |

The two changes were not measured apart. In that run one member needed 29 s of its 30 s to start, so that timeout and the wait for a majority now grow too.

A longer election timeout from the first start was rejected: a member keeps it for life, and the first answers after a launch are always slow.

**What remains.** On that one core a join still takes 70 to 90 s, while the others commit. A member that was started after a failure under load keeps an election timeout of up to 2.25 s until it is replaced.

**Test.** `test_generation_outlasts_a_long_raft_election_only_if_answers_are_slow`.
