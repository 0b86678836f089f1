# Skewed counts were limited like time columns

**Symptom.** On `ieee-100`, two of 20 banks had an average precision (AP) of 0.25 and 0.35, and 0.38 and 0.44 without their range limits.

**Cause.** A count such as a card's recent transactions is mostly 0. If one busy card has its largest values, they lie close together, and the column
seemed to end abruptly. Scores are low there, so larger values were replaced by a typical one. A busier card of the test period, with over 1,000
legitimate rows, then had large values in some columns and 0 in others, and got the highest scores.

**Fix.** A time is spread over its range. The upper third of the range must now hold 4% of the rows. The mean AP of the network rose from 0.456 to 0.467,
against 0.468 without any limits.

**Test.** `test_only_a_column_that_ends_abruptly_is_limited`.
