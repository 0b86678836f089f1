# A client that follows every run

## Problem

A client knew one run, from its bundle, and exited with it. The next run took five steps at each bank. A bank must now work on up to four runs under one
budget, decide by itself what it runs, and always have the current model, for a year without a restart.

## Structure

| part | job |
| --- | --- |
| `Session` | One connection, the meter's catch-up and the catalog. It queues each notice for its run, and declines an assignment whose run has gone. |
| `Worker` | The rounds of one run. A client without `--follow` has one, and sends `Join` and `Enroll` together, so it needs no added round trip. |
| `Follower` | Derives a set of jobs from the catalog and the approvals, and keeps one task for each. A changed approval or version cancels a task; there is no other transition. |
| `VersionInstaller`, `ModelStore` | A version's export, and the link `current` |

| decision | rejected | why |
| --- | --- | --- |
| A task for each run | One loop over all notices | A catalog or a `Finished` would wait for another run's computation. |
| Built-in models compute in threads, and each custom one in a process | A process for each run; threads for all | A process costs 180 MB and 2 s of imports, which is the whole time allowed for a join. In a thread, a custom model's crash ended all runs, and its hang could not be ended. |
| The bundle's run stays in the state directory; others are in `runs/ID` | Moving it there too | A move needs a migration that survives a kill at each step, and changes documented paths. |
| A cache directory for each schema | One directory that keeps the newest cache of three other schemas | An indexer deletes what it does not know to be in use, and two now run at once. |
| The head is fitted in a child process of low priority | A thread | `use_complete_index` holds the indexer's lock for the whole fit, so rounds with that schema would stop. The child costs 2 to 4 s for a small model, and may index a changed table a second time. |
| `current` is a link | Replacing the files | Two files cannot be replaced by one rename. |
| 10 exports, and the heads of 400 runs | Every export | 5M parameters in both forms are about 40 MB, or by extrapolation 15 GB a year. An export that is rebuilt from its head gives the same scores. |
| Only the current version is exported | Every listed one | A rejected challenger would cost a fit at every bank. Its private state is kept for a promotion. |

## Isolation

- **A stuck computation.** A bank has one open assignment, so a thread that never returns stopped all runs. After the lifetime of its grant, when its payload would be stale anyway, the bank declines,
  and refuses that run until the thread ends. With other runs, it also does so 10 s after the round's `Cancellation`. Declining at once and staying enrolled was rejected: a slow bank's
  computations would pile up. If every bank hangs, nothing cancels the round, and the other runs waited for 6 minutes. So a custom model's process is killed after it has
  kept other runs waiting for 15 s. The limit doubles with each timeout, so a model that is merely slow gets through, and the pause after it leaves the others five sixths of the bank. Built-in models have no such
  limit: on an overloaded machine it would discard honest work.
- **A run that breaks the connection.** An invalid notice ends the channel, which all runs share. After three in a row, the run fails instead.
- **Error messages stay at the bank.** They quote cells and paths. The leader gets the step and the type of the error.

## Approval

An approval by run id would need an action for each period of a schedule. A general one would let one unmasked baseline open all later runs. So `approve` allows a model, unmasked stages and a small cohort for one
name, and columns for all names. A finished model needs only its columns and its code approved, because fitting a head uploads nothing. The export process checks the model's own header too.

The bank also checks each round's layout against the policy, so a spec that says "masked" binds the leader. Without an `[approval]` table, the bundle's own run is exempt: an earlier release may have begun it
unmasked, and the bundle does not say so.

`min_bank_count` is 3, since either bank of a sum of two can compute the other's upload. It is the bundle's quorum if that is smaller: otherwise a run of one to three banks would not commit where it did before.

## Secrets of a masked upload

Batches, rounding and masks come from new random secrets in each computation, and only the finished upload is stored. Deriving them from a stored key, the run and the round would repeat a bank's batches when a restored
deployment repeats a round.

## Measurements

One bank with 1,500 rows, the `small` model, one coordinator and two aggregators on three shared cores; 60 runs of four rounds, each promoted; new tables before every second run.

| | result |
| --- | --- |
| From the submission to the bank's catch-up, with unchanged tables | 0.18 to 0.31 s |
| The same with tables that were written just before, without a marker | 5.3 to 6.6 s, the wait for their writer |
| From the promotion to the switch of `current` | 2.0 to 4.3 s |
| Resident memory after runs 6, 30 and 60 | 189, 191 and 192 MB |
| State directory | 100 kB more for each run, until 400 runs and the rotation of the event log bound it |

Four of the joins with unchanged tables took 1.3 to 2.1 s, and are not in the first row. The catalog had named a spec before the coordinator served it, and the client took that for a failure of the run and waited.
It now asks again after 0.1 s.

**Wrong guess.** `get_index` was meant to give each run the newest rows. It serves the previous index during a background build, so round 1 would have counted the previous day's categories. A run now begins with
`get_newest_index`.
