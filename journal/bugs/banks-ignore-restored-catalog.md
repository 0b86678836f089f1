# After a restore, banks kept the lost version and refused the schedule's run

Found by an independent tester (a model).

**Symptoms.** All banks went on scoring with a version that the restore had lost, and `model promote` changed nothing. If a run had finished since
the backup, `status` called the connected banks missing. A schedule repeated a period's run id, which every bank refused, so retraining stopped.

**Cause.** A bank kept the catalog with the highest revision, and a restored leader raised its revision only at the next change. In the bank's
catalog the run was finished, so it did not enroll, and no aggregator learned its round. A scheduled run's id depended only on its period.

**Fix.** A leader stores the replicas' history id before it publishes, and the catalog lists the latest eight. A catalog supersedes those of the
histories that it continues, whatever the clocks say. A scheduled run's id includes the time of its submission.

A run that was queued in the backup begins again under its id, with another stream. A following bank now sets its progress in the lost execution
aside. Giving such runs new ids was rejected: a reboot of all replicas looks like a restore, and would rename every queued run.

A second tester (a model) found one more use of the order of numbers: beside the exports of lost versions, a new version looked rolled back, so a head of
a half-written table was never fitted again. Only versions that the catalog does not show to be lost count now (`tests/client/test_lost_versions.py`).

**After a reboot between backup and restore,** neither history continues the other, so the revision decided, which follows the wall clock. If the lost leader's clock
was ahead, or the restored one's behind, the banks kept the lost version. No rule at the bank can settle that: one that holds the lost catalog and receives the live one sees the
same as one that holds the live catalog and meets an aggregator that was not restarted. Only a leader knows that it is live. A bank that keeps its catalog against one of a forked
history therefore returns it, with its signature, on the path of lost revocations. The leader stores a higher revision. A replay changes nothing, and no bank can forge a revision.

**Limits.** That needs the certificate of the lost catalog's signer to be valid.

**`status` named no lost finished runs or versions,** because no restored server knows of them. A bank now also returns its catalog when one of another history lacks a result that it lists. The leader compares it with the log,
and stores what is lost (`runs/losses.py`, `tests/runs/test_losses.py`). A bank that was away during a reboot may send one catalog of a few kB for nothing. Results that no catalog lists any more stay unnamed.

**Cost.** One write and one catalog for each bank after a reboot of a majority; up to 140 bytes in the catalog.

**Tests.** `test_bank_orders_catalogs_by_history_and_then_by_revision`, `test_restored_leader_supersedes_the_lost_catalog_without_a_change_of_the_runs`,
`test_period_that_a_restore_repeats_gets_another_id`,
`test_banks_leave_a_lost_version_whose_leader_had_a_clock_that_was_ahead`, and
`test_banks_follow_restored_replicas_to_their_version_and_into_a_run_that_begins_again`.
