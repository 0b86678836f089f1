# One merchant was two categories in a CSV file with backslash escapes

Found by the independent tester of the client (a model).

**Symptom.** `"SHOP\\MAIN"` had one backslash in rows whose note held `\"`, and two in the others. Average precision fell from 0.46 to 0.11,
without an error.

**Cause.** `_split_rows` chose the dialect for each row, and a row without an escaped quote is valid in both.

**Fix.** Only a value that has an escaped quote itself is unescaped. If a file has such a value, any other value with two backslashes
in a required column is an error with its column and row.

**Rejected.** One dialect for each file: two parts of a table, of which only one happens to have a quote, would still disagree silently.
My first check also covered extra columns, so the search for an id column would have refused a table for a path that nothing reads.

**Cost.** Such a file must be written again. Each required column is searched for a backslash. A file without any escaped quote has no
evidence of its dialect, and its backslashes stay literal, as in RFC 4180.

**Tests.** `test_double_backslash_*` and `test_escaped_quote_does_not_unescape_another_column` in `tests/data/test_exported_tables.py`.
