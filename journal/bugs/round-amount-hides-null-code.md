# One amount of 100,000,000 made the null code 99,999,999 a number

Found by the independent tester of rows (a model).

**Symptom.** With one such training row, 195 of 4,000 scores differed from those of the same table with nulls.

**Cause.** A code must be an extreme of its column. The amount is marked by the next float32, which `count_values` took as the maximum.

**Fix.** `count_values` skips the marked amount if the column also has the code. A still larger amount hides the code as before.

**Test.** `tests/data/test_null_codes.py`.
