# A masked sum that had wrapped around was merged

**Found by** an independent tester (a model), who added the retained payloads of real rounds and looked at the zero padding.

**How it showed.** One part of a merged sum was off by 13% to 25%, in 1 of 285 ordinary rounds, with `skipped = 0`. About 1 round in 150 overflowed visibly.

**Cause.** A sum passed while its range held 3.1 standard deviations, at which 2 words in 1,000 have wrapped. The range held 9 deviations of the predicted sum, and the largest word has
about 5, so a sum could grow only 1.8-fold. Around rounds 16 to 26, a hidden layer's mean direction grows up to 4.8-fold in one round.

**Fix.** Each rotated part has a linear checksum in the field, masked like any element. It is that of the true sum, so a wrapped word shows. The range now holds 72 deviations (36 in a table),
and at most 8 of a cohort of equal uploads at the limit instead of 4.5. The trees have no bit to spare, so only their small cohorts get that margin. An overflowed round
[does not count](round-without-sum-counts.md).

No server can verify one bank's checksum, so a modified bank could have voided every round. The round after an overflow therefore has no checksums, words for any honest sum, and a test at 7 deviations.
A checksum that is wrong for a sum far within its range ends the checksums for that run. The open round of a run that 8324d74 began has the same test, and the audit recomputes that release's rounds by its rules.

**Rejected.** The zero padding is no checksum: a wrapped word of a long part changes it by less than the rounding noise. A test at 7 deviations alone needs no format change, but assumes normal words.
36 deviations for dense parts cost 13% with 60 banks and had no overflow in 3,037 rounds, but one sum filled 78% of its range.

**Test.** `test_single_wrapped_word_is_detected_exactly`, `test_no_sum_with_a_wrapped_word_is_usable`, `test_overflow_abandons_one_round` and `test_forged_checksum_voids_one_round_of_a_run`.
