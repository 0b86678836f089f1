# Nine tenths of the held-out rows moved

Found by the independent tester of a bank's commands (a model). b7b4eee, the fix in equal-rows-held-out-together.md, caused the first two cases.

**Symptom.** `evaluate --data` used trained rows after the validation table had grown (373 of 420), had been sorted (336 of 375), or had
been saved as CSV instead of Parquet with a UUID category (339 of 383).

**Cause.** Rows with equal features were split by the first column in which most of them differ. That was a card id until new rows pushed
its distinct share below half, or a column of positions. And the split hashes a UUID's bytes, not its text.

**Fix.** A column that is named like a transaction's id comes first, and one that is named like a position last. Among the others, the one
that tells the most equal rows apart is the id. Recognizing positions by their values was rejected: a serial id looks the same until the table is sorted.

**Cost.** Up to one pass over the validation table for each extra column, if it has five equal rows and no id. Where e486f15 chose another column,
those rows move once at the upgrade.

**The UUID case.** 9d71605 trained on one split for the bytes and on another for the text, so any common split would evaluate stored models on
trained rows. I first left it open for that reason. Now the scaling's `encoding_version` selects the split, and new runs have version 3.
The cache holds the validation records once for each split that differs: subdividing one copy would have changed the samples of stored models.
Runs that were begun by 9d71605, or warm-started from it, still split equal rows by their order.

**Tests.** `test_id_column_stays_the_same_in_a_longer_and_reordered_table` and
`test_uuid_and_its_text_have_one_split` in `tests/data/test_bank.py`.
