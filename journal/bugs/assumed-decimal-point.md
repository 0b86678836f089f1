# `12.500` was read as a fraction without evidence

Found by the fixer of tables (a model), in 1 of 780 extra seeds of `tests/serving/test_table_forms.py`.

**Symptom.** Whole amounts between 1,000 and 999,999 with a thousands point were read as a thousandth of their value, without a message,
if no other number in the file showed its decimal mark.

**Cause.** Only files with semicolons needed evidence; the report that those were affected too did not repeat. Tabs and pipes are written in every
locale, but got the default of comma-separated files.

**Fix.** With tabs or pipes, `12.500` is a fraction only if a numeric column proves the decimal point, as `0.250`, `1200.000` or `0.5`
does. Otherwise the error names the file, column and row.

**Not changed then;** [table-metadata-guessed.md](table-metadata-guessed.md) has the later rules. In a comma-separated file and in Parquet text, `12.500` stays a fraction unless the numeric columns contradict that.
An ordinary table of latitudes or dinars has exactly these bytes, so no rule can refuse the one and read the other.
The only other evidence is the model's magnitude for the column, and `predict`, `check-data` and the client warn of that factor of 1,000.
A refusal on it was considered and rejected: a short file of small payments would be refused, and the same file would be valid for
`check-data` without `--model`. `test_thousands_points_between_commas_are_reported` shows the warning; the refusal is an expected failure.

**Cost.** A file with tabs or pipes whose only fractions all have three decimals and lie between 1 and 1,000 is now refused.

**Tests.** `test_three_decimals_without_evidence_are_refused` and `test_three_decimals_with_evidence_are_fractions` in
`tests/data/test_text_evidence.py`.
