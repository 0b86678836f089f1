# The banks' secret factors decided whether a run of 8324d74 grew trees

**Found by** a developer (a model), from one failure of `test_unfinished_run_resumes_and_passes_the_audit[mid_training]`.

**Symptom.** The resumed run grew no trees, and had an average precision of 0.28 for 0.59. By calculation, that happens in 2% of its runs.

**Cause.** Such a run needs 2,000 fraud labels for trees. The banks had about 3,400, but each reports its count times a secret factor, and
the mean logarithm came out at 6.0 for a true 6.63, against a limit of 6.10.

**Fix.** That limit now applies to the estimate plus two standard errors. The test is unchanged. New runs need only 250, and keep their rule.
The audit cannot recompute the decision of a round of 8324d74 within that margin, as it cannot recompute that release's training rounds.

**Test.** `tests/stages/test_tree_schedule.py`.
