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
The step is now undone before scaling, so it affects only which codes a bank adopts.

**Cost.** At a bank that writes 99,999,999 for null, 100,000,000 is null too.
A bank that has a code only in the rows that it scores gets a number for it. In a column that is stored as float32, the
round amount and the code cannot be told apart.

**Tests.** `test_null_code_is_null_only_at_its_bank` and `test_round_limit_is_no_null_code` in `tests/training/test_encodings.py`.
`test_code_for_null_is_null_at_the_banks_that_write_it` replaces a test that required the old behaviour.
