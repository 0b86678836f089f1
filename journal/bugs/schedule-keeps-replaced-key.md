# Replacing the category key stopped schedules and warm starts

Found by two independent testers and a reviewer (models). In each case a run stayed at round 0 for good, and the banks were told to reinstall the key
that a departed bank knows.

| Trigger | Cause | Fix |
| --- | --- | --- |
| A schedule was submitted with `category_key_fingerprint`. | A declared fingerprint was kept for good. | The entry stores the bundle's fingerprint at the submission. A declared key holds only until that changes. |
| The key was replaced in the downtime of the upgrade from bf1bf5d. | The imported spec took the new fingerprint, so the parent seemed to have it. | The parent's fingerprint is read from its round 0. If that has none, or the run's key is declared, the model's own decides. |
| A period began after the banks had the new key, and before the coordinators' restart. | Round 0 had committed the earlier key, and nothing ended the run. | A leader fails a submitted run that has yet to take its census under a key that its bundle has replaced. |

**Cost.** If banks have an undeclared key of their own, the first run from an imported model treats that key as replaced. During a rolling restart, a
leader with the earlier bundle can fail a run that has just begun under the new key; `run resume` continues it.

**Tests.** `test_key_that_a_schedule_declares_holds_until_that_of_the_bundle_is_replaced`,
`test_parent_that_an_earlier_release_trained_may_have_another_key_than_its_imported_spec` and
`test_schedule_follows_a_new_category_key_and_a_run_adds_a_column`. The first tester's script needed one import changed, for a moved module.
