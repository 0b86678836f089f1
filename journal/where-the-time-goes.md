# Where the time of the main job goes

## The question for separate machines

One machine holds neither the 130 GB of tables nor 600 banks with their own cores and links, so it cannot say how long the main job takes, whether
its model is useful on whole tables, or whether banks, links or servers set the pace. The reference network answers that: 60 bank machines of
2 vCPUs and six servers of 4, which is the smallest cluster on which the job is defined.

## Method

`benchmarks.performance.main_job` prints all figures. Banks follow the run, so their time ends when an export is installed. Page caches, sample caches
and compiled kernels are cold. The data is `typical`, seed 0, on which a mean AP of 0.305 is useful. The virtual machines' cores reach 58 to 107 GFLOP/s
in float32 (median 94), and their traffic passes through tunnels that use those cores.

## Before the speed work: 8324d74

One run. **Version 1 reached 99% of the banks after 214 s, against a limit of 60 s, and was not useful (AP 0.298).** The trees' version followed at 325 s
with the same AP. The audit held. The hypervisor took 37% of the root aggregator's CPU time, which inflates delivery and upload for a third of the banks.

| Phase | Limit, s | Half of the machines, s | 90% | Last | Computing | Disk busy | Link used | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Processes started | 1.5 | 4.2 | 5.2 | 6.5 | 91%, of which over a third in the kernel | 8% | Under 1% | 6% | A machine at 0.85 of the median speed |
| First index | 4 | 12.6 | 16.2 | 19.7 | The same interval | | | | The same speed |
| Round 155 committed | 57 | 160 | 160 | 160 | 33% | 1% | 1% to 5% | 66%, waiting for the round | See the next table |
| Version 1 installed | 60 | 183 | 211 | 221 | 49%, with the tree rounds | 2% | 1% to 3% | 50% | More work: 11 banks at 0.9 of the median speed |
| Version 2 installed | | 311 | 325 | 335 | 92% after the last round | 1% | 1% to 2% | 6% | The same |

The shares are those of the bank machines. The servers' cores were 76% to 90% idle during the rounds, the root's excepted, and no server used over 12% of its link.

| Step of a training round | Limit, ms | p50 | p99 | Mean of each round's last bank |
| --- | --- | --- | --- | --- |
| Grant and view arrive | 115 | 96 | 279 | 139 |
| Computation | 27 | 192 | 513 | 335 |
| Upload | 50 | 37 | 191 | 74 |
| Last upload to seal | 25 | 104 | 328 | |
| Check the uploads, store the seal | 30 | 60 | 76 | |
| Release the masks | 30 | 53 | 90 | |
| Merge | 10 | 87 | 120 | |
| Store and commit | 62 | 67 | 89 | |
| Whole round | 349 | 910 | 1,266 | |

Half of a round's payloads had arrived after 0.35 s, 90% after 0.48 s and all after 0.55 s. The last one was last because of more work or background work
(45% of the rounds), more computations than cores on its machine (26%), its upload (14%), a slow machine (8%) or the delivery of its view (7%).

**How the limit is counted.** A round waits for its farthest bank, so the limits of the first three steps are those of a bank at 80 ms and 100 Mbit/s, and a
median bank can beat them. The latencies are those of [the round's roofline](round-roofline.md), plus two round trips between coordinators for the seal and the masks.
Twenty views of 250 kB share an aggregator's link (40 ms) and one crosses the bank's (20 ms); an upload has 128 kB, and a delta 2 MB for each follower.
The computation is 2.5 GFLOP at 94 GFLOP/s. That gives 53 s for 152 rounds. The start is one import, and an estimated 0.4 s of decoding for each of ten banks on two
cores. The end is 1.3 MB for each bank over three links (2 s), and a head fit of 0.1 s for each bank. The number of rounds is taken as given, although it is the algorithm's choice.

**Under more load.** With a cohort of 240, a round took 1.74 s (p99 3.0 s), and the banks' cores were still 49% idle. The last payload was last because four banks
shared two cores (44%), or because its view was late (42%). The leader then waited a further 0.31 s before it sealed. Sixty such rounds reached an AP of 0.290.

**What follows.**

- During the rounds, machines mostly wait. The wait after the last upload and the coordinators' exchanges come first, then the banks' arithmetic, which is 7 times its limit.
- After the rounds, machines are busy: an export costs a bank up to 9 core-seconds, where its head fit needs 0.1. That was our wrong guess; we had blamed the rounds alone.
- The tree rounds take 107 s, gain nothing on this data, and delay version 1.
- More banks in a round cost views and queueing. More work behind each upload is cheaper.

## The second question for separate machines

The shorter round has only virtual-time evidence, and the deeper network has not seen whole tables. How long is the job now, and is its model useful?
And do 10,000 banks join three aggregators in 20 s? Their load generator needs about 40 cores that the servers do not share.

## After each large change

One run each. The 120 evaluated banks' AP scatters by about 0.002 between equal runs, so the mean of all 600 is given too.

| Commit | Change | Round 3 committed, s | Rounds before version 1 | Round, p50, s | Export, s | Version 1 at 99%, s | AP | AP of all |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| 8324d74 | | 16.7 | 155 | 0.91 | 54 | 214 | 0.2977 | 0.2930 |
| 0c475d2 | Kernels, forked exports, an earlier close, a deeper network with twice the upload | 17.6 | 155 | 0.89 | 12 | 174 | 0.3036 | 0.2999 |
| e900910 | A second cycle of 500 rounds | The machines started up to 30 s apart | 153 | 0.99 | 10 | | 0.3037 | 0.2994 |
| f4ac9683, `max_rounds = 110` | Two members; masks in a worker process; servers started by their own commands | 15.0 | 113 | 1.21 | 16 | **170** | **0.3086** | 0.3014 |

- The deeper network spent what the shorter round had gained: the time from the last upload to the commit rose from 0.38 s to 0.45 s, because sums and deltas doubled.
- **The second cycle of one member hardly gained:** after 715 s and 23 MB from the busiest bank, version 2 had 0.3024, and 0.3016 at all banks.
- Until f4ac9683, the benchmark imported the whole package before it started a node, which took about 2 s that users do not pay.
- The audit held in all four runs.

## The third question for separate machines

What are the time and the quality of the default, in three runs? And do the fixes for [the collapse with 10,000 banks](handshakes.md) work?

## After the speed work: e79b20a5

Three runs with the defaults gave a useful version 1 after **157, 164 and 169 s, against an estimated limit of 63 s** ([all figures](../docs/performance.md#main-job)).
The tables are those of the first run, whose second version had an AP of 0.3141 after 442 s. At all banks, version 1 had 0.3048, 0.3052 and 0.3045, and version 2 0.3098.
The third run was stopped before a machine at 0.72 of the median speed had finished its exports. Old and new code ran on different sets of machines, not alternately.

| Phase | Limit, s | Half of the machines, s | 90% | Last | Computing | Disk busy | Link used | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Processes started | 1.5 | 2.9 | 3.8 | 4.5 | 89%, of which over a third in the kernel | 10% | Up to 1% | 7% | 11 banks at 0.9 of the median speed |
| First index | 4 | 8.8 | 11.0 | 14.0 | The same interval | | | | The same |
| Round 103 committed | 60 | 144 | 144 | 144 | 41% | 2% | 2% to 8% | 56%, waiting for the round | See the next table |
| Version 1 installed | 63 | 153 | 156 | 159 | Not separated from the next cycle | | | | More work: 11 banks |
| Version 2 installed | | 439 | 442 | 445 | 84% after the last round | 4% | 3% to 15% | 11% | 11 banks at 0.9 of the median speed |

| Step of a training round | Limit, ms | p50 | p99 | Mean of each round's last bank |
| --- | --- | --- | --- | --- |
| Grant and view arrive | 155 | 145 | 429 | 194 |
| Computation | 120 | 389 | 777 | 580 |
| Upload | 70 | 61 | 275 | 97 |
| Last upload to seal | 25 | 47 | 120 | |
| Check the uploads, store the seal | 30 | 52 | 70 | |
| Release the masks | 30 | 56 | 145 | |
| Merge | 10 | 65 | 205 | |
| Store and commit | 120 | 124 | 246 | |
| Whole round | 560 | 1,212 | 2,006 | |

The limit is counted as before, with uploads of 391 kB, an estimated 11 GFLOP for two members, views of about twice the size, and 12 MB that the leader sends in a round.
The machines' clocks differ by tens of milliseconds, which shifts time between the steps that cross machines.
Half of a round's payloads had arrived after 0.63 s, 90% after 0.79 s and all after 0.88 s. The last one was last because of more work or background work (57%),
the delivery of its view (16%), its upload (11%), a slow machine (9%) or more computations than cores (6%).

**What stands in the way of twice the limit.**

- The last bank computes for 0.58 s, 4.8 times the limit, which costs the job 46 s. [Two thirds of a bank's round are small calls](bank-round.md) outside the kernels, and it uses one core while 56% of the cores are idle.
- From the last upload to the commit takes 0.36 s against 0.22. Seal, release and commit are [three round trips in sequence](round-tail.md).
- The start and the exports take 29 s against 7, on saturated cores that ten banks share.
- Seventy rounds would end near 120 s, but [one tuning seed is not useful after 64](large-consortia.md).

## The fourth question for separate machines

The large network has seen whole tables on one data set, which was also measured during its development. Is its model useful on `typical` seeds 1 and 2, on `conflicting`
and `corrupted` data, and with a global head? Each data set has 130 GB, and extracts on one machine repeat rows in the second cycle. The references are means over three seeds, so
each regime needs three runs. Two copies of the reference network run side by side, which costs the same core-hours as one for twice as long.

The same machines then repeat the test with 10,000 banks, time a round with a cohort of 600, and time a retraining of 600 banks. All three need more cores for the banks than one machine has.

## With rows chosen between rounds: 31eff155

**Version 1 took 165, 166 and 152 s on `typical` seeds 0, 1 and 2, against an estimated limit of 63 s.** The tables are those of seed 2, the one run of the three during which no files were copied to the machines.

| Phase | Limit, s | Half of the machines, s | 90% | Last | Computing | Disk busy | Link used | Idle | Why the last were last |
| --- | --- | --- | --- | --- | --- | --- | --- | --- | --- |
| Processes started | 1.5 | 2.9 | 4.4 | 6.6 | 89%, of which a quarter in the kernel | 9% | Up to 2% | 7% | More work: 11 banks |
| First index | 4 | 8.0 | 10.2 | 17.2 | The same interval | | | | The same |
| Round 103 committed | 60 | 135 | 135 | 135 | 50% | 2% | 2% to 8% | 45%, waiting for the round | See below |
| Version 1 installed | 63 | 145 | 150 | 154 | Not separated from the next cycle | | | | A machine at 0.69 of the median speed |
| Version 2 installed | | 417 | 420 | 426 | 80% after the last round | 4% | 3% to 14% | 14% | 11 banks at 0.82 of the median speed |

| Step of a training round | Limit, ms | p50 | p99 |
| --- | --- | --- | --- |
| From the grants to the seal | 370 | 774 | 1,646 |
| Of that, a bank's computation | 120 | 275 | 650 |
| Check the uploads, store the seal | 30 | 58 | 74 |
| Release the masks | 30 | 59 | 151 |
| Merge | 10 | 76 | 281 |
| Store and commit | 120 | 128 | 209 |
| Whole round | 560 | 1,118 | 1,974 |

After two hours the machines' clocks differed by over 0.1 s, so the steps that cross machines are not separated, and the reason why the last payload was last is unreliable.
In an earlier run of the same arithmetic it was more work or background work (39%), the view (19%), the upload (16%), a slow machine (15%) or shared cores (9%).

### All runs

Sets A and B are the two copies of the network. *Stolen* is the largest share of a server's CPU time that the hypervisor took before version 1. One run each.

| Code | Data | Set | Stolen | Round, p50, s | Version 1, s | AP of all banks |
| --- | --- | --- | --- | --- | --- | --- |
| f6df7e14 | `typical` 1 | A | 24% | 1.24 | 164 | 0.2043 |
| f6df7e14 | `typical` 2 | B | | | Not within 190 | |
| Rows chosen between rounds | `typical` 1 | A | 18% | 1.11 | 150 | 0.2051 |
| The same | `typical` 2 | B | 15% | 1.06 | 164 | 0.3309 |
| And 4 local steps, the curvature in every eighth round, fewer upcoming groups, huge pages (7722c5eb) | `typical` 1 | A | 15% | 0.98 | 137 | 0.2032 |
| The same | `typical` 2 | B | 39% | 1.04 | 146 | 0.3294 |
| Shortly before a8480b03 | `conflicting` 0, 1, 2 | A | 15%, 16%, 30% | 1.13, 1.10, 1.13 | 144, 148, 151 | 0.2371, 0.1827, 0.2534 |
| The same | `corrupted` 0, 1, 2 | B | 36%, 49%, 51% | 1.20, 1.33, 1.85 | 161, 174, 225 | 0.3061, 0.2066, 0.3336 |
| The same, global head | `typical` 0 | B | 48% | 1.24 | 158 | 0.2408 |
| 31eff155 | `typical` 0, 1, 2 | A | 17%, 44%, 43% | 1.24, 1.26, 1.12 | 165, 166, 152 | 0.3057, 0.2046, 0.3309 |
| c3252304, twice | `typical` 0 | B | 37%, 37% | 1.35, 1.27 | 169, 165 | 0.3041, 0.3053 |

- **Choosing rows between rounds** cut a bank's median computation from 0.42 to 0.27 s on the same machines and data. That gain is clear; the job's 14 s come from one pair of runs.
- **Fewer local steps and refreshes** saved 13 and 18 s, but cost 0.0019 and 0.0015 of AP, which is 4% of the gap. The two were not separated, and neither is in the default.
- **Fewer upcoming groups, and two slow banks for each host,** were not measured by themselves. Six groups had received views in each round, of which 1.2 joined. Every eighth round had
  taken 0.5 s more, because up to five slow banks computed on one machine. The price is fewer turns for the banks of a host that stays slow.
- **The machines vary more than these changes gain.** Equal code took 144 to 225 s, and the slowest runs had the most stolen time. So the final times are no evidence of a gain over e79b20a5's 157 to 169 s.
- **A retraining** after seed 0 took 74 s until its version, and 85 s until 99% of the banks had it, with an AP of 0.3089 against 0.3090. That is 52% of the time to a cold start's first version, and 18% of its whole run.
  The central coordinator's disk, which also held copies of earlier runs, was full at the end; the audit held. `main_job` mixes the rounds of two runs in its tables of steps, so those of that run were not used.
- About one round in 150 was skipped because a masked sum overflowed.
- **Two errors in my scripts** cost 13 minutes of both sets, and a full disk one attempt at the cohort of 600. The cluster used about 530 core-hours.

**What stands in the way of twice the limit.** A hundred rounds of 1.1 s need 0.35 s each after the last upload, of which three sequential round trips and a delta of 3.7 MB to two followers are most.
The launch and the exports take 30 s on saturated cores, with [flat profiles](bank-critical-path.md). The remaining cheaper rounds that were tried also lowered the quality.

## The fifth question for separate machines

The fixes since 31eff155 widened the masked words and changed the model's counts. Where does the time of 915eace go, and is its model still useful? One run on the reference network
answers that. A second cluster then times the speed work against 915eace alternately, on three seeds and under more load. One machine holds neither the tables nor the links.

## Before and after the second speed work: 915eace and 6752bcf

**Version 1 took 98.5, 101.8 and 99.2 s on seeds 0 to 2, against 148.5, 155.1 and 146.7 s.** Each seed ran with the old code and then with the new one, on one set of machines; the new run of seed 0 came last.
The banks' machines have only the product's dependencies. The limit counts 0.26 s and the median bank's computation for each round, 8 s for the start and 16 s for the exports.

| | 915eace | 6752bcf |
| --- | --- | --- |
| Version 1 on seed 0, and its limit, s | 148.5; 76 | 98.5; 63 |
| Version 2 on seed 0, and its limit, s | 404, on other machines; 192 | 260; 145 |
| The whole job over its limit | 2.1 | 1.8 |
| AP of version 1 at every fifth bank, seeds 0 to 2 | 0.3092, 0.2148, 0.3289 | 0.3106, 0.2105, 0.3318 |
| The same at all banks | 0.3054, 0.2056, 0.3303 | 0.3049, 0.2044, 0.3312 |
| AP of version 2 on seed 0: every fifth bank; all | 0.3122; 0.3087 | 0.3141; 0.3093 |
| p99 over p50 of a round: first cycle; later rounds | 1.9; 2.2 | 1.3; 2.1 |
| The longest round of boosting over the median | 10 | 1.2 |

Seed 1 is lower by 0.004 at every fifth bank and by 0.001 at all. It has no references of its own, so whether its version 1 is useful is not known, before or after.

| Phase on seed 0: half of the machines, 90%, last, s | 915eace | 6752bcf | Why the last were last |
| --- | --- | --- | --- |
| Processes started | 2.5, 3.2, 4.9 | 2.7, 3.5, 6.7 | More work: 11 banks |
| First index | 8.1, 11.8, 14.7 | 7.7, 10.1, 15.5 | The same |
| Complete index | 30.9, 49.3, 69.4 | 35.2, 48.4, 66.4 | The same |
| Version 1 committed | 132.8 | 87.4 | Waiting for each round's last bank |
| Version 1 installed | 142.4, 146.7, 154.0 | 95.4, 98.0, 100.6 | More work: 11 banks |
| Version 2 installed | 401.7, 403.7, 405.8 | 257.7, 259.3, 262.9 | The same |

| New code, up to the 90% | Computing | Taken by the host | Disk busy | Sending, Mbit/s | Waiting |
| --- | --- | --- | --- | --- | --- |
| Banks' machines, until round 3 | 87% | 4% | 9% | 1 | 9% |
| Banks' machines, first cycle | 60%; before 47% | 3% | 3% | 5 | 38%, for their turn and the commit |
| Banks' machines, last exports | 82% | 3% | 3% | 0 | 15% |
| Leader, first cycle | 31% | 1% | 2% | 77 | 68%, for uploads |
| Aggregators, first cycle | 16% to 20% | 0%, 6% and 46% | 0% | 150 to 279 | 38% to 81% |

| Step of a round of the first cycle, p50 and p99, ms | 915eace | 6752bcf | Entry |
| --- | --- | --- | --- |
| Grant and view arrive | 130, 398 | 88, 296 | [Delivery](round-delivery.md) |
| Computation | 245, 572 | 221, 433 | [Computation](bank-computation.md) |
| From the grants to the seal | 774, 1,777 | 677, 860 | Both |
| Check the uploads, store the seal | 54, 76 | 56, 86 | |
| Release the masks | 53, 147 | 40, 48 | [The servers' sequence](commit-sequence.md) |
| Merge | 70, 230 | 72, 192 | The same |
| Store and commit | 125, 171 | 87, 124 | The same |
| Whole round | 1,108, 2,071 | 936, 1,238 | |

Of the 50 s, [21 fewer rounds](fewer-rounds.md) gave about 24, shorter rounds 18, [the start 3 and the exports 5](start-and-export.md). That split is a count from these two runs. The entries have each change's gain by itself,
mostly from one machine or virtual time. [The later stages](stage-tails.md) only shorten version 2. A round's last payload was last because of its upload (37%), background work (25%), its view (18%), a slow machine (10%) or shared cores (9%).
The aggregator that lost 46% of its CPU time and the clocks' drift inflate the uploads' share.

### At the limits

| Run | Result | What stands in the way |
| --- | --- | --- |
| 1,000 banks, 20 local steps, 30% killed in each round | Version 1 committed after 127 s, or 1.45 times the main job. Rounds take 1.34 s. The run was stopped 13 s later, before all exports. | The banks' machines computed for 89% of the time. A further local step costs 12 ms, and a restarted bank prepares its rows again. |
| 1,000 uploads in each round | 3.0 to 3.8 s in rounds 4 to 9, median 3.3. The leader's part after the seal is 0.4 s. | Seventeen banks share two vCPUs. The median computation takes 0.8 s, and the last one 1.4 to 2.4 s. |
| The leader is killed in the further cycle | 2.6 and 2.4 s; 3.8 s in an earlier run with an overloaded successor | etcd's election |
| Four runs at once, for 105 s | Rounds of 2.8 to 3.0 s each, and up to 10 s. After 82 s the busiest bank had used 37% of its budget, and 176 uploads had been refused for another base state. One aggregator served 12 of the 600 banks. | Not examined. The runs did not reach the end of the budget. |
| 600 banks on one machine | 257 to 295 s, against 191 to 221 s for bf1bf5d | 7,200 to 8,100 CPU seconds on 32 cores are 225 to 254 s. Smaller banks still need 100 steps. |
| The round after version 1 | 5.3 to 6.4 s, six times the median | It waits for the exports, [on purpose](start-and-export.md). |

The audit held in the three main runs and in the three under more load. Five replicas, 1,000 columns and slow links were not run.

**What stands in the way of 90 s.** Eighty steps take 76 s, and [70 lost quality](fewer-rounds.md). A round's last bank computes for 0.31 s in [29,000 small calls](bank-computation.md), and three round trips and a merge follow.
The start and the exports take 22 s on saturated cores.

**What went wrong.** Three errors in my scripts wasted about 35 of the 192 core-hours: two ended the servers at once, and one packed the old code. A first run of the new code was spoiled by uneven launches and an early kill of the leader.
I had planned on rounds of 0.75 s. The kernels' gain was a sixth, not the half that I had hoped for.

## The sixth question for separate machines

The fixes since 16a64fb changed the server's step, the private heads, the elections and the durable writes of a round. Is the main job still useful within 120 s? Does a real power loss of all servers at peak lose a round?
Do four runs at once still waste uploads, and how long does a lost aggregator stop 5,000 banks? One machine holds neither the tables nor the links, and cannot drop unsynced writes of separate disks. The reference network answers all four.

**The answers,** one run each, for 86 core-hours.

| Run | Commit | Version 1, s | AP | Median round, s |
| --- | --- | --- | --- | --- |
| Seed 0, before | 16a64fb | 91.6 | 0.3079 | 0.81 |
| Seed 0 | f8c8016e | 96.7 | 0.3103 | 0.85 |
| Seed 1 | f8c8016e | 93.9 | 0.2133 | 0.84 |
| Seed 0, with a power loss of all servers in round 48 | 4e71f164 | 101.3 | 0.3070 | 0.83 |

The fixes cost 2% to 5% of a round, if the difference is more than noise; a release now waits for the mirrors. The power loss cost 7.1 s between two commits and no round. It removed the event logs of the
first 47 rounds, and the audit said what it could not check. [edges-of-aggregation.md](edges-of-aggregation.md#on-separate-machines) has the 5,000 banks and the four runs, whose first attempt showed a
[bug](bugs/overlapping-merges-lose-blas-limit.md) that a second attempt with the same code did not. The first power loss was wasted: it truncated a file of the benchmark's launcher, which then did not restart the servers.
