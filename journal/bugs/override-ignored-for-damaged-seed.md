# The override had no effect on a damaged seed

**Found by.** Independent tester of the fixes to replication (a model).

**How it showed.** One replica was gone, and the newest disk had a damaged blob of an unacknowledged round. Both others kept
waiting, although they had `--force-recovery`.

**Cause.** The gate counted the damaged disk as wiped, and also dropped the trust that the operator had given it.

**Fix.** It counts as a wiped disk with the override.

**Test.** `test_override_recovers_from_a_damaged_seed_without_the_third_replica` in `tests/simulation/test_damaged_disks.py`. Its
first version sometimes left out the only other holder of a logged round. That case is
override-waits-for-damaged-round.md.
