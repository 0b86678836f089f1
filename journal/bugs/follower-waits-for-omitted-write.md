# A distant follower fell behind in bursts

**Found by** the developers, when another change moved `test_follower_with_a_slow_disk_delays_no_round_and_has_no_backlog_afterwards` into such a burst.

**Symptom.** In the simulation, a healthy follower outside the fastest majority lagged by up to 10 commits for about a second, again and again.

**Cause.** The leader sends one write at a time, and omits those that a later one has replaced meanwhile. The follower waited for an omitted write's blobs until the transfer timeout. Meanwhile it did not answer the later write, so the leader omitted more.

**Fix.** A received write that waits for the mirror shows that no earlier one will arrive, so the follower fetches the blobs at once.

**Cost.** None.

**Test.** That test, unchanged.
