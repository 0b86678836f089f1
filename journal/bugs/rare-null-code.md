# A rare null code was read as a number

Found by the independent tester of the Python API (a model).

**Symptom.** All six banks wrote -999999 for null. At a bank that had it in 0.3% of the rows, or also had five blank cells, those rows scored
up to 0.97 instead of 0.015, without a warning. 9d71605 read them as null.

**Cause.** Since [each bank decides alone](amount-read-as-null.md), a code needed 0.5% of its rows and a column without nulls.

**Fix.** Round 1 stores `Scaling.common_codes`. A bank adopts one of these if it is isolated from its other values, however rare it is.
9999 may be a real amount, so a code up to 10 million is common only if most banks write it, and a positive code must occur in 50,000 sampled rows.
A scaling of e486f15 lacks the array and keeps its scores.

At first a few ages of -2 still hid the code -999, as the same tester found, since a sentinel must be the only negative value or lie eight
ranges away. For a common code, four times the magnitude of every other value of its sign is now enough.

The fix also let two absent common codes displace a bank's own one, as the independent tester of values (a model) found. A column's two
slots now go to the bank's own codes first, and then to those that occur: `test_codes_of_other_banks_do_not_displace_the_own_one`.

**Cost.** If the run has such a code, a bank reads one more sample of its cache, and learns that another bank writes the code, as in 9d71605.

**Test.** `test_other_banks_decide_on_a_rare_or_mixed_null_code` in `tests/training/test_encodings.py`.
