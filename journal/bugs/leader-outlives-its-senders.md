# A leader went on after its sender tasks had failed

**Found by.** A lead from reading the code (a model).

**How it showed.** Only with an injected `MemoryError` in the simulation: the leader stayed, and committed nothing in
the next 10 s. It was not seen on real processes.

**Cause.** Nobody awaits the tasks that send writes to the followers, and `Leadership._start_task` discarded every
exception other than a storage error.

**Fix.** Any exception in such a task ends the epoch, and is logged as its reason. The cost is one election.

**Test.** `tests/simulation/test_background_failures.py`.
