# Two extra columns with one name stopped a client

Found by the independent tester of a bank's commands (a model). b7b4eee caused it.

**Symptom.** `check-data` accepted a validation table with two columns `id` and five equal rows, but the client refused it.

**Cause.** The search for an id column requested every extra column, and a request for an ambiguous name is an error.

**Fix.** Such a column is no id. Only that error is ignored: ignoring a read error would silently change the split. There is no cost.

**Test.** `test_extra_columns_with_one_name_are_no_id` in `tests/data/test_bank.py`.
