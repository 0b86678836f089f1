# One damaged file or hung disk at the seed blocked the healthy majority

**Found by.** Independent tester of replication (a model).

**How it showed.** After a crash of all, the newest disk had a damaged blob of an unacknowledged round, or one read on it
never returned. That replica stayed `seeding`, and the others waited for it. A record that the seed had lost, and that its
peers had only in their mirrors, did the same.

**Cause.** The gate chose the seed by position alone, and seeding had no way out.

**Fix.** A seed that cannot obtain its data for 4 s reports its disk as damaged. The gate counts that disk as wiped, so the
larger recovery quorum applies, and only if another disk has every round in its log. A seed with a hung disk withdraws. A
chosen seed that does not begin within 4 s counts as unreachable, and the rest must be a recovery quorum without it.

**What failed first.** The tester's script passed with that much, but one of three simulated schedules still hung in a join:
the replica with the hung disk was still a source of blobs. Reports now say that a disk is stalled, which ends transfers from it.

**Test.** The tests `..._does_not_block_the_majority` in `tests/simulation/test_damaged_disks.py`.
