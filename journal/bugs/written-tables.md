# Written tables had one column, formulas or a traceback

Found by the independent testers of tables and of scaling (models).

| Symptom | Cause | Fix |
| --- | --- | --- |
| `evaluate --write-held-out` wrote whole lines as one column | The header was searched with no names, which gives line 1 and a comma | Every reader passes the schema |
| `predict --key` wrote `=1+1` to CSV | Text was copied as it is | A leading apostrophe and a warning |
| A UUID key to CSV gave a traceback, and lost its type in Parquet | The key was reduced to its bytes | Text in CSV, the same type in Parquet |

Escaping every value that starts with `-` or `+` would break joins on negative numbers and on one in 64 base64 ids, so a sign before
a single word is left alone. The escape can be undone, because apostrophes before a formula are escaped too. No spreadsheet was run.

**Tests.** `tests/serving/test_written_tables.py`.
