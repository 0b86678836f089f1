# A scheduler apart from each run's round machine

**Problem.** `Leader` had 829 lines and one set of attributes for the ledger, the aggregators, the open round and the status.
`AggregatorCore` mixed grants and byte counts with the open round's contributions. A second run had nowhere to live.

**Options.**

| option | result |
| --- | --- |
| One `Leader` for each run | Not built. Each would fold its own ledger and suspend aggregators by itself, and a bank would have one budget for each run. |
| A `Scheduler` that owns the machines and calls them | Not built. The machines need the ledger and the members in almost every step, so the two would import each other. |
| Machines that use a `Scheduler`, and a `Leader` that joins both | Chosen. The scheduler knows no run's settings. The order of runs will be the order in which `Leader.advance` calls the machines. |

The machine's own parts are `OpenRound` (soft state), `GrantPlanner` and `SumTracker`. The first two take their `Policy` as an
argument, so that a stage can get its own cohort. The largest file has 327 lines. At an aggregator, `RoundCollector` holds
what belongs to a run; grants stay in `AggregatorCore`, because a bank works on one grant at a time.

**Evidence.** `benchmarks.history_digests` hashes all that the observer records in a schedule, and the time of every timer of
every process. Two executions at one commit gave equal digests (45 of 45, with `PYTHONHASHSEED=0`).

| change | schedules | equal digests |
| --- | --- | --- |
| The split | 400 `mixed`, and 60 each of `failover`, `aggregator_loss` and `revocation` | 580 of 580 |
| The split, [ledger format 3](bugs/grant-expiry-follows-settings.md) and [opaque entries](opaque-log-entries.md) | Those, and 50 of each of the five consensus scripts | 830 of 830 |

The second row needed a temporary edit. The simulation derives transfer times from the length of a write, and format 3 is longer.
For the comparison, entries were stored and hashed without the two new fields, which the migration then filled in again.

Of the 21 planted bugs, 12 named code that moved or changed. All 21 are caught, the latest at seed 130.

**What concurrent runs still need.**

- `Report` and `Directive` describe one run, so `Leader` has one machine and `AggregatorCore` one collector.
- A run's attempt is in its latest ledger entry. While that run is paused, other runs' writes delete the entry after one window.
  The attempt then needs a key of its own.
- Entries expire in order. A run with long timeouts therefore delays the release of other runs' unclosed grants, which is safe.
- Nothing keeps two runs from granting one bank at the same time. That test belongs in `GrantPlanner._create_availability_test`.
