# A warm start from 8a9433c discarded a custom model's embedding tables

Found by an independent tester of the operator's tools (a model).

**Symptom.** The documents promised to keep the tables of a coordinator's export. For a run of 8a9433c they were initialized anew, without a message.

**Cause.** `load_warm_start` dropped a custom table whenever the export had no encrypted vocabulary, because the categories would get new ids.

**Fix.** Only the model's code knows which row a hash selects, so the rows cannot move to new ids. The new run keeps the table and the hashes,
and builds no vocabulary.

**Cost.** That table is not trained further (journal/bugs/resumed-run-reveals-labels.md).

**Test.** `test_warm_start_from_format_version_one_keeps_the_embedding_table` in `tests/training/test_custom_models.py`, on an export that 8a9433c wrote.
