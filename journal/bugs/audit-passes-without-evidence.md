# `audit` passed without the servers' evidence

**Found by.** Independent tester of access guards and the audit (a model).

**How it showed.** It exited with 0 when two of three replica directories were empty and no server had an event log. No
line named what was unchecked.

**Cause.** Only the existence of a replica's directory was checked, and a server's missing log counted as a log without
events.

**Fix.** Each replica without records, blobs or a log is named, and a majority of them makes the verdict inconclusive.
So does the lack of all aggregators' logs. Rounds whose acknowledgements or commit time no log has are named too.

**Test.** `test_empty_replica_directories_are_inconclusive` and `test_missing_event_log_of_a_server_is_named` in
`tests/audit/test_evidence.py`.
