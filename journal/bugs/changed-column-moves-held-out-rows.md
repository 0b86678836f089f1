# An appended or shifted column moved the held-out rows

**Finder.** An independent tester (a model).

**Symptom.** After a numeric column was appended, or the account's age had risen by a day, better versions were "found worse" by 0.03 to 0.07 nats. Without `id`,
`evaluate --data` also read rows that the parent had trained on.

**Cause.** The held-out noisy rows were a hash of all numeric values and the label, even with `id`. After any change, the current version had fitted 92% of them.
A second tester saw the same after an upgrade from 8324d74 with `time`, because whole hours had since replaced single rows.

**Fix.** A split now belongs to a series.

- With `id`, a new series hashes only that, or holds out whole hours with `time`. The hash is that of the validation table, so a reviewed training row is not fitted as a trusted row while it is held out as a noisy one.
- A record stores its side under that rule and under 8324d74's, and the model's scaling says which holds. A cold start takes the rule of its baseline, so stored series keep theirs.
- The leader writes into a run's schema which columns the earlier model's split had. Appended columns, or a newly declared `time`, then count in neither split.
- Two models whose rules or columns differ are not compared, instead of compared wrongly. A warm start that drops `time` is the exception: it cannot have the
  earlier rows, and was never promoted however much better. Its comparison can only favor the current version.

**A regression.** The first version checked a submission's parent under the schema without that field, and so refused every later `--parent current`. A tester found it.

**Hours.** The same tester saw rows move when a table grew past 100 hours: an hour with over 1% of the rows was split by row. The limit is now 10%, which only a table of about
a day exceeds. Without any limit, a table whose rows share one time would be held out whole or not at all.

**Options not taken.** The index could store a flag for every prefix of the columns, but each needs a sort of all records, on the path of a run's start. The validation table's split
cannot be computed from the index at all. A stored series could move to ids by holding out both sets for a run, but its tables and its frozen descendants have fitted the new rows.

**Limits.** Where values decide, a changed value still moves its row: nothing else identifies it. That includes stored series with `id`, whose earlier values are gone.
A second attempt found no fix. A rule that no single column's change can move is constant, since single changes lead from any row to any other. Categories alone would hold out whole cards, and let a bank's private values
decide its uploads. Matching rows against the previous index would make the split depend on a cache, which `evaluate` and a restored bank lack. Nor can the comparison notice the move: a current version that has fitted the held-out rows
looks like one that overfits less than its challenger, and the gap of 0.03 to 0.07 nats is about the standard error of an unpaired test on 500 frauds. The error keeps the current version, and never promotes a worse one.

**Cost.** Indexing a training table also decodes its id column, if the schema declares one. A stored series does not get the protection
of whole hours against bursts, until it starts under a new name.

**Test.** `tests/data/test_stable_splits.py`, `tests/stages/test_baseline.py`, `tests/runs/test_parents.py`, `tests/benchmarks/test_retraining.py`.
