# An export of 8a9433c loses categories whose spelling has changed

Found by an independent tester of upgrades (a model).

**Symptom.** With space-padded merchants, its average precision fell from 0.443 to 0.065 after the upgrade.

**Cause.** 8a9433c hashed a Parquet value as it was stored. Since 9d71605 every reader first gives it one spelling.

**Fix.** An export or a round of format version 1 gets `Scaling.version_one_spellings`, which a new export of it stores. Scoring, `explain`,
the built-in model's head fit and `read_onnx_inputs` then spell categories as 8a9433c did. None of the tester's 4,000 scores differs.

**Failed attempt.** A warning alone restored no score. It also cast binary columns to text, so `predict` failed on a UUID with
"Invalid UTF8 payload", which an independent tester of tables (a model) found. The warning now compares the two releases' texts.

**Cost.** As in 8a9433c, such a model reads `shop` and a padded `shop` as two categories; `predict` warns.

**Second fix.** Further training read the sample cache, which lacked those spellings. A warm start had to learn such categories again,
and a resumed run, whose tables are frozen, scored them wrongly. Records now hold that hash too (`Spelling.VERSION_ONE`), and the converting
round sets `version_one_spellings`. A resumed run keeps an average precision of 0.48; with e486f15 it fell to 0.06.
A run that 9d71605 or e486f15 has converted was trained further on the trimmed text, so it keeps its scores and the warning.

**Failed fix.** 232d923 also kept those spellings in a warm start. The independent tester of values (a model) showed that a bank
without padding, beside two with it, then shares no merchant and loses all for good (0.472 to 0.060). That is worse than learning the padded
categories again, so this part is undone.

**Third fix.** A warm start now moves those rows through [aliases in the census](warm-start-keeps-encoding.md).

**Open.** A run that 9d71605 resumed has trained the trimmed spelling's row since then, and its export has no record of how long. Reading the
padded row would change the scores of a stored export, and may be the worse row. So it scores as under 9d71605, and `predict` warns.
`test_run_that_an_earlier_release_resumed_keeps_a_padded_category` is an expected failure. Exporting a round from before the resumption,
and starting warm from that, recovers the categories.

**Tests.** `tests/training/test_stored_encodings.py`, on scores that 8a9433c wrote for six tables, and
`test_resumed_run_keeps_the_spellings_of_its_categories` in `tests/training/test_migration.py`.

**With the lowest supported Arrow.** Its `utf8_normalize` decomposes accents even for NFC, so
`test_released_export_gives_the_same_scores[csv]` failed there. The standard library now normalizes these values.
