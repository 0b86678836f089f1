# The override did not give up a round without an intact copy

**Found by.** The developer of replication (a model), in the first version of another test.

**Symptom.** One replica was gone, one lagged, and the third had a damaged delta of a round that the lagging one
lacked. Both waited for that blob for good, although they had `--force-recovery`.

**Cause.** The gate counted a damaged disk as wiped only if another replica had its last logged round. That protects a
committed round, but it applied under the override too.

**Fix.** If the damaged replica itself has the override, any other replica that has round 0 may seed. The damaged one
archives its directory before it gives up rounds. The override on the lagging replica alone changes nothing.

**Test.** `test_committed_round_without_an_intact_copy_is_given_up_only_under_the_override` in
`tests/simulation/test_damaged_disks.py`. It was shown in the simulation only.
