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

**Measured** in the simulator, on generated data and with trees, by adding the banks' integers without a modulus. Sizes are the means of the same training rounds before and after.

| Cohort, model, dropout | Training upload, kB | Before: rounds, with a wrapped word, noticed | After: rounds, with a wrapped word | Largest word after, of its range |
| --- | --- | --- | --- | --- |
| 5 of 16, `small`, none | 72.7 to 78.7 (+8%) | 2,439, 8, 1 | 9,204, 0 | 0.50 |
| 12 of 30 (`conflicting`), `small`, 20% | | | 1,917, 0 | 0.48 |
| 20 of 90, `small`, 30% | 83.3 to 95.5 (+15%) | 519, 7, 2 | 2,200, 0 | 0.56 |
| 60 of 90, `full`, 10% | 137.9 to 162.3 (+18%) | 112, 1, 0 | 562, 0 | 0.45 |

The checksums are 6 bytes a part, about 100 of an upload; the wider words are the rest. No overflow in 13,883 rounds, of which 4,296 trained, bounds the rate only at 2 in 10,000 with 95% confidence. The
distance of the largest word from its range suggests much less. Only the second row is data on which I had not chosen the ranges. The large network, real sizes and the effect on average precision were not measured.

**Rejected.** The zero padding is no checksum: a wrapped word of a long part changes it by less than the rounding noise. A test at 7 deviations alone needs no format change, but assumes normal words.
36 deviations for dense parts cost 13% with 60 banks and had no overflow in 3,037 rounds, but one sum filled 78% of its range.

**Test.** `test_single_wrapped_word_is_detected_exactly`, `test_no_sum_with_a_wrapped_word_is_usable`, `test_overflow_abandons_one_round` and `test_forged_checksum_voids_one_round_of_a_run`.
