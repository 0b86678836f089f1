# A growing training table that lost an old file blocked the final head

Found by the independent tester of the client (a model).

**Symptom.** A directory of 6M rows got a file every 3 s, and one old file was deleted. The client waited for its final head without end,
and `export` failed.

**Cause.** Such a table is never stable, and `complete_latest_index` needs exactly the files of the first index.

**Fix.** If no earlier index can be completed and the table only gets new files, the client and `export` proceed as without a cache:
after a minute they index the present files, with a warning.

**Wrong guess.** The first test got no provisional index, and failed before it reached the bug. I blamed its tiny expired file, but it
also added files before the first index.

**Cost.** That minute. A table that loses a file during every build still cannot be indexed.

**Test.** `test_growing_table_is_completed_after_a_file_of_its_first_index_is_deleted` in `tests/data/test_indexer.py`.
