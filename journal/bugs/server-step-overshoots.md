# The server's step overshoots, and the run stays with swapped classes (partly open)

**Found by.** The developers, who ran `test_large_bank_does_not_memorize_its_trusted_rows[1-global]` with perturbed last bits.

**Symptom.** Two banks with exact labels and a global head. In 10 of 160 perturbations, `outer_loss` jumped from about 0.2 to over 1.2 by round 26, and in five to over 3.
With `ROUNDING_SEED=4` it reached 33, and the average precision (AP) fell from 0.58 in round 15 to 0.05 in round 80, where other runs have 0.60.
The evaluation stage, which refits the trusted correction, brought it back to 0.575. The other nine runs ended at 0.592 to 0.600.

**Cause.** These figures are from that seed.

- The first private fits take 98% of the labels for false, so the false-positive logits learn the fraud pattern first. Meanwhile the step's scale grows to about 1.
- When the fits begin to believe the labels, one step raises the logits' standard deviation from 2.5 to 20. Momentum takes it to 90 in two more.
  `max_change` limits each matrix, and that step's norm in each layer is only 15% above the previous one's. Nothing limits the product of the layers' changes.
- The run does not recover, because the likelihood is bounded: a missed fraud or a false label explains any row, and the false-positive logits, which end near 48, are clipped at 5.
  The rebound makes the fraud logit negative on frauds, and the false-positive logits explain the labels from then on.
- No earlier model is kept, because swapped classes fit the noisy labels equally well: `validation_loss` ends at -1.30, against -1.23 to -1.32 in three healthy runs. The stopping rule reads only that loss.
  It also misses the jump itself. A bank reports a change of at most 0.5 in a round, so it is still reporting the first rounds' gain.

**Fix.** If `outer_loss` exceeds 1.2 and five times its lowest recent value, the server returns to the moving average without the last step, clears the momentum and quarters the scale
(`bilevel/default/divergence.py`). A run does that at most three times, which limits the effect of false reports. Round 0 adds the detector's two scalars, so stored runs replay without it.

**Result.** Each of the ten runs reverts one step, and ends at 0.598 to 0.599. The model of seed 4 has 0.599 in round 80. A run that reverts nothing keeps all its other arrays bit for bit.
In the recorded runs of 600 banks, `outer_loss` never exceeded 0.27.

**What failed.** Limiting the private Newton steps. The logits have already grown when a bank starts its fit.

**Open.**

- The overshoot is reverted, not prevented. A consortium without held-out trusted frauds has no `outer_loss`, and so no detection.
- The stopping rule still lags after a large gain, and cannot see swapped classes.
- One other run of `tests/models` and `tests/bilevel` reverts: the plain form of `test_each_category_gets_its_share_of_the_frauds`, an [expected failure](rounding-flips-fits.md).
  It uses all three reverts and still diverges. Its last `outer_loss` is 69 with them, and 13 without.

**Test.** `tests/models/test_divergence.py` injects a step that triples every dense matrix, so it does not depend on rounding. Without the fix, `outer_loss` reaches 32 to 43 in the next ten rounds.
