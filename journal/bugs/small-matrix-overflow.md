# Masked sums of small matrices overflowed

**Symptom.** About one masked round in 230 was skipped on generated data, and 3 of 84 on `ulb`. No answer was wrong, but a run with `rounds.count` lost those steps.

**Cause.** Words held three times the mean direction that earlier rounds predicted. That assumes that the banks' directions stay mostly independent. On `ulb` they
suddenly agreed on the noise model or on the segments' heads: the mean rose from 0.11-0.20 of the limit to over 0.35. In three further runs with 60 generated banks, the largest
fill was two thirds of the range, in a hidden layer just after its whiteners were renewed, and in the embedding's frequent rows in round 4. The single overflow on
generated data did not recur in 11 runs, so its part is unknown.

A second cause was found by reading: the range followed the last round's number of banks, so a whole cohort after a bare quorum could overflow the second moments.

**Fix.** A dense part of under 4,096 values holds any honest sum, for 1 kB with 12 banks. Every range is planned for the cohort size. Widening the large parts too
would cost 5% of the bytes for each half bit, against 0.4% for a skipped round in 230, so they can still overflow.

**Test.** `test_small_matrix_fits_when_the_banks_suddenly_agree` failed before the fix. `ulb-2` then had no overflow instead of two.
