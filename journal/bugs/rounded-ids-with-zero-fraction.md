# Ids that float64 had rounded were accepted as `9276000000168504.0`

**Found by.** An independent tester of the client (a model).

**Symptom.** One null makes pandas write an id column as floats, which have no exponent below 1e16. Ids between 2^53 and
1e16 were rounded, but accepted: average precision 0.08 against 0.43, with no message.

**Cause.** `_normalize_text` checked the size only of texts with an exponent.

**Fix.** A text above 2^53 with a zero fraction is refused if a float64 can hold it, and no id of that form in the
column is odd. Refusing all such texts would also refuse exact exports of a `DECIMAL(19,1)` column. Cost: one more scan
of such a column, and an exact file whose few ids are all even is refused too. Rounded ids that were written with `%.0f`
look like integers, and are not detected.

**Test.** `test_ids_with_a_zero_fraction_are_refused_only_if_float64_rounded_them`.

**Regression.** An independent tester of the fixes (a model) found that the first version also raised for a stored model's id column, which moved
its held-out rows. The check now belongs to the current spelling only: `test_float_ids_keep_the_split_of_stored_models`.
