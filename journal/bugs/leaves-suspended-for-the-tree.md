# Healthy leaves were suspended as slower than the root

**Found by.** A scale test (a model), once, with 600 uploads of 705 kB.

**Symptom.** The leader suspended both leaves, and their banks moved to the root, which was then saturated.

**Cause.** Large views pass down the tree. A leaf gets its view over the link on which the root also serves its own banks, so its banks can start as
late as the root's finish. The comparison of the aggregators' times took that for a fault of the leaf. This is the reading of the code and of that run's
report; the run was not repeated.

**Fix.** If views pass down the tree, the time of an aggregator that is nearer the leader is scaled to the same number of transfers. Two leaves are still compared
as before, and so is a root that is slower than its leaves.

**Cost.** An only leaf must be twice as late before it is suspended for lateness.

**Test.** `test_leaves_are_not_suspended_for_the_time_that_a_large_view_takes_through_the_root` in `tests/protocol/test_health.py`, which failed before.
