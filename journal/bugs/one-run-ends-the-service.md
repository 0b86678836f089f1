# A fault of one run ended every leader, or the run for good

Found by independent testers and a reviewer (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| Resuming a `--parent-run` run after 64 others had ended made each leader exit, also after restarts. | Each start looked up the parent, which stays listed only until round 0. Nothing caught an error in starting a run. | Only round 0 looks it up. Any exception in a start fails that run. |
| A run whose states were gone stayed `running` for good, and held a slot. | Every failed read was retried, without a visible cause. | A blob that every replica lacks fails the run. Other failed reads are retried, and `status` shows their cause. |
| Setting `name` after the upgrade of a finished run ended the leader with a `KeyError`. | The old records have no name, so the bundle passed the check, and its id was not among the stored runs. | The bundle is also compared with the imported entry, and refused with status 2. |
| About 1 in 100 runs that were paused during round 0 failed at every resume. | The pause cancelled the task, but not its write. The stream was then in the log and not in the store, was taken for an ended run, and lost its masking secret. | The two are compared only while no write of the store is in flight. |
| `--parent-run` accepted an unfit parent. | The submission checked only versions. | It reads the parent as round 0 does. |
| `--every 1M` meant every minute. | The period was converted to lower case. | A leading `M` is refused as ambiguous. |
| A run that was due at a takeover planned for the whole budget. | Round 0 ran before the ledger was loaded. | It waits for that. |
| After a forced recovery, a live replica never found the next run. | Its index counted streams by position. | It compares their ids. |
| A step that died after 30 s ended each leader again and again. | Its trial in a child process counted as passed after 30 s. | The 30 s start again while the child computes. A second trial without a result fails the run. |
| A pause and a resume could make the coordinator fork. | The marker of a step that still ran in a thread was taken for a crash. | The process counts its own calls. |

**Cost.** A submission with `--parent-run` of an unfinished run loads that run's state once more.

**Tests.** `tests/coordinator/test_run_service.py`, `test_crash_guard.py`, `test_imported_run_is_refused_under_another_name`,
`test_invalid_specs_are_refused_and_a_cold_run_is_compared_with_the_current_version` and `test_invalid_period_is_refused`.
