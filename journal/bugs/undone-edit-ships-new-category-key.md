# An undone edit overwrote the run's category key

**Found by.** An independent tester of the category key (a model).

**Symptom.** After a revocation, an edit of the seed was provisioned and undone. The bundles kept the new key, and
overwrote the banks' only `category.key`. Emptying the state directories for the next run then made the export
unusable.

**Cause.** The first fix let clients find an earlier key in their state directories, and did not take the new one
back.

**Fix.** `runs.json` records each run's fingerprint. On a return to a run whose key no bundle has, the new key is set
aside. Restoring the earlier key was rejected: the return may be a third run, whose key the departed bank must lack. A
bank that has installed the edited bundle must still copy its key back.

**Test.** `test_undone_edit_ships_no_key_over_the_only_copies_of_the_runs_key` in
`tests/provisioning/test_key_changes.py`.

**Second check.** Another independent tester (a model) lost the key by adding a forgotten `warm_start` in a second `provision`. That now
sets the new key aside too. If other settings change at the same time, it looked like a further run, and the new key stayed.

**Third check.** That remainder overwrote the banks' key too. Without the `warm_start` file, `provision` cannot know whether the run with the new key was an edit or has produced the parent:
both leave the same registry. Guessing the earlier key would stop every bank in the second case. It now refuses while the bundles have the new key and no copy of the earlier one, and names three ways on.
If the bundles have both keys, they ship both, so none is lost.

**No guess at all.** In the other cases `provision` still took the latest run's key, and the banks refused the run if the parent was older. It now refuses whenever it cannot read the file and the earlier runs have more
than one key. That replaces the narrower check. The cost is one file to copy, also for a forgotten `warm_start`. The test is `test_warm_start_of_unknown_origin_is_refused_after_a_change_of_the_key`.
