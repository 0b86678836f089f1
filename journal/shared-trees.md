# Shared boosted trees

**Problem.** On IEEE-CIS the network closes 1% to 11% of the gap from a bank alone to pooled clean labels. Trained on pooled clean rows it
still trails LightGBM by 0.06 in average precision (AP), so the model class is the cause, not federation. An earlier prototype grew trees
from summed histograms and closed the gap, but needed 300 rounds and 38 MB: more than a bank's whole hour. It also took its bin edges
from pooled rows.

**State.** `fallowmere/trees/` is the pure code. No stage runs it, because histograms must not be sent unmasked.

## Design

| Part | Choice | Why |
| --- | --- | --- |
| Labels | The posterior of each fraud label under the network's noise model, and a miss rate for each bank | Trees on noisy labels end below a bank alone (prototype) |
| Numeric bins | A fixed grid of 255 on `asinh` of the scaled value | The encoding stage has already aligned the banks, so no round fits edges |
| Category bins | The 62 most frequent vocabulary values of each column | One sum of 16,384 values finds them |
| Cells | At most 8 for a numeric column, with edges that shift in each round | Half the bytes of 16, at equal AP |
| Columns | 16 for each tree and round, drawn by their recent gain for each uploaded cell | See below |
| Pipeline | Two trees start in each round, are split for nine, and get their values in the tenth | No upload refers to an earlier one, so cohorts may change |
| Rows | 2,000 at each bank, drawn by the size of their derivatives | 6,000 gained nothing |
| Private statistics | Out-of-fold fraud ratios of one entity column, crossed with each other category | A card is at one bank only |

Two rounds come first: one sums the category counts and the entity gains, and one the masses of the bins.

## Each change

`python -m benchmarks.learning.trees ieee-100`, with 20 banks and 100 rounds. Each AP is the mean of two tree seeds, which differ by up to
0.01, so differences below 0.005 are noise. *Mixture* gives the network (0.458) a quarter. Alone is 0.457, and pooled clean labels 0.548.
Megabytes are those of the busiest bank at 16 bits a value.

| Change from the first version (16 cells, rate 0.15, category penalty 1,000, columns drawn by the root of their merit) | Trees | Mixture | MB |
| --- | --- | --- | --- |
| None | 0.535 | 0.543 | 8.1 |
| No private statistics | 0.496 | 0.501 | 8.0 |
| Uniform columns | 0.531 | 0.540 | 8.8 |
| Columns in proportion to their merit | 0.537 | 0.546 | 7.8 |
| Rate 0.1; 0.22 | 0.529; 0.535 | 0.539; 0.545 | 8.3; 7.8 |
| Category penalty 100 | 0.537 | 0.546 | 8.5 |
| 32 columns | 0.538 | 0.546 | 16.4 |
| 16 leaves a round | 0.536 | 0.545 | 13.2 |
| 14 rounds of splits | 0.537 | 0.544 | 13.4 |
| Four trees a round, rate 0.08 | 0.537 | 0.544 | 16.1 |
| 6,000 rows | 0.532 | 0.541 | 6.6 |
| Penalty 5; least gain 0.5 | 0.532; 0.536 | 0.542; 0.544 | 8.1; 8.3 |

| Change from the second version (rate 0.2, category penalty 200, columns by merit) | Trees | Mixture | MB |
| --- | --- | --- | --- |
| None | 0.540 | 0.548 | 7.9 |
| **8 cells: the default** | 0.540 | 0.548 | 4.9 |
| 8 cells and 8 columns | 0.537 | 0.545 | 2.5 |
| 50 rounds of four trees | 0.531 | 0.541 | 7.3 |
| 200 rounds, rate 0.1 | 0.547 | 0.553 | 16.2 |
| 1,000 rows | 0.535 | 0.543 | 8.4 |
| A random quarter of the banks in each round | 0.511 | 0.525 | 3.0 |
| 400 noise columns: uniform; by merit; by cumulative gain | 0.502; 0.514; 0.518 | 0.521; 0.529; 0.531 | 9.6 |

Rounds buy more than wider uploads do. The wrong guess was that drawing by merit would replace a screening round: it recovers only a third of
the loss from noise columns. A merit from cumulative gains was no better on the narrow table, and was dropped.

## Data that was not tuned on

One run each, with the network of 1f78238. *Mixture* has equal weights here, because the share was not chosen on held-out rows. Alone and
pooled are the references that were measured earlier for these splits.

| Data | Alone | Network | Trees | Mixture | Pooled | Gap closed by the trees | MB |
| --- | --- | --- | --- | --- | --- | --- | --- |
| `ieee-0` | 0.430 | 0.432 | 0.523 | 0.519 | 0.523 | 100% | 4.7 |
| `ieee-1` | 0.429 | 0.436 | 0.500 | 0.505 | 0.518 | 80% | 4.6 |
| `ieee-2` | | 0.421 | 0.491 | 0.494 | | | 4.5 |
| `typical-0-20` | | 0.199 | 0.170 | 0.199 | | | 6.6 |
| `conflicting-0-20` | | 0.126 | 0.069 | 0.119 | | | 6.7 |
| `irregular-0-20` | | 0.193 | 0.166 | 0.193 | | | 6.5 |

A bank needs about 1 s of CPU time in all. The splits of IEEE-CIS share their transactions, and the pooled reference has no private statistics.
On `conflicting` an equal mixture loses 5%, so the evaluation stage must weight the members.

## What a stage still needs

- The sums here are exact. Leaves differ in scale by a factor of 1,000, so a masked upload needs a scale for each leaf, from its priority.
- The posteriors come from a subclass in `benchmarks/learning/tree_inputs.py`; `FraudProblem` should return them.
- The statistics read a bank's sample. At real size they need the whole table, because a card has few rows.
- A cohort's sum should be scaled to the consortium, or the penalties to the cohort. A quarter of the banks cost 0.03.
- Banks with a wrong label column must be left out, as the network does. Nothing bounds a hostile bank's histograms yet.
- Stored state, export, ONNX and calibration. Not measured: 600 banks, real size, the other public data sets.
