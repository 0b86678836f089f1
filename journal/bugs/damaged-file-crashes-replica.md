# A zeroed sector of the mirror, or one digit in the log, crashed every start

**Found by.** Independent tester of replication (a model). The digit was a lead from reading the code.

**How it showed.** `AttributeError: 'NoneType' object has no attribute 'decode'`, or "commit record format 7 needs a newer
release", at each start of a replica whose peers were intact.

**Cause.** SQLite reads a zeroed cell as NULL, and the checksum assumed text and bytes. The log took a damaged format version
at its word.

**Fix.** A cell of the wrong type makes the mirror corrupt, so it is fetched again. A newer version in the log counts as damage
if the checksummed mirror has reached that round in a known format. Otherwise it is still refused, and the file is unchanged.

**Test.** `test_mirror_with_any_sector_zeroed_is_intact_or_counts_as_empty` in `tests/replication/test_storage.py`, and
`test_record_with_a_damaged_digit_is_fetched_again` in `tests/simulation/test_damaged_disks.py`.
