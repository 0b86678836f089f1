# Some subtotals were scored, and one purchase was refused

Found by the independent tester of rows (a model).

**Symptom.** `predict` scored rows with `Zwischensumme` or `Sous-total chip` after the second column, and `Subtotal,<sum>,,,chip`.
Since afe5b32 it refuses a purchase at `Total Wine` that has no other text and the only null of a column.

**Cause.** `_GROUP_WORD` lacked those words. `find_group_labels` takes a row's only text cell for its label.

**Insufficient fix.** dc05b90 added the words. The next tester (a model) found `Teilergebnis`, `Somme chip` and a no-break space.

**Fix.** `SubtotalSearch` needs no word. It keeps the running sum of each numeric column, and follows the rows that are blank in the same
columns as one that equals this sum, or as the first row, since subtotals may precede their terms. It decides at the end of the file:
half of those rows must be the sums of the rows between them, with 10 terms and digits together. The word rules remain for averages and
wrong sums. They now accept `Subtotal` beside one other text, and no longer refuse a row that is like a purchase for one null alone.

**Rejected on paper.** Refusing the first row that equals a sum: small counts, repeated prices and signed values do that by chance.
For the same reason, terms that mostly cancel do not count, and a row with many other filled cells is a transaction.

**Regression.** The independent tester of values (a model) had 6 of 20 clean tables refused: the second 2147483647 of a column is, within
the tolerance, the sum of all rows above it, and the category `average` counted as a label. A sum with one dominant term is now no evidence,
`average` and `count` label no sum, and even a labelled sum needs three digits.

**Subtotals without a blank.** A row that is the sum of all rows above it now starts a search for a second sum, that of the rows since then.
One sum was rejected on paper: a repayment is such a sum, and I estimate that a lognormal column with deviation 2 has one by chance in
6 of a million files. With 600 banks, 12 columns and daily files, that would refuse a valid file every month.

The independent tester (a model) then had 18 of 18 valid tables refused: they were sorted by card, and each holder repaid the balance in full. The rule now
skips files with the declared id, and `check_totals = false` lets a bank turn off all guesses about totals.

**A single total without a blank.** It is refused if it is the file's last row. The estimate above counts every row of a file, and the last one is
almost never such a sum by chance. One card's statement that ends with a repayment of all its purchases is now refused too, unless it has ids or the declaration.

**Limits.** A single total with an unknown label and no blank cell is read as a transaction if it is not the last row, or has too few terms. `test_single_repayment_of_all_purchases_is_read` has a valid table of that shape.

**Cost.** Every read of a CSV file parses its numeric columns once more. Encoding 500,000 rows with 12 of them took
2.2, 3.3 and 3.2 s of CPU time instead of 2.1, 1.3 and 1.5 s, on a loaded machine.

**Tests.** `tests/data/test_subtotal_sums.py`, with 300 random tables that must be read, and the last four of `tests/data/test_exported_tables.py`.
