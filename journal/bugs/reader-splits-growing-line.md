# A reader of a running replica's log took half a record for a record

**Found by** the developers, in one failure of `test_restored_revocations.py` under load: `read_commits` raised `Expected object, got str`.

**Cause.** It left out each line without a line end, and read on. If the replica finished that line meanwhile, its rest came as the next line, which had one.
`simulate` follows its run with that function. Nothing stored was affected.

**Fix.** The reader stops at the first incomplete line. The readers of the event logs already skip lines that they cannot decode.

**Test.** `test_reader_ignores_the_rest_of_a_line_that_is_written_meanwhile` in `tests/replication/test_storage.py`.

The same run of the tests showed a race in `test_round_merged_without_its_quorum`. Its planted bug disabled the key holders' check of a seal's quorum, but not
the leader's, whose poll can fall between the seal and the release. The product then skipped the round, rightly. The planted bug now disables both.
