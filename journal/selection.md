# Which banks to select, how many, and when

## One selector

8a9433c ranked the waiting banks by their latest grant. Banks that were granted together stayed together, so 600 banks formed 20 cohorts. And it
granted as soon as one aggregator had reported a quorum of candidates: with 40 banks and a cohort of 30, that aggregator's banks took part in 100 of 100 rounds and
the others in 50. The simulator behind the quality figures had its own rule.

| Option | Verdict |
| --- | --- |
| A uniform draw in each round | Fair only on average, and nobody knows who is next |
| Shuffle, then cut into cohorts that stay five rounds | The whole cohort downloads a view at once, every fifth round |
| A queue ordered by pass and a random key, with staggered tenures | Chosen. Counts differ by at most two tenures, and the queue's front can prefetch |

A bank now stays a candidate while it works, so the order of reports no longer matters. The same 40 banks take part in 70 to 80 rounds each.

The two rules below that saved bytes are deleted: the wait for connecting banks, and the budget's limit on selecting more. Bytes below the budget
no longer count as time. Selecting more banks under dropout stays.

## The rules of 8a9433c

Both rules depend on what sets a run's hours: wall time, or the busiest bank's bytes. The leader can tell, by comparing the ledger's usage with that of a bank that has sent at the
budget's rate since the run began. All runs are `benchmarks.cluster.hours` with 600 processes on 32 vCPUs and the real window.

### Banks that are still connecting

The simulator made the small model useful with one upload of each bank, 0.017 hours, but the cluster needed two or more. Banks take 5 s to connect and a small round takes 0.2 s, so the first
rounds ran out of new banks and selected early ones again. Those stayed ahead for the rest of the run.

| Option | Why not |
| --- | --- |
| Wait for all banks before round 1 | One absent bank needs a timeout, and at real size the last bank indexes for 60 s of a 94 s run |
| Wait whenever banks are arriving | The same, if they arrive steadily |
| Rank by bytes instead of by the latest grant | It evens out later, after the useful round, and selects a returning bank in every round |

The leader now waits only while new banks arrive, and only if a selected bank's bytes already stand for more time than has passed. That wait cannot add to the hours at that moment. My first version
also waited a second when all banks had connected, which an existing scenario test caught; the policy now has the number of banks.

| Typical seed 0, alternating runs | Before | After |
| --- | --- | --- |
| Small model, hours to useful | 0.029, 0.042, 0.048 | 0.016, 0.016, 0.016 |
| Its busiest bank's kB in round 40 | 29, 38, 43 | 21, 21, 21 |
| Its seconds to round 20 | 10.3, 10.0, 9.2 | 13.3, 12.8, 10.9 |
| Full model, seconds to round 20 | 22.3, 17.7, 16.2 | 19.0, 16.3, 16.6 |

It was not run at real size. There, one upload stands for 4 s and round 1 is committed after 15 s, so it should not act.

### Banks that drop out

I had reported that dropout costs the full model 0.9 to 1.1 times the hours. That was one seed; three gave 1.2, 1.9 and 0.6, and up to 3.5% of the quality. The event log showed that
a round merged about 22 of 30 banks, and that 4 rounds in 30 missed the quorum of 18 and idled for a second before the top-up.

The leader now divides the cohort size by a moving average of the share that delivers. It cannot tell a dropout from a straggler, and more banks reach the quorum sooner, which cuts off more
stragglers, so the factor is limited to 5/3. Commit `b63e774` always applies it.

| Seeds 0, 1, 2 with 30% dropout | 30 selected | Always more (`b63e774`) | More if the budget has room (`0d4fa49`) | No churn, two sets of runs |
| --- | --- | --- | --- | --- |
| Full model: rounds to 90% of the gap | 36, 76, 32 | 30, 56, 26 | 30, 68, 26 | 30, 54, 26; 30, 50, 24 |
| AP x 1,000 in round 100 | 229, 139, 254 | 230, 142, 257 | 230, 141, 255 | 233, 144, 257; 233, 142, 259 |
| Round at p99, s | 1.9, 1.9, 2.5 | 1.2, 1.2, 1.3 | 1.5, 1.4, 1.5 | 1.2, 1.1, 1.2; 1.5, 1.7, 1.4 |
| Seconds to useful | 33, 45, 24 | 35, 32, 40 | 37, 51, 23 | 28, 24, 40; 28, 32, 27 |
| Busiest bank's kB in round 100 | 233, 233, 271 | 351, 346, 384 | 346, 347, 385 | 196 |
| Small model in the simulator: hours to useful | 0.044, 0.044, 0.016 | 0.043, 0.056, 0.070 | As with 30 | 0.017, 0.030, 0.016 |
| The same in the economical setup | 0.015, 0.038, 0.017 | 0.025, 0.038, 0.024 | As with 30 | 0.013, 0.026, 0.015 |

Where bytes bind, selecting more is harmful: a pass has fewer server steps. So the leader does it only while the busiest bank is under 60% of the budget's rate. "As with 30" follows
from that rule and is not a separate run.

Where wall time binds, it gains rounds, quality at a given round, and the slowest rounds. **It gained no measurable time to a useful model.** The additional banks share the same cores here, and the bar
rises with the bytes. With a machine for each bank I expect the gain in rounds to show as time; that is not measured. These are the reported seeds, and the 60% rule was added after seeing them.

### An absent region

With the region killed in round 1, round 2 came 4 to 9 s later than without churn. That was the harness: the leader waited until the last of those banks had been forked and killed. The fault now
has a delay, so nobody waits. Seconds to useful were 48, 38 and 61 before, and 43, 29 and 54 after.

### Review

An independent check found no broken promise, and two faults that are fixed. A cohort of 1,024 with dropout and a top-up could seal 2,744 contributions, more than a sum holds. The wait for new banks also
delayed top-ups, which aborted an attempt with a 3 s timeout.

## Cohorts of a large consortium

With 5,000 banks, a cohort of 60 merges 1,850 of them in 150 rounds. A shorter tenure would break the drift correction and the stopping rule, which compare a bank's consecutive rounds.
The default cohort is therefore a twentieth of over 1,200 banks. These are the banks merged after 100 and 150 rounds, by `CohortPlanner` alone with groups (one seed):

| banks | cohort | no dropout | 30% dropout |
| --- | --- | --- | --- |
| 5,000 | 60 | 1,248, 1,850 | 2,159, 3,233 |
| 5,000 | 250 | 5,000, 5,000 | 4,958, 5,000 |
| 10,000 | 500 | 10,000, 10,000 | 9,907, 9,996 |

A run of under 96 rounds still leaves banks out. The duration and the quality of rounds with these cohorts were not measured here.
