# Ids that float64 had rounded were accepted if they looked like integers

**Finder.** The developers.

**Symptom.** 991 ids near 1e18 that passed through float64 and were written with `%.0f` became 782 categories, without a message. A cast back to int64 has the same effect.

**Cause.** [The earlier rule](rounded-ids-with-zero-fraction.md) needed a fraction such as `.0`. No single integer shows that it was rounded.

**Fix.** The column does: an exact id near 1e18 is a float64 value once in 128. A batch is refused if its first 256 distinct ids above 2^53 all are, and chance gives that once in 2^40.

**What failed.** That test alone would refuse Snowflake ids, whose low 12 bits are mostly 0, and times in nanoseconds. Rounded ids also vary in the mantissa's last bit and in their last digit, so both are required.

**Gaps.** An independent tester (a model) had rounded ids accepted as Parquet decimals, as JavaScript's shortest forms such as `1000000000000000100`, and beside one placeholder 2^63 - 1.
All three are now refused. Tolerating any few misfits was rejected: ids with a sequence number that is mostly 0 would then be refused.

**Cost.** Exact ids between 2^53 and 2^54 that are all even are refused, and so are ids of 63 bits with exactly 10 low bits of 0, as that tester showed. Nothing tells them from rounded ones, and the message proposes a prefix. A few rows, as in one call of the scorer, are never refused.

**Test.** `test_rounded_ids_without_a_fraction_are_refused`, `test_rounded_ids_of_other_forms_are_refused`, `test_exact_long_ids_are_accepted`.
