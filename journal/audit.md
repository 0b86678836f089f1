# The audit

## Problem

The five promises must be checkable from outside. A checker has two ways to fail: it passes a run that it did not
really examine, or it reports a violation where a fault only destroyed evidence. The second is as harmful as the
first, because a fault campaign of 1,000 faults would teach everyone to ignore it.

## Three verdicts

| option | verdict |
| --- | --- |
| Pass or fail, with missing evidence as a failure | Rejected. A wiped replica or a rotated log is normal. |
| Pass or fail, with missing evidence as a note | Rejected. An empty directory passes, and so does a run with one bank's log of 600. |
| Held, violated or inconclusive, with a list of gaps | Chosen. Each promise names one kind of item of which it needs at least one, and a few gaps are essential. |

A threshold ("half of the banks' logs suffice") was dropped as arbitrary: the budget is a promise about every bank.

## When a missing event is proof

Logs are not fsynced, so a power loss takes the end of one and rotation takes its start. "This round merged a payload
that the bank never computed" is therefore a violation only if one process of the bank was logging from before the
round opened until after it committed. Otherwise it is a gap.

The first version took a process's first notice as the start of that range. That is wrong for a bank restored from a
backup: its first notice is the outcome of its old pending round, so all rounds since would have been false
violations. Only an assignment shows which round was open.

## The budget window

The client first logged one time for each request, after its end. Two readings of that were considered.

| option | verdict |
| --- | --- |
| Count each request at its logged time | Rejected on paper. The meter reads its clock before the logger does. A process that is descheduled between the two moves a request into the next window, and a run that uses its whole budget then fails. |
| Let each request span the time since the previous event, and report only certain violations | Rejected. It proves violations, but never compliance. |
| Log the start and the end, and count a request in full in every window that it touches | Chosen. It is an upper bound, and an honest meter still meets it: a request starts only when all that ended within one window before it leaves room. |

The bank's log cannot show a request that a crash cut short, or a client that lies, so the proxy's counts are checked too.

## A state published before its commit

Merges are deterministic. A state that is published early and committed later looks exactly like a correct one, unless
times are compared. Wall clocks cannot be trusted under skew, so each process logs a clock id (host name and boot id),
and monotonic times are compared only where the ids are equal. The bound is the earlier of the leader's
`round_committed` and a successor's `term_started`: a leader can be paused between the commit and its log line.

## Copies at rest

"Every retained blob is on a majority" is false in correct runs: a round is stored on two replicas, one is wiped, and
the run ends before the repair. The audit requires one intact copy, and reports a minority as a gap. For the latest
round it also rejects a majority that has the record without the blobs, which no tolerated fault explains.

## What planted bugs showed

Each test changes a few lines in all processes of a real cluster. Training completes in every case.

| bug | caught by |
| --- | --- |
| The leader waits for no peer | The record's list of replicas |
| An aggregator adds its first payload in place of each later one | Only the recomputation. Counts, digests and outcomes are all right. |
| The leader publishes a second before it commits | Only the comparison of times |
| Rounds seal one bank short | The record |
| All three meters forget their charges | The banks' logs and the proxy's counts |

The third test first hung, and the cause was a real bug: see "Abandoned grants" in
[protocol-simulation.md](protocol-simulation.md). A falsified state digest also crashed the first recomputation instead of
being reported.

## A false accusation

Auditing the fault campaign's runs with a later commit reported 95 violations of "at most once" in one run, and none with the
commit that had made the run. The later one annealed its steps differently. An upgrade would have done the same to a user.

| option | verdict |
| --- | --- |
| A merge that is the same everywhere | Would replace LAPACK's SVD, and still break with each change to an algorithm. |
| Compare with a tolerance | A payload that was merged twice could hide in it. |
| Refuse to recompute unless the environment is equal | Loses the check in the common case of a release that changes no arithmetic. |
| Recompute, and call a mismatch inconclusive if the environments differ | Chosen. The exit code is still not 0. |

The leader logs a digest of its source rather than its version, because two commits can have one version.

## Speed

Synthetic logs of 1,000 banks and 2,000 rounds, one core of a 32-vCPU machine at a load average of about 75, single runs:

| cohort | events | size | time | peak memory |
| --- | --- | --- | --- | --- |
| 30 (the default) | 0.54 million | 154 MB | 4.2 s | 181 MB |
| 1,000 | 18 million | 4.6 GB | 142 s | 772 MB |

One bank's log is in memory at a time; the rest is the commit records. The profile is flat, with JSON decoding at a
tenth, so nothing was tuned. Banks are independent, and a process pool would be the next step.

## One bank's huge update

The guard tests showed that a payload above the norm limit is refused. That was not enough: the limit was four times
the cohort's 90th percentile, rounded up to half an octave, so a clipped update still weighed as much as five or six
banks. Mean average precision of the other banks, with 16 banks in each of 40 rounds, one seed:

| limit, as a multiple of the 90th percentile | all honest | one bank times 1e12 | one bank times -1e12 |
| --- | --- | --- | --- |
| 4 | 0.160 | 0.055 | 0.091 |
| 1.5 | 0.159 | 0.140 | 0.117 |
| 1 | 0.156 | 0.155 | 0.141 |

A single huge update did no harm even at 4 (0.088 against 0.089 with 12 banks), which is why a test of one round would
have passed. The limit is now 1, and the test repeats the update in every round.

The reversed case then failed once more: 0.032, the mean fraud rate, against 0.095 at round 30. Two guesses were wrong.

| guess | experiment | result |
| --- | --- | --- |
| Variance reduction recycles one bank's bias | Turn it off | 0.054 against 0.121 |
| The limit lags: it falls by 10% a round, and stood at 13 to 20 times the median norm of three small blocks | Let it fall at once | 0.033 |

The case was about to be documented as poisoning that a sum cannot filter, and was briefly left out of the test. The
clue that went unused was that the honest figure had fallen too. The cause was an unrelated regression that had turned
off the server's spectral step. With that fixed, the figures at round 30 are 0.157 when all are honest, and 0.140 with
either factor, and the test covers both again. The lag is still there, and a server step that does not normalize its
direction remains exposed to it.

## Several runs, and a service that never stops

The audit read every record and every aggregator's events into memory, and refused a directory that changed. Event logs kept 128 MB.

| keeping the evidence | verdict |
| --- | --- |
| One log for each run | Rejected. A bank's bytes and a process's start belong to no run, and the checks need their order among the run's events. |
| Never rotate | Rejected. Anyone who can open a connection can add `handshake_failed` events. |
| The oldest backup becomes an archive of the audit's events | Chosen. The rename is atomic, and a thread filters it later, so a crash only leaves it larger. A test keeps the list of events equal to what the audit reads. |

| streaming | verdict |
| --- | --- |
| Read all logs again for each run | Rejected: quadratic, and a live log changes between the passes. |
| Remember offsets into the logs | Rejected: rotation renames the files, and 5,000 banks' files cannot all stay open. |
| One pass that sorts the events by run into a temporary file | Chosen. It is also a snapshot. The replicas' commit logs are compared line by line, side by side. |

The first version kept each record's links, the served digests and the file's index in memory. They are now in a temporary SQLite database with the
events. A test then still found 143 bytes for each round: the subjects of a gap, of which only five are printed. What remains grows with the number of
runs and restarts, and with the length of the longest run.

**Order makes a live audit sound.** Banks are read first, then aggregators, coordinators' events, commit logs and blobs. Whatever a bank has seen is
then in the later files. The reverse, a commit that no bank's log has yet, was already only a gap. Blobs are the exception, because they are
deleted: if the log has grown, a missing blob of an unfinished run is a gap, unless it is a state that is kept for good.

**The budget from receipts** is a lower bound that leaves out the first payload of a window, whose sending may precede it. Across runs it leaves out
the first of each run, because after a failover the receipts of two runs need not be in the order of their sending.

**Releases** are checked from the key holders' events, not from the records, so that a second sum shows even if it was never merged. Two sums under one
challenge are a violation. Two challenges for one round mean that a restore lost the previous commit; that is inconclusive here, and durability reports it.

Masks changed two planted bugs. A payload that is summed twice no longer gets past the servers, because the unmasked counters are then random. That
bug stays for a plain run, and a masked run doubles its sum after the unmasking. A seal below the quorum is refused by the key holders, so that
test now disables their check too.
