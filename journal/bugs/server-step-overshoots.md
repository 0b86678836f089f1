# The server's step overshoots, and the run stays with swapped classes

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

**First fix.** If `outer_loss` exceeds 1.2 and five times its lowest recent value, the server returns to the moving average without the last step, clears the momentum and quarters the scale
(`bilevel/default/divergence.py`). A run does that at most three times, which limits the effect of false reports. Round 0 adds the detector's two scalars, so stored runs replay without it.

**Result.** Each of the ten runs reverts one step, and ends at 0.598 to 0.599. The model of seed 4 has 0.599 in round 80. A run that reverts nothing keeps all its other arrays bit for bit.
In the recorded runs of 600 banks, `outer_loss` never exceeded 0.27.

**What failed.** Limiting the private Newton steps. The logits have already grown when a bank starts its fit.

That left runs without held-out trusted frauds, which have no `outer_loss`. The plain form of `test_each_category_gets_its_share_of_the_frauds` used all three reverts and still diverged.

**Second fix.** `max_change` limits a step's root mean square singular value, so a step of rank 1 on a layer of width 64 may have a singular value of 2.4. In the round before the jump, all three layers had 1.7,
and the features grew sixfold. Runs on generated banks stay near or below 0.5. From revision 6 on, the largest singular value of each encoder matrix's step is at most 0.5, by a power iteration.
It needs no report of a bank. The revert stays, for stored runs and other causes.

| 30 rounds without the revert | Highest `outer_loss` | Result |
| --- | --- | --- |
| Seed 4 above: before; after | 33; 0.8 | AP 0.79; 0.995 of the true model's |
| The categories' plain run: before; after | 70; 0.3 | Low-risk merchants get 0.01; 0.86 of their share |
| 14 other runs of those two kinds | At most 0.8 in both | Within 0.2% of each other |

The private Newton steps did not diverge by themselves in these traces. They followed the overshoot: given logits that are three times too large, the intercepts take most frauds for missed ones, and the gradient vanishes.
On six consortia of 8 generated banks the limit bound once, in one run. On the extracts of `real-typical-101` it binds now and then, and 80 steps give an expected AP of 0.2924, against 0.2927 and 0.2931 before.

**What failed, too.** Holding the private intercepts at their prior in the first rounds also prevented both jumps. But with mostly false labels, the night rows then got 1.6 to 2.0 times their frauds instead of 1.1 to 1.2.

**Open.** A first fit can still take nearly all exact labels for false, if the random initial logit happens to be negative on them. Such a run needs about 15 more rounds. The stopping rule cannot see swapped classes.

**Tests.** `tests/models/test_divergence.py` injects steps, so it does not depend on rounding: one of rank 1 without trusted frauds, and one that triples every dense matrix.
