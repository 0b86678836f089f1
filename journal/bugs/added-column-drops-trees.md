# An appended category deleted the trees, and that version was promoted

**Finder.** An independent tester (a model).

**Symptom.** `--parent current` with one more categorical column took AP from 0.23 to 0.10. The version became current with "loss +0.0000".

**Cause.** Four decisions, each harmless alone. Adapting the parent removed its trees. The row sketch ignores categories, so the run was frozen, and a frozen
run grows no trees. A baseline with other columns was left out. The promotion then took the inner comparison of the two *networks* for one of the versions.

**Fix.**

- Only the step `baseline` decides a promotion. The baseline gets the appended columns in the same way as the parent.
- Trees are renumbered for the new columns and ids, instead of removed.
- An appended column makes all rows new, so the run restarts and learns it. So does another `source` or `label_delay_days`. Repaired categories and legitimate
  rows still count as fitted, and need a cold start.
- Trees that a run cannot read, those of a bank's export or of a replaced key, leave their weight in the state. Even a frozen run then grows new ones.
- New trees that cannot be weighted, for lack of frauds, no longer delete the parent's.

The reported case now goes from 0.236 to 0.238.

**Cost.** A run with an appended category is a whole restart. A run of an earlier release that is still in progress has no such baseline, and needs `model promote`.
"Found worse" now needs a loss of over 0.001 nats: the folds of the entity statistics change with the columns, which made a kept parent significantly worse than itself by less than that.
That margin first applied to the lower bound of the interval. A record check with five replicas then saw a loss of 0.029 (0.0008 to 0.058) promoted, so it now applies to the estimate
(`test_significant_loss_is_accepted_only_if_it_is_negligible`).

**Test.** `tests/benchmarks/test_retraining.py`, `tests/training/test_added_columns.py`, `tests/runs/test_versions.py`, `tests/stages/test_mixture.py`.
