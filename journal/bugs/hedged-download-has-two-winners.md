# A hedged download failed an assertion

**Found by.** The independent tester of faults (a model).

**Symptom.** With one follower down, an aggregator's download that took about 0.4 s raised `AssertionError`. The waiting banks lost their
connections and reconnected.

**Cause.** In Python 3.11, the undocumented `staggered_race` can lose the cancellation of a source that starts just as another wins.

**Fix.** `Upstream` starts the sources itself, waits with `asyncio.wait`, and takes any verified result.

**Test.** `test_source_that_fails_while_another_succeeds_loses_no_download` in `tests/aggregator/test_upstream.py`.
