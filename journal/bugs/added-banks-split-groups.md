# Added banks moved others to another half of their selection group

**Found by** an independent tester (a model).

**How it showed.** After 4 banks were added to 24, four of the eight groups of three were selected apart, so old and new cohort lists separated single banks.

**Cause.** A new bank was appended to a stored group, and small cohorts halve a group at the middle of its present length.

**Fix.** The bank is inserted into the half, and the quarter, that its arrival lengthens. The stored format and the existing splits are unchanged.

**Not done.** A part that grows enough is halved once more, into parts of at least three banks.

**Test.** `test_no_bank_changes_its_group`.
