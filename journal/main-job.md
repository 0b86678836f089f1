# The main job

The goal is a useful model from 600 banks in at most 2 hours, under the real 40 MB an hour, and 3x faster than the baseline
commit. Every part had been timed, but not the whole job. The first part of this entry has banks of 5,000 to 200,000
rows, and [the second](#banks-of-real-size) has the real 2M to 80M, where the result is very different.

The runs of the first part have the `full` model, typical data with seed 0, a cohort of 30, and 600 bank processes on one virtual
machine of 32 vCPUs that ran nothing else. Its host had other tenants.

## Method
`benchmarks.cluster.hours` ran on the baseline and on the candidate alternately, three times each, and scored every second round.
The baseline had fb13071 applied (baseline.md). Both used the candidate's benchmark code, criteria and data; the generator is the
same in both. The audit held in all 15 runs of the two comparisons.

## First measurement
50fcbcd. Criteria: alone 0.0896, pooled 0.229, and the best single-level baseline, 0.203, required at any number of bytes.

| version | useful in round | wall seconds | busiest bank's MB | hours |
| --- | --- | --- | --- | --- |
| `baseline` | 26, 26, 28 | 36, 30, 30 | 1.442 | 0.036 |
| 50fcbcd | 26, 26, 24 | 20, 21, 21 | 0.136 | 0.006 |

We had expected runs of many minutes, and feared that the baseline would need many more rounds. It needed the same number, and
lost on bytes: it uploads the embedding densely (sparse-uploads.md). With sparse uploads, the bytes stand for only 12 s of
the budget, so wall time binds, and 12 s was the most that faster rounds could reach. Of 21 s, 4.5 went into indexing and
provisioning, 2.3 into starting the processes and rounds 1 and 2, and the rest into rounds of 0.6 s.

## Where a round went
Mean milliseconds after the previous commit, for the median bank, in single runs of e4194b3:

| event | on disk | run directory in memory |
| --- | --- | --- |
| grants issued | 54 | 22 |
| view received | 139 | 88 |
| payload computed | 313 | 268 |
| upload started | 350 | 277 |
| upload accepted | 380 | 295 |
| sealed | 417 | 347 |
| summed, merged, stored, committed | 503, 580, 730, 746 | 429, 511, 663, 676 |

- We had suspected the banks' durable writes most. All disk writes together cost only 70 ms of the round.
- The update took 171 ms, against 43 ms when timed alone. With 600 banks, every update up to round 21 is its process's
  first. A profile of a forked process showed an import of `numpy.ma` at the first call of a kernel, and 7,000 page faults
  against 2,500 to 3,200 in later updates. No earlier benchmark had timed a first update.
- The grants took 32 ms longer on disk. At that moment the previous cohort learns its outcome, and each of the 30 banks
  rewrote 1.9 MB of private state on the disk that etcd uses.

## Changes
Each was applied alone to fb41ef7, and the variants ran in turn, three times. The host took 18 to 46 s of CPU time from
each half of the first two passes, and under 1 s in the third. A dash marks a variant that ran too few rounds.

| variant | index and provision, s | assignment received, ms | update, ms | sealed, ms | round 26 committed, s |
| --- | --- | --- | --- | --- | --- |
| none | 4.5, 4.6, 4.1 | 48, 47, 47 | 170, 163, 142 | 354, 346, 311 | 24.9, 23.2, 20.8 |
| Import `numpy.ma` before forking | 4.7, 4.5, 4.1 | 50, 47, 47 | **138, 133, 126** | 325, 307, 286 | 22.9, 21.6, 19.9 |
| Store an outcome or a round as a delta | 4.7, 6.5, 4.0 | **29, 29, 23** | 175, 161, 143 | 409, 303, 275 | 25.3, 26.8, 19.2 |
| Provision while indexing | **3.3, 3.3, 2.9** | - | - | - | - |
| Deal the banks to the indexing workers by size | 4.7, 5.9, 3.9 | - | - | - | - |
| all four | 5.0, 3.2, 3.0 | 26, 26, 26 | 144, 128, 126 | 304, 274, 267 | 24.3, 19.3, 18.4 |

Together they save 2% to 17%, and 12% in the quiet pass. The first three each show in their own column. Dealing by size
lowers the busiest worker's rows from 1.53 to 1.20 times the mean, but its gain is within the noise; it is one line, and stays.

**The delta.** A bank used to rewrite its whole progress three times for each contribution. Now only a new payload does;
the other two writes replace a file of about 200 bytes, which names the digest of the snapshot that it applies to. Every
change is still one atomic, durable replacement, made before the bank acts. We did not put the private states in files of
their own, which would add a second durable write before each upload, nor delay the write of the highest round, which the
promise of committed reads rests on.

The delta introduced a bug, which the independent check found: if the delta file was missing after a run, an export silently
used the previous private head. A running bank asks for the outcome again, but an export cannot. Since 7b98d36 a bank writes
a whole snapshot when the run ends.

## Tried without a gain
| attempt | result |
| --- | --- |
| Huge pages for `malloc` (`glibc.malloc.hugetlb=1`) | Update 172 ms, against 171 and 403 in two runs without |
| The same with one arena that is never trimmed | 234 ms |
| No huge pages for NumPy | 333 ms |
| `malloc_trim` after each update | 6 MB less for each bank, and 1,500 more page faults in its next update |
| A fixed `mmap` threshold of 4 MB | Half the page faults in later updates, none fewer in the first |
| `searchsorted` instead of a table of ranks in `compact_indices` | 2.2 ms instead of 0.4 |

The first three are single runs while the host took up to 145 s of CPU time, so they rule out only a large gain.

## Final measurement
084be0a, which also has a new default method (default-algorithm.md). The criteria were measured again, with the single-level
baselines' defaults of 3e7e431: alone 0.0896, pooled 0.2282. The baselines now count at equal bytes, as the definition says.
That is 0.179 to 0.187 for the candidate, for which 80% of the gap, 0.2005, therefore decides, and 0.2068 for the baseline.

| version | useful in round | wall seconds | busiest bank's MB | hours | median round, s |
| --- | --- | --- | --- | --- | --- |
| `baseline` | 32, 32, 34 | 44.6, 31.7, 32.4 | 1.442 | 0.0361 | 1.07, 0.85, 0.83 |
| 084be0a | 14, 18, 16 | 12.7, 15.9, 13.8 | 0.080 | 0.0035, 0.0044, 0.0038 | 0.57, 0.58, 0.57 |
| 084be0a, small model | 16, 18, 16 | 7.3, 8.9, 7.5 | 0.026 | 0.0372 | 0.15, 0.17, 0.15 |

The baseline's hours do not depend on its higher bar: it is below 0.2005 until its banks' second upload. The step from 21 s to
14 s is mostly the method's. It passes 0.2005 in round 14 to 18, where 50fcbcd needed 22 to 26; the stricter bar of the first
measurement accounts for up to two more rounds. The three runs share one seed and differ in who makes each round's quorum.

## What is left
The bytes now stand for 7.2 s, so faster rounds can gain at most a factor of two. The largest costs are start-up (5.3 s), the
cohort's updates on shared cores (0.13 s a round), and storing the 45 MB state on a majority (0.12 s a round). On real links
the download of the view exceeds the last two (fan-out.md).

# Banks of real size

We had extrapolated that large banks would add 30 s of indexing and need the same 18 rounds. Both halves were wrong.

## Method
600 banks of 2M to 80M rows hold 6.2 billion rows, or about 130 GB of Parquet. Sixteen machines of 8 vCPUs generate them in about three
minutes. The cluster runs and "each bank alone" read the full tables.

The simulator and the pooled reference need all banks on one machine, so they read *extracts*: the first 40,000 frauds and 160,000
legitimate rows of each bank, which are a uniform sample. The simulator's caches state the class counts of the full table, so banks get
their real weights. A run of 1,000 rounds draws 32,000 to 40,000 frauds from a typical bank, so the extracts repeat rows somewhat more than
the tables would. I rejected fewer banks, which changes how often each is selected, and shorter tables, which changes their weights.

Tuning figures below are AP x 1,000 on seed 100 in the simulator, on every fifth bank, one run each. Three training seeds of one
setting differ by up to 4, so only larger differences, or the same one in related variants, mean anything.

## The references
The recipes for small banks would have been far too weak: they stop a bank alone after 320 steps, and pooled training after 40,000.

| Alone, by quartile of a bank's fraud labels | From 4,000 | From 18,000 | From 56,000 | From 139,000 |
| --- | --- | --- | --- | --- |
| Small banks' 320 steps, rate 3e-3, no embedding | 72 | 118 | 130 | 144 |
| The same at its best, up to 5,120 steps | **96** | **167** | 183 | 194 |
| Embedding rate 1e-3 / 3e-3, up to 5,120 steps | 89 / 86 | 153 / 149 | 198 / 195 | 203 / 202 |
| Rate 2e-3, embedding 3e-4, longer average, up to 20,480 steps | 87 | 159 | **201** | **215** |
| The same with an embedding rate of 1e-3 | 87 | 157 | 197 | 213 |

No recipe suits all sizes, so each quartile gets its best recipe and stopping point on the test rows: 170 in all. Choosing for each
bank would fit its 30 test frauds. The benchmark runs the two bold recipes, both with the longer average. The top quartile was still gaining at the last step, 5 for twice the steps.

| Pooled clean labels: dense rate, embedding rate | 40,000 steps | 160,000 | 320,000 |
| --- | --- | --- | --- |
| 2e-3, 3e-4 (the recipe for small banks) | 184 | 194 | 196 |
| 5e-4, 5e-4 | 172 | 193 | 198 |
| 1e-3 with 3e-4, **1e-3** or 3e-3 | 181 to 185 | 194 to 196 | 198 to 199 |
| 4e-3, 1e-3 | 183 | 180 | 169 |

So the gap is 170 to 199, and useful means 193. With small banks it was 65 to 171. A large bank learns its own region's patterns and its
own weights for the shared ones, which one pooled model can only infer from the features. On seed 0 the gap is only 246 to 260, so
"80% of the gap" leaves a margin of 3, which is as large as the noise between runs.

## Why a global head fell short
The default of 7162e1c reached 130 in round 20, 168 in round 80, 179 in round 320 and 183 in round 1,000: 45% of the gap. Private heads
passed 193 at about round 60 and reached 206.

| Guess | Test | Result against the default |
| --- | --- | --- |
| Too few examples in a round | 40 or 80 local steps | 147 against 149 in round 40 |
| Bank weights saturate | Half weight at 10, 30 or 1,000 batches instead of 100 | 164 to 166 against 168 in round 80 |
| The server's step is poorly conditioned | Nesterov, SOAP, Shampoo's factors, normalizing by neuron, other ratios of the layers | 157 to 168 against 168 |
| The embedding learns too slowly | Steps of 3,000 and 6,000; momentum; Adagrad by row | 164 to 168 against 168; Adagrad 172 to 180 against 179 in round 320 |
| The weight model is too weak | Centered features, the logit as an input, Adam; fixed weights from the sources' true noise | At best 168 against 168; 163 to 165 with the true noise |
| Compression | None; 8-bit downloads | 149 against 149 in round 40; 182 against 183 in round 1,000 |
| Steps decay too early, or too late | A fifth of the decay's time or ten times it; 1/t; a final linear decay | 175 to 180 against 179 in round 320 |
| Weights grow without decay | A constant decay of 0.003, 0.01 or 0.03 | 180, 173 and 159 against 179 |
| The optimizer cannot get there | The same optimizer on the true labels | 184 in round 160, 195 in round 480, 198 in round 640 |

I spent the first 100 runs on 80 to 120 rounds, in which nothing mattered. The cause shows only after round 400:

| Change | Round 160 | 480 | 800 | 1,000 |
| --- | --- | --- | --- | --- |
| None | 176 | 180 | 182 | 183 |
| No trusted gradient in the embedding | 173 | 185 | 190 | 191 |
| Hypergradient coefficient 0.3 instead of 0.8 | 172 | 182 | 189 | 189 |
| A third of the embedding's step | 174 | 183 | 190 | 190 |
| The weight model's step shrinks to 0.05 instead of 0.3 | 175 | 184 | 186 | |
| Hypergradient coefficient 2 | 168 | 161 (round 400) | | |
| 10d1f01, below | 174 | 184 | 191 | 192 |

**The embedding memorized the trusted rows.** Its step shrank with the epochs of the noisy rows, which stay near 0 at a large bank.
But the trusted rows are as few as ever, about 20 frauds, and each contribution reads them again with a coefficient whose sum diverges.
With small banks the noisy rows ran out too, which hid this.

Removing that gradient changed small banks by -0.8 to +0.6 in the mean of seeds 100 to 104 (30 and 600 banks, rounds 15 to 160). Since 10d1f01
it fades with the fourth power of the trusted factor instead, which keeps its early use (overfitting.md). That version reaches 193 in round 1,200.

The rest is sampling noise: down-weighting bad sources leaves fewer effective rows. More frauds in a batch, or more banks, reduce it.

| Setting | Round 80 | 160 | 320 | 480 | Cost for small banks |
| --- | --- | --- | --- | --- | --- |
| 10d1f01 | 164 | 174 | 180 | 184 | |
| With a cohort of 120 | 174 | 182 | 186 | 191 | Four times the uploads |
| And `local_decay_rounds` 60 | 171 | 184 | 189 | 191 | Up to 2.6 |
| The same with a cohort of 240 | 175 | 186 | 192 | | |
| 7162e1c with batches of 96 frauds and 96 legitimate rows | 168 | 176 | 182 | 184 (round 500) | 6 to 13 for 30 banks, with 64 and 128 |

None of these became a default, since each costs small banks something. I chose the third row for the report before running seed 0 with it.

## Indexing belongs before the first poll
`simulate` indexes all banks before it starts them, but a separately started client built its cache inside its first assignment. Each
round then waited for new banks to index, and the largest missed their round. One run of each, with private heads:

| A client indexes | Round 1 committed, s | Round 20 | Round 40 | Banks merged by round 20 | Median round, s |
| --- | --- | --- | --- | --- | --- |
| In its first assignment | 11 | 152 | 234 | 311 | 6.6 |
| Before its first poll (42b12b0) | 15 | 41 | 59 | 564 | 1.0 |

Rounds now start once a quorum has indexed, so they overlap with the indexing of the large banks, the last of which joins after about 60 s.

## Result on seed 0
docs/performance.md has the current figures. Alone is 246.3 and pooled 259.6, so useful means 256.9. These are all the runs that were scored:

| Commit | Setting | Rounds run | Useful in round | Seconds | Best / last AP |
| --- | --- | --- | --- | --- | --- |
| 10d1f01 | Global head | 1,000 | Not reached | | 252 / 252 |
| 793fb75 | Global head, cohort of 120, `local_decay_rounds` 60 | 500 | 175, against global-head baselines only | 175 | 259 / 253 |
| 793fb75 | Private heads, three runs | 90 | 80, 90, not reached | 84, 88 | 258, 258, 255 at the end |
| fbdf64a | Private heads, three runs | 160 | 110, 140, 90 | 109, 123, 97 | 258, 259, 261 at the end |

Ninety rounds were too few, which is why the private heads ran again. The commits differ in decays that are close to 0 at this size, and
in the aggregator's threads. The curve is flat at the bar, so a difference of 2 between runs moves the round by tens.

## What is left
- With the cohort of 120, AP peaks in round 250 and is below the bar again from round 400. A bank has then contributed 80 times, so I
  suspect the trusted rows again, this time in the dense layers or the weight model. Seed 100 showed no such fall up to round 480. I did not tune on seed 0.
- FedAdam with private heads is the strongest single-level method at this size, and its options were tuned for a global head and small banks.
  I first ran it for 160 rounds (253), which made the cohort of 120 look useful. Run longer, it has 254 in round 240 and 260 in round 320, on less than
  half of that run's bytes. Our private heads pass the bar in rounds 80 to 140, so their lead over it is about 2 to 3 times in rounds.
- The baselines were not retuned for large banks. On seed 100, 80 local steps or a third of the server's step gained nothing for FedAdam after round 60.
- The baseline was not run at this size.

## With the options of the joint search
Commit 0180c9c, on 18 bank machines and six servers. No data of this size was in that search (`joint-search.md`).

| Setting | Useful in round | Seconds | AP in round 80 | Last AP |
| --- | --- | --- | --- | --- |
| Private heads, three runs of 140 rounds | 80, 80, 80 | 95, 95, 93 | 259, 260, 259 | 265, 269, 266 |
| Global head, 600 rounds | Not reached | | | 252 |

The global head reaches in 600 rounds what took 1,000, and is still short of 257.

## The reference network

One run each on 66 machines, typical seed 0. Times are seconds until 99% of the banks can score.

| build | time | round p50 / p99 | AP | what it showed |
| --- | --- | --- | --- | --- |
| Deltas and pushed sums, old algorithm, 80 rounds | over 260 | 2.54 / 3.07 | | Its dense table kept merge and store at 1.1 s |
| New algorithm, global head | 125 | 0.69 / 1.19 | 0.239 | A leaf's one thread spent 0.33 s a round |
| Banks also use the root; fewer writes | 112 | 0.59 / 1.51 | 0.241 | Every eighth round waited for slow banks |
| Private heads (43bf6f0) | 134 | 0.60 / 1.35 | 0.292 | One machine needed 27 s for its final fits, the others under 9 s |
| The same, 30% killed in each round | 158 | 0.79 / 1.49 | 0.290 | Last commit at 135 s against 108 s |
| The same, 1,000 banks on the same machines | 134 | 0.65 / 1.66 | | Last commit at 120 s; the slow machine's banks are left out |
| Wider layers, capped wait, slow machine replaced (5142090) | 132 | 0.72 / 1.03 | 0.305 | The 15-round runs against the release used this build |
| The same, 10% of the banks at a tenth of a CPU | 138 | 0.70 / 1.13 | 0.306 | All got the model, but no slow bank was ever merged |
| Two thirds of the rows, half the final fit (ed01fff) | 119, 138, 132 | 0.67 to 0.80 | 0.302 | Compute fell from 0.22 to 0.18 s |

Wrong guesses: the first AP of 0.239 was taken for a fault of the cluster, but the plan had stored `head = "global"`. The first
slow-bank fault slept after the computation, so a bank could not notice it; it now pauses the process. Fewer rows looked free on the
tuning seeds, but the round time did not clearly fall, and AP fell by 0.003, together with other changes to the algorithm.

Not measured: the longer wait for slow banks (31b58bd), dropout together with killed servers, 100 and 300 banks, and five replicas.
A machine was lost during that series. Commit 581b23c and later changes to the algorithm followed the last runs.
