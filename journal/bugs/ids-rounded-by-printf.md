# Ids that were rounded to 7 to 15 digits were accepted

Found by the independent tester of clients (a model), who checked the fix in journal/bugs/misread-ids-and-amounts.md.

**Symptom.** Ids of 16 digits, written with `%.15g`, `%.12g` or `%e`, became other ids, and `predict` and `check-data` exited with 0.

**Cause.** That fix knew only the six digits of `%g`.

**Fix.** The rule holds for any count: an exponent that implies zeros is an error, unless the column has more digits in some row.
Java's `1.000541E7` has no sign in its exponent and is always exact, so it stays accepted.

**Cost.** A file in which every id ends in zero and has such an exponent is refused, because it looks rounded.

**Tests.** `test_id_that_is_rounded_to_any_digit_count_is_refused` in `tests/data/test_text_evidence.py`.
