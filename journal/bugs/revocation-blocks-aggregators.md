# On slow disks, a revocation stopped all aggregators at once

**Found by.** The developers, with an fsync of 2 s at three aggregators.

**Symptom.** Rounds of 0.4 s were unaffected until `provision revoke`. Then commits paused for 8 to 9 s, the leader resigned, and every bank's connection timed out.

**Cause.** An aggregator wrote its list, the bundle's list and the proof in its event loop, each with two fsyncs.

**Fix.** The revocation applies at once, and one thread writes those files in order. A clean stop waits for it. An aggregator that is killed before that learns the revocation again before it serves.
In the same case, the rounds after the revocation took no longer than those before it.

**Test.** `tests/aggregator/test_slow_disk.py`.
