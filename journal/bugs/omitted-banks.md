# Banks and test tables were left out without a message

Found by the independent tester of tables (a model).

**Symptom.** With `train.CSV` at one bank and broken links at another, `check-data` had no finding and `simulate` trained three banks
of five.

**Cause.** `find_table` tried lower-case names with `exists()`, which is false for a broken link, and `list_banks` skipped every
directory in which it found nothing.

**Fix.** Names match in any letter case. A broken link, and a table that exists only with an unsupported data suffix, are errors.
Any other subdirectory, such as an empty mount point, gets a warning: it may well be no bank, so an error would be a guess.

**Cost.** A bank's directory must be listable.

**Tests.** `tests/data/test_layout.py`.
