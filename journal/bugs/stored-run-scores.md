# A stored run of 8a9433c exported other scores

Found by the independent tester of the operator's tools (a model); the private heads by acceptance checks (by a model).

**Symptom.** After the upgrade, a bank's export of the same round scored 6 to 11% higher with a global head. With private heads, one of
three banks fell from an average precision of 0.226 to 0.159.

**Cause.** 8a9433c stored no fitted head, so the export fitted one with the present methods. Their calibration leaves out the rows that
are now held out, and their fit ignores the bank's stored residual.

**Fix.** A round of format version 1 is personalized and calibrated as that release did it, with the run's options
(`training/migration/heads.py`). The first attempt drew its batches from the present cache, and single scores of a private head were still off by
8%. That release's shuffle was seeded, so `training/migration/rows.py` recomputes it from the labels. On three generated banks of up to
320,000 rows, with two options changed, no score then differed by more than a relative 2.1e-6.

**Cost.** The first export of such a round reads the bank's tables twice.

**Limit.** A head that 9d71605 has fitted and stored stays in use; delete it from `heads/` for the original scores.

**Tests.** `test_bank_exports_the_scores_that_it_stored` in `tests/training/test_migration.py`, and the finished stages of
`tests/lifecycle/test_upgrade_from_8a9433c.py`.
