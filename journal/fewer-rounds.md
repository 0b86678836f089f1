# Fewer rounds for a large consortium

## Problem

Version 1 of the main job took 100 steps of about a second, and the further cycle 200. The aim was the same quality in 70 steps, at the same cost for each.
**That is missed: it takes 80 at real size, and still 100 with smaller banks.**

## Method

Figures are 1,000 times the expected average precision, one run each, with a cohort of 60. Runs that should be equal differ by about 0.5 with one member, and probably more with two.
The *product* is the simulator with the masked codec. The *proxy* is that with one member, 40 steps, and legitimate rows that were selected once for all runs.
The *prototype* also lacks the codec, the trusted rows and the local steps, and takes 3 s a round instead of 25. *Small banks* are extracts of 600 banks of 100,000 rows and more, seed 100.

## Result

| Product | Steps | `real-typical-101`, 120 banks | `real-typical-100`, 60 banks | Small banks, 60 of them |
| --- | --- | --- | --- | --- |
| Before | 100 | 292.8 | 223.9 | 215.3 |
| Before, from [the earlier entry](large-consortia.md) | 64 | 289.5 | | |
| **The default** | 80 | 292.7 | 223.4 | 213.1 |
| **The default** | 100 | | | 215.5 |
| Variant V | 70 | 291.9 | | 210.0 |
| V | 80 | 293.1 | | |
| V with a further cycle | 70 + 100 | 295.5 | | |
| V with the usual local steps | 70 | 287.6 | | |

The default starts each first-layer unit as a hinge of one column, and each later layer as half the identity plus random weights of gain 0.5. The first layer takes twice the step,
and the local steps are a third. V has a gain of 0.14, three times the first layer's step, and a quarter of the step for the shared head and the noise model. It was the best on seed 101, and lost on the small banks.

The first cycle has 80 steps from 8 million fraud labels on, where a further cycle follows, and 100 up to 4 million. Those limits only separate the measured cases, of 2 million, and of 16.1 and 18 million at real size.
The further cycle has 160 steps, which is the same fifth fewer. **That is an extrapolation:** extracts repeat their rows, and the earlier 300 steps were not run on them.
`Dimensions.has_column_units` selects all of this, so other consortia, stored runs and their warm starts compute what they did.

## Each part by itself

| Change | Measured on | Result |
| --- | --- | --- |
| One column in each first unit | Proxy, seed 101 | 265.6 to 267.8 |
| The same | One member, 45 steps, small banks, with local steps of two thirds | 206.1 to 208.5 |
| Two columns instead; steeper hinges with higher thresholds | Proxy | -1.5; -1.2 |
| Then twice the first layer's step, with flatter hinges | Prototype | +0.8 to +1.4 |
| The identity in later layers; smaller random weights there | Prototype | +0.5; -0.2 |
| Both, with three times the first layer's step | Prototype | +2.6 |
| All of V, and six variants of it | Proxy | 269.4 to 270.6 |
| V; the default | One member, 45 steps, small banks | 206.6; 208.6 |
| A third of the local step, with V (and an initial head norm of 3 instead of 2) | Product | +4.3 |
| 0.4 of the local step, with the earlier network | One member, small banks | -0.3 |
| V in 40 steps against the earlier network in 50, with a global head | One member, cohort 30, small banks | 157.2 against 156.9 |

The local steps were a trap that the prototype could not show. A view's step size is the ratio of two norms over all matrices, so the first layer's factor raised it 2.4 times.
One local step in a hundred then diverged, which inflated the curvature. Clipping the private head's steps did not prevent that.

## What failed

Differences in the prototype unless stated. It has 263.5 with one column in each unit.

| Idea | Difference |
| --- | --- |
| The whole step and a weak head prior from round 1 (proxy, see below) | -1.2 |
| From there: constant steps until 60% of the horizon; momentum 0.75; damping 0.02 | -0.7; -0.6; +1.2 |
| 0.6 (proxy) or 1.5 times the step; damping 0.02 with smaller steps | -2.7; +0.6; -0.1 |
| A longer average; a look-ahead of 0.4 steps; no variance reduction, with larger steps | -0.6; -1.1; -0.3 |
| The step's singular values to the power 1.7 (proxy); clipped, with a warm-up | -2.0; -1.0 |
| Larger steps along the directions that a layer already uses; along the others | -2.1; -1.3 |
| An L1 penalty on all layers; a tenth of the dense prior | -3.8; -0.6 |
| A private head that is averaged over a tenure; fitted on all rows | -5.7; -0.6 |
| Three times the step of the shared head and the noise model | -2.0 |
| Units that start as conjunctions of ramps; 3 ramps; 10; inputs mapped to normal quantiles | -1.5; -1.9; +0.3; 0.0 |
| Widths 128, 184, 128, 64; 256, 96, 80, 48; 191, 160, 64 | -2.0; -3.4; +0.3 |
| 10 curvature refreshes instead of 19; 13 | -1.0; -0.5 |
| Half the steps with twice the cohort | -5.0 |
| Every category effect in every upload; a longer window for the effects | +0.9; -0.1 |
| On the trained V: rare effects times 0.7; a quarter or three times the final head's precision | +0.4; -0.8; -0.4 |

The first two rows ran without category terms, by a mistake in the harness: it reused a first round whose vocabulary had another salt.

## What stands in the way

- **A round's gradient is nearly all sampling noise.** From step 10 on, the largest singular value of a whitened layer is 50 to 80 thousandths, and pure noise would give up to 64.
  So the optimizer's settings are at a flat optimum, and only the initial weights helped.
- **The gain shrinks with the run:** 4.6 for one member in 40 steps, an estimated 1.5 for two in 80, and none on small banks in 100. Two members with the same columns may differ less; that was not measured.
- **True merchant effects** would gain 4, and uploading all of them 0.9, at five times the rows.
- On small banks the gradient grows severalfold for a few rounds, again and again, with both networks. Its cause was not found.

Not measured: other regimes, schemas of more than 12 numeric columns, and the quality of warm starts with the new steps.
