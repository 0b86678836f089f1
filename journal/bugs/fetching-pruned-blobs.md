# After a change of `[retention]`, replicas were "fetching 9 blobs" forever

**Found by.** Independent tester of the operator's tools (a model), in the output of a script about the audit.

**How it showed.** After `checkpoint_interval` was set for an extended run, `status` kept that note.

**Cause.** The new setting also selects earlier rounds, whose views every replica had pruned.

**Fix.** A blob that some `[retention]` may prune, and that every peer says it lacks, no longer counts as missing. Only the
scrubber asks for it again. A lost delta or permanent state still counts.

**Test.** `test_blobs_that_an_earlier_retention_pruned_do_not_count_as_missing` in `tests/simulation/test_damaged_disks.py`.
