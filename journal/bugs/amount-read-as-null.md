# A real amount was read as null

Found by the independent tester of scaling (a model).

**Symptom.** One bank wrote 9999 for null. At another, 9998 and 10000 scored 0.98, and 9999 scored 0.02. A frequent limit of
100,000,000 became null at every bank, though none had a null code.

**Cause.** One bank's vote made a code null for the consortium. In float32, 100,000,000 equals the code 99,999,999.

**Fix.** Each bank takes its codes from its own training table. They are stored with its fitted parameters, so that its predictions and
exports agree even if the table changes. The shared scaling has only the codes of all banks. Any other number with the float32 of such a code is read as
the next float32, so a bank does not adopt it as a code. A scaling of 9d71605 keeps its shared codes, because the model was trained on them.

At first that next float32 also changed a row's hash, and so the held-out rows. A comparison with 9d71605 showed it, and is now
`tests/serving/test_released_export.py`.

It also kept 1e9 from matching a code that a model already had. The independent tester of upgrades (a model) showed an export of 9d71605
whose average precision fell from 0.486 to 0.115, and a model trained on float32 that scored the same rows differently as CSV.
Undoing the step before scaling repaired that, but made 100,000,000 null at a bank that writes 99,999,999.

Now the training table's column type decides. Unless it is float32, the code was seen unrounded, and `Scaling.exact_codes` keeps the step in
that column. Stored scalings lack that array and score as before. For the shared head, all banks must report an unrounded code in round 1.
`test_null_code_is_null_only_at_its_bank` required the integer 100,000,000 to be null; it now requires that of the float32.

**Cost.** Round 1 has one more segment, with a flag for each numeric column.
A bank that has a code only in the rows that it scores gets a number for it. In a column that is stored as float32, the
round amount and the code cannot be told apart.

**Tests.** `test_amount_after_a_null_code_is_not_null`, `test_rounded_null_code_is_null_only_if_it_was_trained_as_float32`,
`test_null_code_is_null_only_at_its_bank` and `test_round_limit_is_no_null_code` in `tests/training/test_encodings.py`.
`test_code_for_null_is_null_at_the_banks_that_write_it` replaces a test that required the old behaviour.
