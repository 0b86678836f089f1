# The override does not give up a round without an intact copy

**Found by.** The developer of replication (a model), in the first version of another test.

**Symptom.** One replica was gone, one lagged, and the third had a damaged delta of a round that the lagging one
lacked. Both waited for that blob, although they had `--force-recovery`, and the documents gave no way out.

**Cause.** The gate counts a damaged disk as wiped only if another replica has its last logged round.

**Fix.** The wait stays, and docs/recovery.md has the step: the operator moves the damaged directory away.

91f6a87 instead let the lagging replica seed under the override. An independent tester of that fix (a model) flipped
one byte in round 44, and the run restarted from round 4, where the wait had lost nothing once the absent replica
returned. That was worse, so it was undone.

**Test.** `test_committed_round_without_an_intact_copy_is_given_up_only_with_its_directory` in
`tests/simulation/test_damaged_disks.py`.
