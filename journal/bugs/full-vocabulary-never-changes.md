# A full vocabulary took no new value

**Finder.** An independent tester (a model).

**Symptom.** With 32,000 new terminal ids a day, the vocabulary was the same from the ninth warm start on. Recall at new merchants fell from 100% to 40%.

**Cause.** Each census was appended to the parent's vocabulary, and the result was cut at 262,144 values. None ever left.

**Fix.** A value beyond the limit takes the id of one that no bank has listed in this census, the smallest effect first. The first 8,192 ids stay, because a parent's trees read them.
No other id moves, so the parent stays a valid candidate.

**Cost.** The new value starts from the table rows of the one that it replaces. Clearing them would also change the stored parent, and in a small model the other values that share those rows.

**Test.** `tests/stages/test_full_vocabulary.py`, `tests/privacy/test_census.py`.
