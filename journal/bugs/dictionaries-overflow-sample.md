# `predict` failed on category columns in several row groups

**Found by** an independent tester (a model), in code that had not been released.

**Symptom.** A Parquet file that pandas wrote in chunks, with a `category` column, ended `predict` with "These dictionaries cannot be combined".

**Cause.** The sample for the column warnings joined batches whose dictionaries together overflowed their 8-bit or 16-bit indices.

**Fix.** It decodes the sampled rows first.

**Test.** `tests/serving/test_export_scorer.py::test_predict_reads_row_groups_whose_dictionaries_overflow_their_index_type`.
