# A run went on after `pause` had answered

**Found by.** Independent tester (a model), in a record of answers and commits under faults.

**How it showed.** `run pause` timed out, and its retry answered "paused, last round 3". The run then committed rounds 4 to 7.

**Cause.** The request's handler is cancelled when its client disconnects. The write of the status went on, but the handler's `finally` had already
allowed the run to start again, and it did, because its stored status was still `running`. The retry found it `paused`, and stopped nothing.

**Fix.** Once a run is stopped, the write and the release of the run are one task that no caller can cancel. `cancel` had the same fault.

**Test.** `test_pause_holds_although_its_request_timed_out_during_the_write` in `tests/coordinator/test_service.py`. Its first version retried before
the write had landed, and passed without the fix.
