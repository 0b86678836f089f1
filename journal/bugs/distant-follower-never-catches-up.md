# A distant follower never caught up while masked rounds committed

**Found by.** An independent tester (a model), on unreleased code.

**Symptom.** With four runs and a round trip of 150 ms, a restarted follower did not serve in 60 s. At 1.2 s, a running one stored 7 of 348 records.

**Cause.** etcd has only the digest of a secret or a seal. The follower fetched those values one after another, and the others kept a replaced value for 8 writes and a view for 8 rounds. One
miss discarded the attempt, and the next had new digests. So data lived for a number of commits, while fetching it took a number of round trips.

**Fix.** A replica keeps replaced values (up to 64 MB) and blobs for up to 60 s while a reachable peer's watermark is behind their replacement. The follower fetches all values at once, and 32 blobs.
It applies all revisions that its watch has delivered as one batch; otherwise it would fall behind by those 60 s.

**Result.** On real processes, one run each: the restarted follower served after 15 s. At 1.2 s it ended 6 rounds behind, and went at most 12 s without storing one.

**Cost.** While a replica lags, deleted envelopes stay in the others' memory for a minute. Other blobs are deleted about a second later than before.

**What remains.** When the near follower was then killed, commits stopped for 89 s (over 90 s in the last release). The Raft leader's election timeout fits its nearest majority, so it stepped
down, and the replicas [started a new generation](slow-taken-for-dead.md). A timeout for the farthest peer would slow every ordinary failover.

**Test.** `test_distant_follower_keeps_up_with_fast_masked_rounds`.
