# Busy aggregators were suspended one after the other

**Found by.** The developers, in [four concurrent runs of the main job](../where-the-time-goes.md#at-the-limits).

**Symptom.** Rounds took up to 10 s, 785 of 8,945 uploads came after their round's seal or commit, and one aggregator served 12 of 600 banks. The leader had suspended healthy aggregators five times in a minute,
and for 15 s one served all banks. One run on three equal links of 10 Mbit/s had two such suspensions in 150 s.

| Cause | Fix |
| --- | --- |
| A suspension needs three late rounds. Four runs supplied them within one delay of 3 s. | Only attempts that do not overlap in time count. |
| A round that was still open suspended the same aggregator again 0.7 s later, for 60 s instead of 15. The length also never fell again. | A suspension is not extended. Ten minutes without one reset the length. |
| The comparison ignored that the others would get the load. | An aggregator is late only if another would be faster with its part of that load. |
| If half of an aggregator's banks missed a round, it counted as infinitely late. Banks stay for five rounds, so a few distant ones sufficed. | That needs three quarters. Otherwise the round's time counts. |
| All 186 banks of the first one moved to the next nearest, which then had twice the load of the third. | Among the later choices, distances within about 30 ms count as equal. |
| An aggregator whose directives queued for 0.6 s behind its banks' bytes was left out, and its banks were replaced by others that needed views. | It may lag by the time that rounds take to their quorum. |
| With uploads of 6.9 MB at 10 Mbit/s, that lag got it suspended just as they arrived, and its banks uploaded again. | The time that its open grants need at that rate does not count. |
| On a full link, uploads arrive at its rate. The cutoff came after 1.5 times the time of the quorum, at 90% of a cohort, so each round selected more banks, up to the limit of 5/3. | With spare banks and many stragglers, arriving uploads extend the wait to twice that time. |
| A missing batch was pulled after at most 2 s, however far its aggregator was. | It is awaited for two round trips. |

**Not a bug.** The median round of 2.8 s: one run takes 60% of the banks' cores. Nor the busiest bank's 37% of its budget: it had made 29 uploads where the median was 15, because turns come five at a time.
The late uploads are what the suspensions and the growing cohorts added to that.

**Results and what failed.** See [the edges](../edges-of-aggregation.md).

**Cost.** An aggregator that is less than about twice as late as two others keeps its banks. Half of a lost aggregator's banks may use one that is 30 ms further away.

**Tests.** `tests/protocol/test_congestion.py`.
