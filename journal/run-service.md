# Many runs in one deployment

**Problem.** A deployment was one run. The next took 8 steps at the operator and 5 at each bank, and deleted the evidence for the audit.

**Design.** `runs/` holds one immutable `ServiceState` and pure functions from one state to the next. `RunStore` writes the difference of two
states as replicated keys, one change at a time. `RunService` starts a task for each run whose stored status is `running`, so a new leader, a
submission and a resume take the same path. The options below were compared by reasoning about failures, except where figures are given.

## What shares a write

| Change | Is one write with | Otherwise a kill between the two would |
| --- | --- | --- |
| A run's stream and final spec | Its round 0 | Begin the run twice |
| `finished`, the version and the promotion | Its last round | Leave a model without a version, for the next leader to search for |
| A period's run | The schedule's next period | Start the period twice, or never |
| The import of an earlier release's run | Nothing: it is one write, and the log is not rewritten | |

The provisioned run is not stored before its round 0. Storing it as `queued` first would have bound the state directory to a bundle with which
round 0 then fails, and correcting that bundle is a documented step. The tests kill the leader before or after each of these writes.

## Pause and cancel

Writing the status first and stopping the run afterwards lets a commit land after the answer, and a last round would have to turn `cancelled` into
`finished`. So the run is stopped first, at a moment at which it is not merging, and the status is written afterwards. A masked round's seal is
stored only while it is merging, so no paused run holds one. A cancelled run never
completes its seal, so `cancel` waits only for a commit that is being written, and also ends a run whose merge hangs.

## Failures

A failed run can be resumed, because the cause may be one host's missing module or memory. With no other run stored, an `InputError` still ends the
process: banks without `--follow` exit with a failed run, and the released flow is to correct the bundle and restart.

A run can also kill the process, by native code or by its memory.

| Option | Problem |
| --- | --- |
| Count the epochs in which the run made no progress | Partitions and restarts look the same, and fail healthy runs. |
| Count the deaths during one of its steps | A new leader loads all runs at once, so two kills soon after a takeover blame them all. A replicated count also adds a write to each merge. |
| Run every first step of an epoch in a child process | Doubles the load and the first merge of each failover, and forks a process with threads every time. |
| Mark each step with a local file, and try a step that was cut short in a child (chosen) | Each coordinator dies once. No unrelated kill fails a run, and a step costs three system calls. |

Two shared things had to be closed. `rounds.count` and `staleness_limit` had no upper bound, and a `Policy` that MessagePack cannot encode would
have ended every link. And the limit on BLAS threads is global, so the first of two merges to end lifted it for the other.

## Time

| Rule for the next period | After a step of the clock |
| --- | --- |
| Due when the wall clock passes `next_time` | One step forward by a year, and back, stops the schedule for a year. |
| The same, and move `next_time` back if it is more than a period ahead | A step back and its correction start two runs in one period. |
| Read the wall clock once for each period, cap the wait at one period, and wait on the monotonic clock (chosen) | One run a period in both cases. Only a new leader with a wrong clock moves a start. |

A period that finds the previous run unfinished waits for it. Skipping it would lose a whole day to a run that is a minute late.

The catalog's revision is at least the Unix time in milliseconds. A counter alone would be behind the banks' after a restore, and they would ignore
the run that continues from it. An id for each history would need a rule for which of two histories is the later one.

## Promotion

A run is compared with the current version even when that is its parent: the parent competes only as a network, and the version may be a mixture
with trees. A version that could not be compared stays non-current, except that of a run whose evaluation had the current version as its reference.
That evaluation keeps the reference unless the evidence is against it.

An interim version is published only while the name has none. Otherwise it would need its own round of comparison with the current version, to
replace a mixture by a network for a few minutes.

## An added column

The parent's blob is rewritten before round 0, so that the trainer sees an ordinary parent. A numeric column gets zero weights, and round 1 fits only
its scaling. A categorical column gets zero table rows and random weights: with both at zero, neither would have a gradient. A column's index seeds
its hashes, so new columns must come last.

## A replaced category key

| Option | What the holder of the earlier key and a server learn | Cost |
| --- | --- | --- |
| Banks send each row's new token | The meaning of the new tokens of all known values, so the census is open again | An upload of 4 bytes a row |
| Old rows keep their tokens, and only new values use the new key | All later changes of the old rows | Every earlier key is needed for good |
| Drop the tables | Nothing | The parent is no longer the model that it was, so it guards nothing |
| Freeze the tables as a base under the earlier key (chosen) | Nothing new | The base is downloaded until it has decayed |

The base tables of a plain export already did most of this. Reusing them exposed a [bug](bugs/base-table-scale-lost.md).

Mean average precision of the network in the simulator, with 20 generated banks, generator seeds 0 to 2 and the masked codec. The parent lacks
`network_risk_score` and `merchant_category`. Rounds are in parentheses.

| Run | Seed 0 | Seed 1 | Seed 2 |
| --- | --- | --- | --- |
| Parent | 0.121 (45) | 0.082 (45) | 0.191 (43) |
| Both columns added, from the parent | 0.163 (47) | **0.082** (45) | 0.217 (46) |
| Both columns added, cold | 0.161 (46) | 0.093 (44) | 0.221 (45) |
| New key, from the parent | 0.121 (49) | 0.082 (45) | 0.188 (47) |
| Same key, from the parent | 0.121 (22) | 0.081 (21) | 0.191 (21) |

On seed 1 the evaluation kept the parent, so the columns gained nothing. Neither change saves rounds, because the dense layers restart. What the
parent gives is a candidate, and a comparison without which the run could not become current by itself.

## What masking adds to a round

`python -m benchmarks.cluster.round_time --banks 10 --rounds 24 --reference-network`, alternately at `b0f817b` (plain) and at `beaf347` (masked), on
4 cores of a machine with a load average above 100. Medians of 20 rounds, in ms.

| | `small`, plain | `small`, masked | `full`, plain | `full`, masked |
| --- | --- | --- | --- | --- |
| Last upload to the choice of contributions | 26, 26, 25 | 68, 65, 66 | 29, 26, 26 | 66, 61, 66 |
| Merge; masked, with the seal and the release | 35, 44, 34 | 146, 145, 150 | 54, 49, 53 | 171, 140, 170 |
| Last upload to commit | 126, 134, 120 | 288, 283, 284 | 172, 149, 149 | 322, 280, 329 |
| Whole round | 622, 620, 498 | 798, 825, 785 | 790, 740, 731 | 1016, 764, 1069 |

Masking adds 131 to 180 ms after the last upload, against a goal of 150 ms for the whole round. That is three more round trips among the
coordinators: the last upload's check, the seal and the release. The whole rounds also differ by all other changes, and by CPU time on those 4 cores.
