# Ids, amounts and times were misread without a message

Found by the independent testers of tables and of scaling (models).

**Symptoms and causes.**

| Input | Reading | Cause |
| --- | --- | --- |
| `9.95425613344826e+17` as a category | Another id | Only a spreadsheet's form of a rounded id was refused |
| `10.100.230.110` beside decimal commas | `10100230110` | Any groups of three digits were thousands |
| `1.005` beside decimal commas, with tabs or `--key` | A fraction | Every requested column was evidence, and only semicolons allowed thousands points |
| Sorted amounts, `5.000` up to `18.475.500` | 5 and 18,475,500 | Only the first and the current batch were evidence |
| `2024-03-01 10.45` | 10:00:00.45 | `datetime.fromisoformat` accepts more than ISO 8601 |

**Fix.** The evidence is now the whole file, and for other columns only the schema's numeric ones. `ColumnScan` searches it only when
a value is ambiguous, and only until it is decided. Remembering the first batch's guess and refusing a later contradiction would have
been cheaper, but the result would depend on the row order, and a sample of the file would stay wrong.
Text with an exponent above 2^53 is refused, as is the six-digit form of `%g`. A time must match ISO 8601 before Python parses it,
which also refuses `2024-03-01+01:00` (read as one o'clock) and numbers in a column of times.

I rejected a test for ids that lost digits but have no exponent: ids that end in zero bits are real, and would be refused.

**Cost.** One more pass over a file that has a column of only ambiguous values, such as latitudes with exactly three decimals, also
for the first index. A category `1.005` in a file with semicolons and no decimal mark anywhere is now an error.

**Tests.** `tests/data/test_text_evidence.py`. Its Parquet tables have the type `large_string`, which was no evidence before (a lead of the tester of tables).
