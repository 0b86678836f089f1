# One damaged commit log crashed `export`

Found by the independent tester of the operator's tools (a model).

**Symptom.** A traceback, although two replicas were intact.

**Cause.** `read_committed_model` decoded every replica's log and handled no error. It did not check the hash chain either.

**Fix.** It takes the longest intact hash chain. If a damaged log has more lines than that, the latest round is unknown, and the error names the file.

**Test.** `test_export_needs_one_intact_commit_log` in `tests/lifecycle/test_stored_files.py`.
