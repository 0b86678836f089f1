# Banks paid for a second upload after the leader's quick restart

**Found by.** The protocol simulation.

**How it showed.** In 2 of 560 schedules in which only leaders fail (seeds 68 and 332 on 5b6fb13), banks uploaded twice
for one round. One copy was merged. It was not seen on real processes.

**Cause.** In seed 68 the leader lost power, and led again 1.6 s later. An aggregator still held its half-open link,
which takes 3 s to time out, while the new epoch waited only 2 s for its report.

**Fix.** A leader also waits for aggregators with grants until its own process is 4.5 s old. A longer wait after every
takeover would have slowed each failover in which an aggregator dies too. The cost is up to 2.5 s if a replica leads
right after its start and such an aggregator is down. Both seeds pass with this change alone.

**Test.** `test_restarted_leader_awaits_the_timeout_of_a_half_open_link` in `tests/protocol/test_lasting_faults.py`.
