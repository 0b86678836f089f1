# A client with a full disk printed tracebacks and named no directory

**Found by.** The independent tester of the clients (a model), as a lead.

**Symptom.** With its state directory on a full file system, the client printed a traceback for each event that it could not log, and
ended with "[Errno 28] No space left on device". It resumed once there was space.

**Cause.** `logging` prints a traceback for each failed record, and the `OSError` of a write has no path.

**Fix.** Every process warns once that it drops events. The client's error names its directory and the remedy. It still exits with 1:
it must not send bytes or a payload that it cannot store, and systemd starts it again.

**Test.** `tests/client/test_full_disk.py`.
