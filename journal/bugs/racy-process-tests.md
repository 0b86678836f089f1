# Tests failed on processes that were exiting, or not yet stopped

**Found by** CI, which failed one of 4,831 tests with `psutil.ZombieProcess`, and by a reviewer (a model) who read the tests for the same kind.

**Causes and fixes.**

| Cause | Fix |
| --- | --- |
| A process exited between two psutil calls, such as `status` and `cmdline`. | `tests/support/processes.py` makes each such query, and catches `NoSuchProcess`. |
| SIGSTOP is asynchronous, so a copy of a state directory could begin while a thread still renamed files. | `pause_process` waits until every thread has stopped. |
| A test compared the worker's children before and after, although an earlier test's child could exit meanwhile. | It asserts that there is no new child. |
| Five seconds without a grant counted as an exhausted budget. | That timeout applies only once half of the budget is spent. The asserted bounds are unchanged. |
| `/proc/net/tcp` is no snapshot, and can list a connection twice. | Connections are counted by their remote address. |
| Playwright waits 5 s by default. | The default is 60 s. No browser test is about speed. |

The failures that the system caused have their own files: [slow servers taken for dead](slow-taken-for-dead.md),
[rounds without a sum](round-without-sum-counts.md) and [secret factors](secret-factors-decide-trees.md).

**Still weaker than they should be.** Every server process of a test has the product's timeouts again, and the fixture `long_timeouts` is gone.
The replicas that share the event loop of a test in `tests/replication` still have longer ones.
