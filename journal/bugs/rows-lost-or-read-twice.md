# Rows were lost, read twice, or invented

Found by the independent tester of tables (a model); the `_committed_` case was that tester's lead.

| Symptom | Cause | Fix |
| --- | --- | --- |
| An xz file lost every stream after a padded or damaged one | `lzma.open` takes an error at the start of a later stream for the end | `XzReader` skips padding and raises otherwise |
| Two `base_*` directories of Hive were both read | Only `delta_*` marked the format | Both do |
| `MARCH.CSV` and `MARCH.zip` were both read | Suffixes were compared in lower case only, without codec names | Any letter case, more suffixes, and hard links |
| The file of a failed task was read, and a missing one went unnoticed | The `added` list of `_committed_*` was ignored | The files must match it |
| A totals row was scored | Nothing recognized it | An error that names the row |

A totals row is refused, not skipped: `Total` is also a merchant, and a wrong guess must not drop a transaction. For the same reason that
word alone counts only in the last row. A last row without a known word is recognized by its sum, which needs no language.

**Cost.** A second pass over a CSV file whose last row has a blank and the largest value of its block.

**Tests.** `tests/data/test_exported_tables.py` and `tests/data/test_layout.py`.

The independent tester of clients (a model) then showed that `online Total`, and `Average` after `Total`, were still scored. Both now count
in the last row. In other rows such a label may be a merchant's name, so the whole file decides: it is a subtotal if all
its rows are blank in a column that every transaction fills, or that most fill while `online` is a value of the label's column.
Checking sums was rejected, since a subtotal may be a count or a mean, or cover filtered rows. The search costs one regular expression
for each block, and up to two more passes over a file in which such a label is a row's only text.
The test is `test_subtotal_is_told_from_a_merchant_by_the_whole_file`.
