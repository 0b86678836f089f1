# Ordinary tables were refused, or gave a traceback

Found by the independent testers of tables and of the operator's tools (models).

| Input | Cause | Fix |
| --- | --- | --- |
| A CSV test table partitioned by its label, refused after training | The header was searched for the label alone | It is searched for the schema's features too |
| A Delta table with an added column | The log's schema was ignored | Older files have nulls. Partition values come from the log, so they cannot become null. |
| A Delta checkpoint with a date after 9999 | All its columns became Python objects | Only the needed ones are read |
| `\"` in the first row of a CSV file | That row was parsed by other rules than the rest | The same rules |
| An empty part or a `_$folder$` marker | A file had to have a header | Skipped, unless all files are empty |
| `snapshot/snapshot-2024-03-01.tar` in an ancestor | A loose pattern, applied to every ancestor | The exact name, and the table must lie where that format keeps data |
| A colon in a relative path | Arrow took it for a URI | Absolute paths or open files |

**Tests.** `tests/data/test_exported_tables.py`, `tests/data/test_layout.py` and `tests/serving/test_written_tables.py`.
