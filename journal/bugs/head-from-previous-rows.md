# The final head was fitted to replaced tables

Found by the independent tester of clients (a model).

**Symptom.** A bank corrected its labels 7 s before the run ended. Its head and calibration came from the old labels, were recorded as
fitted to the new ones, and so no export warned.

**Cause.** A client looks for changed tables only when it needs rows, and then starts a debounce. `get_complete_index` returned any
complete index at once, also that of the previous tables.

**Fix.** It indexes the current tables first. Only if they are invalid or still being written does it return the previous rows, with a warning.

**Cost.** 5 s and one build before the final head, if a table has changed.

**Test.** `test_complete_index_is_that_of_the_current_tables` in `tests/data/test_indexer.py`.
