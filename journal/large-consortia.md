# A network for large consortia

## Problem

With 600 banks of real size, the default closed about 70% of the gap to pooled clean labels, and [no option helped](real-size-gap.md). A prototype with
9,000 small steps reached 97%. Nobody knew why the default gained so little from more rounds or rows.

## Method

Figures are 1,000 times the expected average precision (`benchmarks/learning/expected_precision.py`) of every 15th bank of `real-typical-100`, one run each.
The cohort is 60, and a run has 100 steps unless stated. Runs that should be equal differ by up to 1.5, so **a single difference under 1.5 is weak evidence.**
The gap is about 54 points on this seed. On these 40 banks, 80% of it is at about 215 to 216; that is an estimate from the references on other banks.

The *product* is the simulator with the masked codec, on extracts of up to 80,000 fraud labels. CPU times are a bank's round on a hardware thread of
an overloaded machine, and about twice those of the cluster. The *prototype* has the product's likelihood and table update, one gradient for each bank, no codec and no hypergradient.
It costs an eighth as much, and served to find candidates.

## Why more rounds and rows gained little

- **Masking starved the category effects.** A masked upload had 2,048 frequent rows and 6,144 rotating ones of 116,000, so most merchants got 1/19 of their evidence.
  Emulating that costs the prototype 1.9, which is the 1% that masking cost. Four times the rows recover 1.8.
- **The network was too small**, and wider layers had split Kronecker factors. Depth and a first layer just below the split help.
- **The weights take a random walk.** Nearly every step is at the `max_change` limit, and mostly noise. Two runs with the same initial weights and cohorts, but other rows,
  end with weights that correlate by 0.45. Their mean logit gains 3.4, and that of four runs 5. For the same reason, the evaluation's average of distant checkpoints
  cost 600 small banks 5.6 (177.0 to 171.4).
- **The limits are balanced.** Twice the rows, or rows by score, gain nothing measurable alone. Together with a larger sample for the private head they gain about 2.

## The product

| Change | Expected AP | CPU, ms | Upload, kB |
| --- | --- | --- | --- |
| Before: widths 128, 128, 64; 150 steps on small extracts | 210.1 | | 130 |
| Four times the effect rows, no embeddings; small extracts | 210.8 | 131 | 220 |
| That, with the private head fitted on all rows and the gradient of its Laplace evidence | 211.0 | 151 | 220 |
| Large extracts, effect precision 10, widths 384, 128, 128, 64 | 214.4 | 243 | 335 |
| Widths 184, 128, 128, 64, and a new cohort in every round | 214.8 | 181 | 270 |
| Those widths, a least head precision of 2, and a stronger preference for precise sources | 214.7 | 180 | 270 |
| **A**: the last row with embeddings and a least head precision of 5 | 216.2 | 174 | 270 |
| A, twice the rows | 216.2 | 232 | 270 |
| A, 3,200 of 24,000 legitimate rows by score, legitimate mass 25 | 215.7 | 205 | 270 |
| The same, tenure 2, `damping` 0.03, `max_change` 0.5, `momentum` 0.3 | 215.0 | 205 | 270 |
| A, an orthogonalized step with weight decay | 215.0 | 176 | 270 |
| A, codes for frequent categories | 215.3 | 181 | 270 |
| A, no trusted rows in the encoder and the noise model | 214.8 | 183 | 270 |
| A, twice the fraud labels, 4,800 of 36,000 legitimate rows by score, mass 20, the head fitted on half | 218.2 | 282 | 270 |
| Two members of A's widths, with 77% of the rows each (alone: 212.8 and 214.4) | 217.4 | 247 | 405 |
| Two members with all rows and the usual preference for sources (alone: 215.0 and 214.6) | 217.5 | 329 | 405 |
| Three members of widths 128, 96, 96, 48, with fewer rows and 6 local steps | 213.1 | 255 | 385 |
| **B**: two members, twice the fraud labels, 4,800 of 32,000 legitimate rows by score; **70 steps** | 217.8 | 531 | 420 |
| B, twice the tables' precisions, and a count of examples that includes the preference for precise sources; 70 steps. **The default** has 100. | 218.7 | 503 | 420 |

A's own figure is probably 0.7 too high: the five variants that change little average 215.4. On one trained model, three times the rows in the final fit of the
head gain 0.5, and shrinking the rare effects by a quarter 0.6. With two members, a four times stronger prior in that fit gains 0.6.

With 600 *small* banks (`typical-100`), one member reaches 178.5 in the last round, 136, and the earlier network 177.0. The default reaches only 173.8 in 64 steps;
its 100 steps were not measured there.

On the second tuning seed, 101, with all 120 evaluated banks, the default reaches 289.5 in 64 steps. That is 76% of the gap from 253 to 301.1, so the first cycle got 100 steps,
although 70 suffice on seed 100. With those it reaches 292.5, or 82%.

## On 66 machines

Whole tables of seed 0, which was not used for tuning, and plain AP, of which 0.305 at every fifth bank is useful. One run each.

| Network | Steps | Every fifth bank | All banks | Seconds |
| --- | --- | --- | --- | --- |
| Before | 150 | 0.2977 | 0.2930 | 214 |
| One member | 150 | 0.3037 | 0.2994 | 174 to 210 |
| The same, after a further cycle | 650 | 0.3024 | 0.3016 | 715 |
| Two members, before B | 110 | 0.3086 | 0.3014 | 170 |

The further cycle gained far less than the prototype's 300 steps. The probable cause is repeated rows: draws prefer the precise sources about sevenfold, but the count
of examples that sets the priors ignored that, and the rare effects were more dispersed than the true ones. The count now includes it, and the cycle
ends after four passes or 200 steps. **No long run has tested that.**

## The prototype

| Change | Gain |
| --- | --- |
| The gradient of the private head's Laplace evidence, or a leave-one-out head | +5.2, +5.3 |
| Instead, a head that remembers earlier rounds | +2.7 |
| An orthogonalized step instead of the Newton step | +0.5 |
| 2,600 legitimate rows by score instead of 8,000 uniform ones | +1.1 |
| A cohort of 120; of 30 with twice the rows; half the rows | +1.6; -0.1; -4.7 |
| A new cohort in every round | +2.4 |
| First width 256; 384 | +2.5; +3.5 |
| Widths 256, 256, 128; 128, 128, 128 | +3.6; +0.5 |
| A fourth layer; a fifth | +2.2; -0.1 |
| Two gated layers; a sigmoid first layer | +0.9; -4.4 |
| Effect precision 12; 2.5 | +0.8; -1.0 |
| Ten times the dense prior; steps that end at 1%; a longer average | +0.1; -0.2; +0.1 |
| 300 steps; then effect precision 30 instead of 5 | +5.5; +0.6 |
| A final pass over all banks for the effects, with the masked rows of before | +2.9 |

The first row was a wrong lead. A head that is fitted on the rows of the gradient rewards features with which it can overfit, and long runs of the prototype got worse.
The product fits its head on half of the rows, and gained nothing from the term. A new cohort in every round did not carry over either, and would turn variance reduction off.

## Design

- **The size is chosen once,** from the number of banks and the budget, and is stored in the dimensions. So other consortia and stored runs compute what they did.
- **Members have separate losses** and rows. Scoring, exports and the evaluation see one network with block-diagonal layers. Members with a joint loss were not tried.
  Letting each bank train one member would halve its work, but also the number of banks that hide it in a member's sum.
- **A further cycle** restarts the steps after the first version. Its length is limited by the horizon's formula, the passes over the rows, the free bytes and `max_extension_rounds`.

## Roofline

A round's fixed cost on the reference network is over 0.5 s, so the number of steps is the limit, and a bank's cores are about 70% idle. Doubling the steps gains about 3.5 for
twice the time. A second member gains 3 for about 30% more, and the larger sample about 2.5 for an estimated 20% more. The default therefore has both, and fewer steps.
