# An added row changed the id column after a lost cache

**Symptom.** Without a declared `id`, a client that had lost its cache held out rows that it had trained on.

**Cause.** Among columns without the name of an id, the most distinct one won. One repeated timestamp reversed that choice, and only the cache remembered it.

**Fix.** The first column by name that tells most rows apart wins. Growth changes that only if a column falls below half distinct values.

**Cost.** A run of an earlier release that loses its cache can choose another column once. Its exports name the column that they used.

**Test.** `test_added_row_does_not_change_the_id_column`.
