# Independent check of the promises

`fallowmere audit` was written together with the system and reads the system's own event logs, so both could
share one mistake. This check was written separately, from the requirements and `docs/`. Its verdicts use no audit code,
no decision code and no event log.

    python -m benchmarks.independent_check --seed 11 [--service | --trees] [--replicas 1|3|5] [--quorum 10] [--part K N] [--head local] [--algorithm fedbio]
    python -m benchmarks.independent_check.migration --previous PROGRAM

## Several runs, and masking

The [method](#method) of protocol 2 still applies: its checks now run on each run's part of the log, and the budget on all runs together. These are added.

With `--service`, five of the six real clients follow, and an operator keeps four runs going with the commands: a schedule of 15 s, a series that is
retrained, promoted and rolled back, endless runs that are paused, resumed and cancelled, and runs that no bank approves. Each command has a timeout of 2 s
and is repeated, so answers get lost. The budget is four times as large. At eight times, the fullest window had 60% of it, so it did not bind.

| promise | check |
| --- | --- |
| Submit | Each submission is exactly one listed run. No run fails. |
| Schedule | No period starts twice, and none while the schedule is stopped. |
| Pause and cancel | No round after the answer's last one enters the log before `resume` is sent. |
| Four runs | No catalog has more, and four did overlap. A bank never has two open assignments. |
| Approval | No bank enrolls in a run that reads a column in another role. A bank that fails a run tries again. |
| Catalog | It is signed, a revision has one content, and each version is a committed final model. |
| `current` | Sampled four times a second, it is always a whole export of a version that was current. A rollback restores its tensors. |
| Masked uploads | The check has all replicas' keys. It opens each envelope itself, recomputes every round, and searches all decrypted traffic and all server disks for each upload's values, masks and seeds. An upload that is almost all zeros has no searchable values. |
| One sum | On the replicas' links, masks are requested for one seal of a round, the committed one. With one replica there is nothing to see. |
| Bounded influence | Scripted banks send nine kinds of hostile payload, bad envelopes and a `min_bank_count` of 1,000. None is merged. |

On 3 to 6 cores of a busy 32-vCPU machine:

| commit | options | faults | rounds, runs | slowest recovery | result |
| --- | --- | --- | --- | --- | --- |
| 56f1bcc | `--seed 11 --service` | 146 | 299, 44 | 97 s | **A paused run committed four rounds.** The rest held. |
| 6676c4e | `--seed 12 --replicas 5 --head local` | 82 | 126, 1 | over 120 s | Three stalls, while two other jobs shared its three cores. It recovered once one was paused. The masking checks did not run. |
| 624c748 | The same, on six cores | 108 | 137, 1 | 37 s | Passed |
| 624c748 | `--seed 13 --service --replicas 1` | 32 | 142, 12 | 11 s | No violation, but no proof was forged and a planted leak was missed. Both were faults of the check. |
| 9011ba5 | `--seed 14 --service` | 93 | 243, 31 | 22 s | Passed, once the check allowed a paused bank to fail a run and return |
| 30cd224 | `--seed 5 --head local --algorithm fedbio` | 73 | 400, 1 | 12 s | Passed |
| cac14a2 | `--seed 15 --service --replicas 5` | 193 | 624, 90 | 107 s | No violation in 33 of 34 checks. The search for plain uploads was stopped after 8 minutes. |
| c7edceb | `--seed 13 --service --replicas 1` | 33 | 162, 16 | 21 s | Passed |

The paused run was a real bug: a request that timed out left its write running and let the run start again.
Before any of these runs, payloads that were built from reading `masking/checks.py` broke its norm checks ([bugs/odd-check-coefficients.md](bugs/odd-check-coefficients.md)).
After that fix, 9 constructions on 3 layouts under 250 challenges each gave 0 acceptances in 6,750. That cannot confirm probabilities of 1e-5 or less.

`budget_exceeded`, `rejected` and a forged proof are provoked by phases of their own. The flood first waited for an assignment, which a round without a quorum
never gives. It now uses a connection of its own and declines assignments, because an open one covers the size of each offer.

## A restore, replaced keys and trees

A restore loses rounds by design, so the checks of one history cannot span it. It therefore runs last, after the first record has passed.
The backup is one replica's directory from before the revocations. The second record has the events up to that backup, and those after the restore.
The checks of a run apply to it unchanged, the bit-exact replay included.

| step | check |
| --- | --- |
| The backup replaces every replica's directory. The aggregators and five of six banks lose their disks, so a quorum would upload for the open round again. | That round is skipped. No round had two sums requested, in either history. |
| The sixth bank keeps its disk. | It gets no work below the round that it has seen. |
| Every bundle gets the backup's `revoked.json`, so only the copies on the coordinators' hosts are current. | No member that was revoked after the backup is served. |
| `rekey` readmits the revoked coordinator, and replaces one bank's key. The coordinators still pin that bank's old key. | The bank's uploads reach an aggregator, and none is merged until the pin is updated. Then one is. |
| Another bank pins the coordinator's old key. | It gets an assignment, and uploads nothing. |

With `--trees`, the operator submits runs without `rounds.count` during the faults, on tables with enough frauds for trees. One must publish an
interim version, grow trees while faults occur, and weight them. Its rounds are replayed like all others.

The check of approvals had let a bank fail a run for any reason if it tried again, which would have hidden an exception in a stage. Now the reason
must be a late computation, within 40 s of a pause of that bank.

Each on 3 cores of a machine whose load was 50 to 150:

| commit | options | faults | rounds, runs | slowest recovery | result |
| --- | --- | --- | --- | --- | --- |
| 31c5426 | `--seed 22 --trees` | 143 | 186, 2 | 86 s | **Failed:** the last 15 rounds took over 120 s, while a second cluster shared its cores. The other checks passed. |
| ec95d0e | `--seed 23 --service` | 119 | 259, 33 | 60 s | Passed, with the restore |
| b4d9b35 | `--seed 24 --replicas 5` | 47 | 113, 1 | over 120 s | **Failed:** repeated stalls, in which one or two replicas did not join, beside the test suite. The searches of masking did not run. |
| 6f9eddb | `--seed 32 --replicas 5`, with the key holders' worker at any quorum | 74 | 114, 1 | over 120 s | **Failed:** one stall. It was stopped in the searches of masking. |
| 6f9eddb | `--seed 31 --service` | | | | No verdict: a scripted bank crashed on a layout without rotated parts. |
| 79df682 | `--seed 33 --trees` | 117 | 236, 4 | 41 s | Passed, with the restore |

Both runs on five replicas had etcd's election timeout of 0.35 s, which 475373c raised to 0.5 s again. Their logs were not kept, but a [later reproduction](bugs/slow-elections-end-generations.md) stalled with 0.5 s too, and shows a cause.
Each also reported one offer that its bank had not stored. In the first, the relay had read the offer after the bank was killed for a rollback, which the check now excuses.

Not checked: `--force-recovery`, logs beyond the 1,024 entries at which checkpoints begin, and fairness between runs. The checks of the restore have failed only on
planted changes of the record, not on a bug in the product.

## The key holders' workers, the migration, and a ten-minute run

**Workers.** They start at a quorum of 10, and the check had 4. `--quorum 10` runs twelve real clients, and a fourth sequence of faults kills or pauses
one worker every 2 to 12 s. The run fails unless it has found a worker for both faults. The replay then shows that every sum was still exact.

**`budget_exceeded` was not provoked by construction.** An aggregator checks `rejected` before the size and the budget. If the flooding bank's hostile
upload had been rejected in the open round, it sent one-byte offers until the timeout. Both first runs on f6df7e14 ended so. That bank now joins only after its flood.

**A starved relay is an undeclared fault.** One event loop carries every link. Each node had a session of its own, and with `sched_autogroup_enabled` Linux
shares a core by session, so the relay got a quarter of a core. In one stall, all replicas lost each other for 2 to 5 s at a time, while their own event loops lagged by at
most 0.4 s. The nodes now run with `nice` in the check's session, and the record has the relay's lags. That stall also showed a cycle in the product
([bugs/slow-elections-end-generations.md](bugs/slow-elections-end-generations.md)). Both changed before the next run on five replicas, so that run does not tell their effects apart.

**Time.** A whole run took 15 to 30 minutes. No limit or fault was changed to shorten it.

| change | by itself |
| --- | --- |
| `--part K N` gives a cluster every N-th kind of the replicas' faults, and all scripted phases | A third records in 279 s. Whole runs took 670 to 942 s, on shared cores. |
| The search for plain uploads looks up its candidates in a dictionary. `np.isin` sorted all markers for each file. | 159 s to 21 s, on two records of similar size |
| The checks run in forked processes | 181 CPU s in 68 s, on four busy cores |

**Migration.** A real bf1bf5d commits some rounds and is killed. This release is then killed in each node's first eight starts, and continues the run under a sixth of
the faults. The relay cannot parse the earlier protocol, so the record begins at the upgrade. It has 13 of the checks; the replay, the outcomes and the private states need the earlier payloads.

Each on 4 cores of a machine whose load was 70 to 240, and shared with another cluster unless stated:

| commit | options | faults | rounds, runs | slowest recovery | result |
| --- | --- | --- | --- | --- | --- |
| f6df7e14 | `--seed 31 --service` | 131 | 289, 38 | over 120 s | **Failed:** the stall above. The other 35 checks passed. |
| f6df7e14 | `--seed 33 --trees --quorum 10` | 139 | 202, 2 | 54 s | **Failed:** banks failed a run 12 times, because a computation took over 6 s, and then rejoined it. The other checks passed. |
| fb4cfcfb | `--seed 34 --service --quorum 10 --part 1 3`, alone | 37 | 125, 13 | 26 s | Passed in 363 s, with the restore |
| 8cc0ffb8 | `--seed 32 --replicas 5` | 104 | 110, 1 | 45 s | Passed, with the restore |
| 8cc0ffb8 | `migration --seed 41` | 28 | 49, 1 | | Passed |
| 62e8f94f | `--seed 35 --trees --quorum 10 --part 2 3` | 54 | 185, 2 | 38 s | **Failed** like seed 33, 15 times |
| a8480b03 | `--seed 36 --service --part 2 3`, alone | 37 | 138, 15 | 31 s | Passed in 384 s, with the restore |
| de39ee73 | `--seed 37 --replicas 5 --quorum 10 --part 3 3` | 62 | 73, 1 | 37 s | Passed, with the restore |
| eaf77ea5 | `--seed 38 --trees --part 1 3` | 32 | 185, 2 | 22 s | **Failed:** a stall of the check's own making. The other checks passed. |
| 31eff155 | The same with the change below, alone | 24 | 204, 2 | 13 s | Passed in 284 s, with the restore |
| 14447d18 | `--seed 40 --service --part 3 3`, alone | 34 | 197, 18 | 9 s | Passed in 349 s, with the restore |

In seed 35, those computations were in the trees' first rounds, which took twelve banks 2 to 6 s at the same time. Later ones took 0.1 s. The limit is twice the check's round timeout of 3 s.

In seed 38, a phase held all but one real bank, so that a quorum needed every scripted one. One of those had just been rejected for the open round, and the product rightly waited.
Such a phase now begins with two rounds without hostile uploads. It also waits for the refusal `stale`.

### Other checks from outside

These used scripts that are not in the repository. Unless stated, they ran on f6df7e14.

| subject | method | result |
| --- | --- | --- |
| Migration | Live clusters of bf1bf5d (3 seeds) and 8324d74 (2) with three coordinators, killed in mid-run. This release was killed 39 times in each, just before or after its n-th rename or fsync. | The old records kept their bytes, no round was skipped or repeated, a masked retraining followed, and the audit passed. |
| Bad payloads | Five patterns at 2, 3 and 10 times the limit in every long part of ten committed layouts of all stages, and eight attacks on the short parts and counters; 25 challenges | At twice the limit, up to 7% passed. Of 11,750 larger ones and 16,250 others, none did. |
| Dropout and regions | `simulate` with 20 banks and 30 masked rounds: 30% dropout in 15 rounds; a region cut off, another killed, and the leader killed at a seal | No abort, no skipped round, and all rounds recomputed. AP was 0.229 without faults, and 0.225 and 0.230 with them (one run each). |
| Cost of masks | `benchmarks.privacy.masking` on three data sets of 60 banks | AP +0.2% to +1.8%. A bank takes 7.8 ms in the median round. The slowest encoding and the slowest masking add up to 12.7 ms. |
| One failing run | Two runs whose column every bank fails to read, and one without its quorum, beside a good one | The good runs finished, and `status` named the causes. |
| Damaged files | Six kinds of damage to each file of an export and of a bank's state | An error or the same scores, in all 72 cases |
| Mixed etcd | One or two of three coordinators with 3.5.16, the others with 3.4.16 | Rounds commit. A newer one never seeded in 15 starts. |
| Scoring kernels (6c2449a7) | 6,008 small tables with booleans, decimals and float codes, and an export with trees | The same bits or the same error as f6df7e14 |
| New merchants (1821562f) | The tables on which recall had been 23% | 100% after one retraining, and AP on old patterns 0.364 and 0.365 |
| Warm starts (334d92d2) | Six banks with 38,000 fraud labels, masked, one seed: three warm starts on the same rows, and one with three new merchants | AP 0.275, and then 0.277 each time; recall 97% |

Found on the way, and fixed since: a bank with no or almost no fraud labels got under 1% of its fraud rate, and now gets 74% to 99%. One with hardly any rows got up to 14 times, and now 0.4 to 0.7 times.
A new rule for subtotals refused cards that are repaid in full. It still does without a declared `id`, and its message names the way out.

### Are the changed tests as strict?

| change | verdict |
| --- | --- |
| The lost-disk `preflight` test passes against the connection reserve, and no longer against the exports' share | Weaker. The budget holds, except beside a client that reconnects at its limit, which is a known issue. |
| A census adopts a key at two thirds | The rule changed. The test has both sides of the new boundary, and keeps the old case for earlier runs. |
| `test_schedule_outlasts...` kills at the second run, and no longer at the second period | As strict: it still waits for that kill. |
| The audit accepts a view of an earlier format | Weaker, but only if another release merged the round and its state, layout and model are equal. It says so. |
| The record check excuses an offer that it reads after the bank's disk was replaced | Sound: the sender was killed before, and has not rejoined. |
| Process tests get five times the failure timeouts | As strict where tried: the test of outages still fails without the outage detector, and the simulation catches a fifth of the takeover wait. |
| A finished run needs a majority for each blob, not one for all | That is what durability needs. |
| A key holder's precomputation no longer counts as a release | Sound: its result stays in that process, and one holder's seeds remove no mask. |
| `test_trusted_rows` runs masked, without its expected failure | Stricter. It is deterministic, and the seed that failed also passes unmasked. |

# Protocol 2

## Method

The operator's commands start 3 coordinators with etcd, 3 aggregators and 6 real clients. Every port is behind a relay that
terminates TLS, holds or slows any direction of any link, parses the banks' WebSockets, keeps their payloads and counts their
ciphertext. Three scripted banks have no meter, join two aggregators at once, and duplicate, race, replay, delay, corrupt and
flood their uploads. The run has the small model, a cohort of 6, a quorum of 4, a 3 s timeout, a staleness limit of 1, and
600 kB in 40 s, so that the budget binds.

Three sequences of faults run at once. Nodes of every role are killed, paused, slowed in processor or link, partitioned and wiped.
Replicas and banks are rolled back. Replicas are also corrupted and lose their witness. Four faults are scripted: one replica is
down while a second restarts; the only intact holder of some rounds is down while a second replica is rolled back; a bank is wiped
right after its receipt; a wiped bank reaches only an aggregator that has missed rounds. Then a bank and an aggregator are revoked
during a partition, everything restarts, the leader is revoked, and the run ends.

| promise | check |
| --- | --- |
| Durability | When a round first reaches a bank, a majority of disks (less one just damaged) has its snapshot and deltas. All logs end as one hash chain. |
| Export | After all damage, the replicas in turn export every round, equal to the recomputed model. |
| At most once | Each merged payload was delivered whole and unrefused for that base. Every state and view is recomputed bit for bit. Age counts from a payload's first assignment. A real client sends other bytes only if the first are stale, or lost at both the bank and the aggregator. |
| A round applies everywhere or nowhere | Proofs name exactly the applied payloads. A client's stored private state is that of its latest applied payload. |
| Committed reads | Each statement and blob is in the chain, and was logged when served. No bank is served a round below one that it has used, across lost disks. |
| Signatures | Every proof verifies with the authority. No client uploads after a proof with one flipped bit. |
| Quorum | At least 4 distinct banks, without abstentions |
| Budget | Sliding windows over a real bank's ciphertext, across lost disks and with its exports, and over any bank's admitted payloads. Grants are used once. |
| Revocation | No later round has a payload by or at a revoked member. The revoked replica gets no later state, and a restart readmits nobody. |
| Privacy | No merchant id, planted amount, category key or bank's TLS key is in what banks sent or in a server's files. |
| Refusals | All 20 reasons of `docs/protocol.md` are provoked, and no other. |
| Progress | No stall of 120 s and no crash. Every real client is merged after the faults, and gets the final model. |

Not checked: that an fsync really precedes an acknowledgement (SIGKILL leaves the page cache), clock skew, 5 replicas, a full disk,
the full model, payloads over 1 MB and sums along the tree, and what can be inferred from updates. Recomputation uses the product's
arithmetic. Windows are 0.5 s short, because the relay timestamps bytes when it reads them.

## Results

On `af3805d`, with up to three runs at once on 5 cores of a shared machine:

| options | seconds | faults | rounds | aborts | offers | fullest window of a real bank | result |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `--seed 11` | 383 | 80 | 124 | 17 | 974 | 562 kB | Passed |
| `--seed 12 --head local` | 422 | 87 | 135 | 20 | 1,153 | 568 kB | Passed |
| `--seed 5 --head local --algorithm fedbio` | 277 | 63 | 328, 1 skipped | 12 | 2,743 | 523 kB | Passed |

Seeds 1, 2 (`local`) and 6 (`global`) passed on earlier commits, with 255 faults in 439 rounds. Four runs failed through mistakes of the check:

| run | report | cause |
| --- | --- | --- |
| Seed 3 | No round was skipped. | It expected a skip of the default algorithm. |
| Seed 5, first run | Two rounds were served with one copy. | It required every earlier state, but each state of FedBiO is a snapshot. It now requires the chain since the last snapshot. |
| The same | A stale payload was merged. | A scripted bank had offered a fresh payload with a false, old attempt, and then the same bytes with the true one. |
| The same, and its second run | No round was skipped (first run only), and `budget_exceeded` was not provoked. | Large norms do not skip quantized segments, and the flood was refused for its base first. |

## Can the checks fail?

Each run makes 36 changes to copies of its record, at least one for each of the 21 checks, and fails if one is missed.

One more run had five bugs in a copy of the product. It reported two: a staleness limit one too high, and a bank that verifies no
signature. It missed three:

| bug | likely reason |
| --- | --- |
| A bank skips its catch-up | Other rules hide it: a bank joins no aggregator without a leader, and the ledger withholds grants. `tests/client/test_lost_disk.py` covers the catch-up itself. |
| The leader counts revoked contributions | The aggregator drops them too. The protocol simulation catches this bug. |
| A skipped round counts as merged | That run skipped no round. The default algorithm declares all its norm limits, so norms cannot make it skip one; hence `--algorithm`. |

## Findings

Random faults found no fault of the product. All three came from reading the code.

| fault | reproduction | now |
| --- | --- | --- |
| **Loss of the whole run within the fault model.** A restarted replica verified only the latest round's blobs before it served, and left the rest to a scrubber that takes over 0.2 s a blob. Since states are deltas, the latest one depends on all of them. | Real processes: after 80 rounds, the blobs of each replica in turn were corrupted, with all three serving in between. No replica could export round 5, and after a restart nothing committed. Two earlier attempts that also corrupted the snapshots lost nothing. | A replica verifies every blob before it serves. The sequence is part of the check. |
| **A wiped bank could exceed its budget.** A payload sent into a cut link reaches no ledger, and its grant was closed as unused. | On the state machines, in `tests/protocol/test_bank_session.py` | An assigned grant stays charged until it is answered, and is charged in full otherwise. |
| **Exports during a run were not metered.** Each had an empty meter of its own. | By reading; `tests/client/test_meter.py` has the new rule. | They share a stored meter with 0.25% of the budget plus 6 kB, which the client leaves unused. One meter for both would need a lock between processes on the upload path. |

Left as they are: `preflight` sends about 2 kB to each aggregator outside the bank's meters. A bank that loses its disk may send a second
payload once the aggregator with the first has restarted; only one can be merged. Reading staged writes, the witness, the grants in
the commit and the bank's deferred fsync found no further fault.

## Are the changed fault tests as strict as in 8a9433c?

| change | verdict |
| --- | --- |
| The simulation did not check the private state of a bank with a restored disk | Weaker; mended |
| It no longer required a failed sum or a pruned ledger entry, and no longer isolated an aggregator right after an assignment | Weaker; mended |
| `test_blobs_are_replicated_repaired_and_pruned` no longer asserted who acknowledged | Weaker; mended |
| `benchmarks.cluster.failover` no longer failed on aborts or repeated uploads | Weaker; mended |
| The protocol simulation no longer counts copies, and half of its mixed schedules have one replica | The consensus simulation counts them on the real code. |
| The campaign's budget is 700 kB instead of 150 kB in 21 s | As strict. In one run of `benchmarks.cluster.traffic` with 6 banks and 40 rounds, the fullest windows had 0.76 to 0.94 of the budget, against 0.73 to 0.83 recorded for protocol 1. Each bank sends 2.4 to 2.7 budgets in all. |
| Larger budgets in `tests/guards` and in the audit's planted violation | As strict: the same assertions, with larger uploads |

# Protocol 1

The rest is the record of the earlier check, which had 16 checks and did not cover revocation, privacy or lost disks of banks.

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
