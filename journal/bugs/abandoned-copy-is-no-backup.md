# A restore from `abandoned/<number>` did not start, and then admitted a revoked bank

**Found by.** An independent tester (a model).

**Symptom.** Replicas that were restored from that copy asked for `--force-recovery`. With it they served at once, and merged a bank that had been revoked since.

**Cause.** The copy had only the mirror, the log and the blobs. Without `replicas.json` the set of coordinators was unknown, and without `inodes.json` the directory did not count as a copy.

**Fix.** The copy has the state directory's small metadata files too. Copies that earlier releases wrote still lack them.

**Test.** `test_abandoned_copy_has_the_files_that_a_restore_needs`.
