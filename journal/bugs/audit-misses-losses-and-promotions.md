# The audit missed lost states and models, and wrong promotions

**Found by** a reviewer, an independent tester (models) and the developers.

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| With `retention.finished_runs` set, it exited with 0 after any finished run had lost its states, also the latest. | The setting excused every finished run, as was needed for 8324d74. | For this release's runs, a mirror must list the run as expired. It is read after the blobs, so that a running service can expire a run meanwhile. | `test_expired_run_is_no_loss_after_the_count_that_ended_it_was_raised` |
| It exited with 0 after the model of an interim version, or of one before an extension, was lost. | Of old rounds it checked only the states. | It checks every model. | `test_lost_model_of_an_earlier_version_is_a_loss` |
| It recomputed the metrics, but did not check the promotion that followed from them. | No file said whether a run or the operator had made a version current. | The leader logs `version_promoted`, and the audit restates the rule's necessary conditions. | `test_promotion_is_checked_against_the_metrics_of_its_run` |
| A live audit reported the states of a run that expired meanwhile as lost. | It read the expiries before the blobs. | It reads them afterwards. | `test_run_that_expires_during_the_audit_is_no_loss` |
| With `retention.payloads`, it exited with 3 once a run had expired. | It required a recomputed round of every run. | An expired run is listed as not recomputed. | `test_expired_run_is_not_recomputed_and_leaves_the_verdict_conclusive` |
| After an aggregator's power loss, it did not say that receipts were missing. | It checked only those that it found. | It names the rounds. | `test_receipts_that_a_power_loss_has_removed_are_named` |

Cutting the event logs of a record with 20 reboots at random, for each process of each role, gave no false violation in eight trials.

**Limits.** Without the mirrors, the setting still excuses a finished run, which is listed as not checked. A promotion whose event is lost is not checked, and neither is a version that wrongly did not become current.

**Cost.** One event for each promotion by a run.
