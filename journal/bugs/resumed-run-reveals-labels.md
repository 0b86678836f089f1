# A resumed run of 8a9433c went on revealing labels

Found by a model's review of the journal.

**Symptom.** Its uploads still had a gradient for each card's and merchant's table row, which tells an aggregator whether that value had a
fraud (journal/label-privacy.md).

**Cause.** Such a run has no vocabulary, so anyone can compute a value's row.

**Fix.** In a run without a vocabulary, banks upload empty tables and print a warning once. Encrypting the run instead needs a key that its bundles do not have.

**Cost.** The category tables of such a run get no new gradients. Three generated consortia of 12 banks, resumed from round 10 to 40
(one run each), reached a mean average precision of 0.112, 0.082 and 0.181, against 0.112, 0.104 and 0.181 under 9d71605. That compares all
changes since then, and not this one alone. A warm start of a built-in model trains them again, encrypted.

**Test.** `test_uploads_of_a_resumed_run_have_no_row_of_a_category_table` in `tests/training/test_migration.py`.
