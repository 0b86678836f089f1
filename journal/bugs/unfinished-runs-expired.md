# `finished_runs` deleted the states of unfinished runs

Found by three independent testers (models).

**Symptoms.** With `finished_runs = 2`:

- A run that paused at its interim version lost 49 of its 50 states on every replica once two other runs had finished. `audit` exited with 0.
- Setting it deleted the early states of an extended run that was still running.
- After raising it, every replica was "fetching" for good.
- An expired run's final model did not export, and extending that run left it `running` for good.

**Cause.** Each replica inferred the end of a run from `record.model`, and applied its own setting while it replayed the log. An interim version and
an extended run's earlier end have a model too. Nothing recorded the deletion.

**Fix.** The leader names each expired run in a replicated key (`coordinator/run_expiry.py`), and `LogIndex` releases only those. It names a run only
if that is finished and no run has yet to read it as a parent (`runs/retention.py`). The same key refuses the extension. `export` falls back on the
record's model. `audit` no longer excuses the missing states of a run at its interim version.

8324d74 left no record of its deletions. `LogIndex.list_optional_blobs` replays its rule on the entries from before the upgrade: those states are kept
and fetched where they exist, and otherwise do not count as missing.

A second tester (a model) found that `audit` blamed an expired run whose round 0 a kept run shares, since it looked only for that state. It now also
looks for the last deleted one. Another found that a refused extension loaded deleted states if the run had an abandoned round, which does not count.

**Rejected.** A field in the next commit record is simpler, because the index then follows from the log alone. But an idle service commits nothing,
so setting `finished_runs` would not free a full disk. One key a run would break the stated bound on keys; each key holds 256 runs.

**Cost.** One write for each expired run, and 40 bytes of it in the mirror for good. The mirror's format is 4, so 8324d74 refuses the directory. Another
tester had seen it open this release's directory and fail every unfinished run.

**Tests.** `tests/replication/test_expiries.py`, `tests/runs/test_retention.py`, `tests/replication/test_finished_runs.py`, and the `expiry` script of
the consensus simulation.

**The audit again.** It inferred from `rounds.count` that a run had finished. A first run that began without a count, was ended by one, expired, and had it raised then looked like one at its
interim version, and its deleted states were reported as lost. The audit now reads the expiries from the replicas' mirrors (`tests/audit/test_expiry_writes.py`).
