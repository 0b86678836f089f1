# One damaged record crashed every start on a file system without hard links

**Found by.** Independent tester of the fixes to replication (a model). It was a regression of 78a24d7.

**How it showed.** With `blobs/` on another file system, one changed digit in `commits.jsonl` was a storage failure at each start.
Elsewhere it left an archive whose log was already cut short.

**Cause.** Every truncation of the log wrote an archive, and the archive used only hard links.

**Fix.** A damaged line needs no archive. An archive copies each blob that it cannot link.

**Test.** `test_record_with_a_damaged_digit_is_fetched_again` in `tests/simulation/test_damaged_disks.py`, and
`test_abandoned_rounds_leave_a_log_only_under_the_override_and_are_archived` without hard links in `test_histories.py`.
