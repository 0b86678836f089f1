# Independent check of the promises

`fallowmere audit` was written together with the system and reads the system's own event logs, so both could
share one mistake. This check was written separately, from the requirements and `docs/`. It uses no audit code, no
fault injection code of the product and no event log. `--head`, `--seed` and `--output` vary it or keep the record.

    python -m benchmarks.independent_check --seed 1 --seconds 240

## Method

It provisions and starts 3 coordinators with etcd, a root and 2 leaf aggregators, and 6 real clients with the
operator's commands. Every port, etcd's too, is behind a relay that terminates TLS with the provisioned
certificates. The relay knows each connection's source, so it can partition in one direction. It parses every HTTP
exchange of a bank, keeps each payload, and counts the ciphertext. Three scripted banks have no meter. They poll two
aggregators at once, and duplicate, race, replay, delay, cut off and flood their uploads.

Faults run in three concurrent sequences, for coordinators, aggregators and banks. The first pass of coordinator
faults hits the leader. The next one starts once all replicas serve and a round has committed, which is the documented
fault model for disks. The run uses the small model with private heads and 2 local steps, a cohort of 6, a quorum
of 4, a 3 s timeout, a staleness limit of 1, and 200 kB in 45 s, so that aborts happen and the budget binds.
The window was 20 s up to `9ae4a28`, when uploads were larger. Every second round is a checkpoint.

| promise, with the guarantees in `docs/` | check |
| --- | --- |
| 1. Durability: a majority stores a round first; it is never lost or rewritten; damaged replicas catch up | When a round first reaches a bank, a majority of disks (less one that was just damaged) has its state. All logs end as one hash chain with every round that was served. Every checkpoint ends with an intact copy. |
| 2. At most once: the right base; duplicates absorbed; conflicts and stale uploads refused; true outcomes; one payload a round; private state advances only on a merge | Each merged payload was delivered whole and unrefused, for that round and base. Every state and view is recomputed bit for bit from the recorded payloads. Attempts are within the limit. Outcomes match the records. A real client offers one digest a round, across crashes, and it is recomputed from the private state of that client's latest merge. |
| 3. Committed reads: committed states only; rounds never decrease, across restarts | Each assignment and download is in the final chain, and a commit log had it when it was served. No assignment is below the poll's round, and no real client goes back. |
| 4. Quorum | Each round has at least 4 distinct banks. |
| 5. Budget: all bytes of a real client; payload bytes of any client, across failovers and aggregators; single-use grants | Sliding windows over the relay's counts. Each admitted upload has an unused grant from that aggregator. |
| Progress; typed refusals | A commit within 120 s of each coordinator fault, also while the leader is cut off from all aggregators, and 20 within 120 s of the last, with every real client merged. No process exits by itself, and no error is untyped. |

Not checked here: that fsync really precedes an acknowledgement (SIGKILL leaves the page cache intact), clock skew,
5 replicas, a full disk, a bank that loses its disk, certificate expiry and revocation, malformed and non-finite
payloads, privacy, the end of a run, and the full model. The staleness check trusts the attempt numbers in the record,
and the recomputation uses the product's arithmetic. Windows are 0.5 s short, as the relay timestamps bytes when it reads them.

## Results

On 2 to 4 cores of a 32-vCPU shared machine. The budget and the restarts keep the load low: about a round in 3 s.

| commit | options | seconds | faults: coordinator or cluster, aggregator, bank | rounds | epochs that committed | aborts | upload requests | violations |
| --- | --- | --- | --- | --- | --- | --- | --- | --- |
| `199d452` with uncommitted changes in `training/` | `--seconds 60` | 228 | 13, 21, 18 | 62 | 13 | 1 | 548 | 0 |
| `5f31b77` | `--seed 1 --seconds 240` | 315 | 20, 31, 31 | 98 | 16 | 8 | 882 | 0 |
| `c50c6e7`, with the fixes below | `--seed 1 --seconds 240` | 338 | 20, 34, 33 | 99 | 14 | 10 | 897 | 0 |
| `084be0a` | `--seed 1 --seconds 240` | 310 | 26, 31, 31 | 119 | 19 | 5 | 975 | 0 |
| `084be0a`, with the check of `1433fbd` | `--seed 1 --seconds 240` | 317 | 25, 31, 32 | 115 | 15 | 11 | 990 | 0 |
| `7b98d36` | `--seed 1 --seconds 240` | 304 | 20, 31, 29 | 109 | 15 | 10 | 928 | 0 |
| `7b98d36` | `--seed 2 --seconds 240` | 310 | 19, 30, 32 | 117 | 16 | 10 | 1,006 | 0 |
| `9ae4a28` | `--seed 1 --seconds 240` | 305 | 25, 31, 31 | 115 | 18 | 7 | 992 | 0 |
| `9ae4a28` | `--seed 3 --seconds 240 --head global` | 315 | 22, 33, 32 | 117 | 15 | 2 | 956 | 0 |
| `fbdf64a`, 90 kB in 20 s | `--seed 11 --seconds 240` | 317 | 19, 32, 32 | 108 | 14 | 7 | 871 | 0 |
| `fbdf64a`, 90 kB in 20 s | `--seed 12 --seconds 240 --head global` | 320 | 20, 33, 31 | 99 | 17 | 10 | 809 | 0 |
| `fbdf64a`, 90 kB in 20 s | `--seed 13 --seconds 240` | 310 | 22, 32, 32 | 108 | 16 | 7 | 827 | 0 |
| `fbdf64a`, 200 kB in 45 s | `--seed 15 --seconds 240 --head global` | 300 | 22, 32, 32 | 122 | 18 | 6 | 960 | 0 |
| `fbdf64a`, 200 kB in 45 s | `--seed 16 --seconds 240` | 319 | 21, 32, 32 | 134 | 17 | 7 | 1,021 | 0 |
| `fbdf64a`, 200 kB in 45 s | `--seed 1 --seconds 240` | 330 | 15, 34, 32 | 151 | 15 | 6 | 1,063 | 0 |

`1433fbd` added the checks of private states and checkpoints, and the fault that cuts a coordinator off from the
aggregators only. The first four runs lack them, and a seed's order of faults differs from then on.

With seed 1 on `9ae4a28`, coordinators were killed (1), paused (2), partitioned (10), wiped (2), rolled back (2) and corrupted (1).
etcd alone was killed (1) and paused (2). All processes were killed at once 3 times, once with a rollback, and all
real clients were paused once. A real client's busiest window had 176,376 of 200,000 bytes. The scripted banks sent up
to 535,042 bytes in a window, and had at most 141,136 admitted. No run provoked the refusal `stale`.

## Can the checks fail?

Each run plants one violation for each of its 16 checks in a copy of its record, and fails if one is missed. That
happened in the second run above. The plant repeated a contribution in round 2, which the norm limits had skipped,
so the state did not depend on the sum. The plant now goes into an applied round, and the same record then passed.

One more run had 8 bugs at once in a copy of `5f31b77`. Each was reported:

| bug | violations |
| --- | --- |
| The leader waits for no follower | 1 round served with one copy of its state. Followers usually catch up first, so this check is weak. |
| The aggregator ignores the base | 15 payloads merged onto another base |
| One sum has a payload twice, in place of another | Round 7 is not the merge of its contributions. |
| Nothing goes stale | 8 stale contributions merged |
| Every outcome says merged | 38 false outcomes |
| The quorum is one less | 18 rounds |
| The budget is tripled | 6 of 6 real clients sent too much, and 9 of 9 banks had too much admitted. |
| A grant is not used up | 12 uploads without an unused grant |

In a copy of `7b98d36`, a restarted bank forgot the merge that its delta file recorded. With `--seed 1 --seconds 60`,
only the check of private states reported it, in round 21. The 14 earlier checks would have missed this bug. The check of
checkpoints has failed only on its planted violation. It is weak, because the faults leave seconds for a background repair.

## Findings up to `c50c6e7`

All came from reading the code. Each was reproduced on the `Leader` and `Leaf` state machines, and again after its
fix, not on real processes. The fault runs could not have found them: they force no recovery, their partitions
also cut the link, and their budget is large enough.

| finding | reproduction | now |
| --- | --- | --- |
| **Wrong merge after `--force-recovery`.** A report named only the head's round. An aggregator that was not restarted kept an abandoned state, and served it once the new history had reached the same round. | The leader sealed 3 contributions for state `a` onto state `b`. | Reports name the state, and the leader refuses another history. |
| **Permanent stall** when an aggregator reaches the leader but its sums cannot be fetched, and the others hold less than a quorum. It was suspended for only 2 s, and its banks never left. | No commit in 3,600 s, 1,734 failed seals, 50 paid uploads | Suspensions grow and the banks move: sealed after 8.4 s. |
| **Silent permanent stall** when one upload does not fit the budget. The client's own error needed a grant, which never came. | No grant and no error in 4,000 s | An error that names both sizes |

Suspicions that were wrong:

- *A valid but hostile payload crashes every leader in turn.* 120 such payloads in rounds 1, 4 and 6 raised nothing.
- *One bank can have every round skipped.* A bank at the norm limit in 15 consecutive rounds caused one skip, after
  which the limit fitted. In round 1, one bank of 6 does move the scaling, which is poisoning within the limit.
- *A replica with stale reports joins an old generation after a pause.* It checks the generation key before it serves.
  Reading the gate, the mirror and the fenced writes found no safety bug.

The first attempt at the check itself committed only 17 rounds in 4 minutes, and was stopped. Most of the recorder's time
went into the scripted banks' 20 local steps, with BLAS not limited to one thread. Hence 2 steps and one thread.

## Review from `c50c6e7` to `9ae4a28`

This covered the changes to the client, replication, aggregator, coordinator, protocol, audit and transport. The
experiments were single runs of scripts that are not in the repository.

**One finding: a wrong export without `progress-delta.bin`.** A missing delta looks like one that was never written. A
running client asks for the outcome again, but after the run, the last outcome existed only in the delta. After
`simulate --head local --rounds 12`, deleting the file made `export --bank` use the previous private state, with exit
code 0. The head differed by up to 0.064, and its largest value was 4.1. Since `7b98d36`, a client ends with a full
snapshot, and both exports are equal. A client that loses the delta during a run still falls back to the snapshot's
highest round, and so has the limit of a bank that lost its disk: a lagging aggregator can serve it an earlier round.

| change | experiment | result |
| --- | --- | --- |
| A bank's snapshot and delta | A model of power loss after each fsync and rename, in which an unsynced rename or file content may be lost: 1,631 writes and 400 restarts | All 3,262 disk images gave the old or the new progress, and the new one once the write had returned. With either fsync ignored, the model reports violations. |
| The same | Every truncation, a flipped bit in each byte, and all zeros, for both files | All 794 were refused. |
| Sparse frames of sums | 1,440 random chunks of both integer types, from empty to dense | All added exactly. |
| Uploads added in batches (`c0ea7d6`) | 400 sums of random subsets, after concurrent bursts with duplicates | Bit for bit those of `084be0a` |

*A restarted replica serves without a retained blob whose only holder is unreachable* was a wrong suspicion, judged by
reading. `restore_retained_blobs` asks only the peers that are reachable when it starts, but the gate abandons a join as
soon as its recovery quorum is incomplete, and that quorum includes a holder.

### Is the fault injector still as strict?

`e47fd3a` fixed a lost blob, and also made the injector wait for `serving` between two disk faults, instead of for two
more rounds in every log. The documented fault model asked for all replicas to serve before that commit too. The injector
waits only for the damaged one, so it allows at least what the model allows. To test this, 6 banks ran 300 rounds with
`--retain-payloads` on `084be0a`, and six wipes of the three coordinators in turn were due from round 200.

| restores blobs before it serves | injector | seconds from the first to the last wipe | blob copies that the audit counted | durability |
| --- | --- | --- | --- | --- |
| no | old | 18 | 972 | violated |
| no | new | 15 | 777 | violated |
| yes | new | 45 | 1,809 | held |

The new injector still finds the bug. The wipes are further apart on the fixed code because a replica takes longer to serve.

## Review from `7162e1c` to `fbdf64a`

Reading the changes to the aggregator, transport, client, codec and training found nothing that breaks a promise. All six
runs on `fbdf64a` found their 16 planted violations, and none provoked `stale`.

### A smaller budget had weakened the check

When uploads shrank, `2ee18f9` cut the budget from 200 to 90 kB. It still paced the rounds, but the ledger keeps a fixed
18 kB for control requests, and that unused margin hides an excess. A copy of the product with a multiplied budget
(`--seed 14 --seconds 60`, one run each) showed this:

| budget | a real client's fullest window / budget | multiplied by 1.25 | multiplied by 1.5 |
| --- | --- | --- | --- |
| 90 kB in 20 s | 0.71 to 0.75 | **missed** | reported for 6 of 6 clients |
| 200 kB in 45 s, the same rate | 0.87 to 0.88, as on `9ae4a28` | reported for 6 of 6 clients | not run |

The check now uses the second. Its limit on admitted bytes stays weaker, since payloads are only part of what is charged: it
missed the factor 1.25 with both budgets. The scripted banks sent up to 543,373 bytes in a window, and had at most 103,928 admitted.
The same commit lowered the fullest window of `benchmarks.cluster.campaign` from 0.64-0.75 of its budget to 0.61-0.67.
It now has 150 kB in 21 s. That gives 0.60-0.70 there, where the faults slow most rounds more than the budget does, and 0.73-0.83 in
`benchmarks.cluster.traffic`, against 0.59-0.73 before the smaller uploads.

| other edit of a fault test | as strict? |
| --- | --- |
| `ed0212a`, the repeated payload | Yes. The first payload still replaces every other one, the count stays right, and the assertions are the same. |
| `e3b1c5f`, 20 rounds for 8 | Yes. The limit and the assertions are the same, and the planted bug sends 163 kB against 70 kB. |
| `7a9a179`, 40 rounds for 16 | It has the same assertions and 7 leader kills for 3, and each bank sends 3.5 to 4.7 budgets. It shares the campaign's budget, so its fullest window is only 0.64 of the limit. |

### Additions on several threads

The small model never takes this path. Two local clusters of 12 banks ran on 5 cores with `--model full --algorithm noop
--retain-payloads`, and aggregators and the leader were killed or paused, mostly in the phases `upload`, `transfer` and `uploaded`.
A wrapper counted the calls to the thread pool. The schedules and scripts are not in the repository.

| schedule | rounds | kills, pauses of servers | dropouts, duplicates | segment batches added by the pool of 2 threads | `fallowmere audit` |
| --- | --- | --- | --- | --- | --- |
| fixed | 17 | 9, 8 | 4, 40 | 38, of 2 to 5 payloads | All promises held; 17 rounds recomputed |
| random | 40 | 27, 46 | 32, 90 | 64, of 2 to 5 payloads | All promises held; 40 rounds recomputed |

An `Accumulator` with 4 threads also took concurrent stores, duplicates and requests for random subsets, with dense, sparse and
histogram segments. All 500 sums were bit for bit those of the payloads added one at a time.

If the pool fails within a batch, as when no thread can be started, the sum keeps a part of that batch and adds it again
later. Its payload count is then too high as well, so `check_counts` refuses it: that costs time, and gives no wrong state.

## After the joint search

| commit | seeds | faults | rounds | result |
| --- | --- | --- | --- | --- |
| `0180c9c` | 51, 52 | 85, 95 | 123, 128 | No violation; every planted violation was found |
| `c5d23b2` | 61 | 92 | 162 | The same. Three of 32 recoveries took 33 to 43 s, on a loaded machine; the others at most 10 s. |
| `0d4fa49` | 71, 72 | 79, 82 | 156, 160 | The same; the slowest recovery took 39 s. Its tight budget keeps the rules of `selection.md` inactive, so only the audits of those benchmarks and the protocol simulation cover them. |
| `2e2fb32` | 73 | 81 | 136 | The same, beside the whole test suite |
