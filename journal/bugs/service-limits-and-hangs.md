# Stalls of the run service and its clients

Found by independent testers and a reviewer (models).

| Symptom | Cause | Fix | Test |
| --- | --- | --- | --- |
| After a run with `timeout_seconds = 86400`, another run waited three days for the budget of lost grants. | Grants expired only with their ledger entry, and entries only in order. | Each grant expires at its own time. An entry whose grants are closed and whose round has ended leaves after one window. | `tests/protocol/test_shared_ledger.py` |
| 16,000 bank names of 200 bytes ended each leader. | The selection groups were one write of over 3 MiB. | A large value is written in parts, and one write then switches to them. | `test_selection_groups_above_the_limit_of_one_write_are_replaced_whole` |
| `provision` accepted 10,000 columns with a cohort of 1,024, and the coordinator then exited: round 1 needs 48 MB. | A sum of more banks needs wider words, and the manual gave only the size for a cohort of 60. | `provision` plans round 1 of a wide schema, and refuses it with the remedies. The upload is no smaller. | `tests/provisioning/test_first_upload.py` |
| A bank installed nothing while versions arrived faster than it exported them. | Each version cancelled the running export. | The export after a cancelled one outlasts newer versions for up to 15 minutes. A rollback still cancels it. | `tests/client/test_export_order.py` |
| SIGTERM never ended a coordinator with a hung merge, and such merges could use up its threads. | The interpreter waits for its threads, and the pool had four more than the cores. | The process ends 5 s after the coordinator has stopped. The pool can grow to 256 threads. | `test_banks_score_with_the_network_while_the_trees_grow_and_a_hung_merge_is_cancelled` (SIGTERM only) |
| A client without `--follow` exited for good when its run failed, so a resumed run lacked its quorum. | A failure was taken for final. | It waits. Only `simulate`, which has no operator, still ends. | `test_client_waits_for_a_failed_run_and_exits_for_a_cancelled_one` |
| One failed fsync at a bank failed every later write. | The failed result was kept. | It is raised once. | `test_write_after_a_failed_sync_succeeds` |

An unexpected exception in an index, a download or an export also no longer ends a following client.

**Entries behind a lost grant.** A long-lived grant that was lost, or of a paused round, still kept all later ledger entries stored until it expired. Deleting out of order would let a new
leader reopen the grants that a deleted entry had closed. An entry now leaves out of order unless it closed an unexpired grant of an entry that is still stored. So only the entries that
continue the long-lived run's own grants stay (`test_stored_entries_give_a_new_leader_the_open_grants_that_the_previous_one_had`).
