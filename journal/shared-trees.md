# Shared boosted trees

**Problem.** On IEEE-CIS the network closes 1% to 11% of the gap from a bank alone to pooled clean labels. Trained on pooled clean rows it
still trails LightGBM by 0.06 in average precision (AP), so the model class is the cause, not federation. An earlier prototype grew trees
from summed histograms and closed the gap, but needed 300 rounds and 38 MB: more than a bank's whole hour. It also took its bin edges
from pooled rows.

**State.** `fallowmere/trees/` is the pure code, and `stages/trees.py` runs it in masked rounds. The last section has the stage; the others use exact sums.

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

## The masked stage

A masked sum has the same error in all its values, and leaves differ in size by a factor of 1,000. Each leaf's sums are therefore divided by its H + |G| + penalty from
the round that created it. H alone would let a small leaf of frauds take most of the norm. All histograms are one segment, so the norm limit scales a bank's gradients and
Hessians alike, and only lowers its weight.

AP of the delivered mixture in the masked simulator, one run each. The network alone has 0.460 on `ieee-100`. Runs scatter by about 0.005.

| Change | `ieee-100` | `ieee-101` | kB a round |
| --- | --- | --- | --- |
| The first version: 8 bits of precision | 0.520 | 0.471 | 45-50 |
| Five times the rows and a fraud mass of 5,000 instead of 1,500 | 0.523 | | 50 |
| Four times the norm limit | 0.532 | | 56 |
| 10 bits, and the Hessians scaled down sixfold | 0.533 | | 51 |
| **12 bits, which fills the 16-bit words (chosen)** | **0.542** | **0.474** | 56 |
| 12 bits and four times the limit | 0.533 | | 56 |
| Two words for each value, which is about exact | 0.538 | 0.475 | 111-124 |

I had expected 8 bits to suffice, from the root's sampling noise. The likely cause of the loss is that a leaf's rare cells have the error of its large ones.

**Overflows.** Words were first sized from the last round's norm, as for the network. With 150 banks on real processes and cohorts of 36 to 115, 6 of 103 rounds were skipped:
the Hessians of all banks add up in one direction, so the sum grows with the cohort, while the limit moves in steps. The words now hold any sum. The same data with such cohorts
in the simulator then had no skip.

**Bytes.** The plan assumes 75 kB a round. `handbook` takes under 10, `ieee` 56, and 150 generated banks 95, because a category has up to 63 cells. The stage
therefore counts what it has sent, and ends early if the rest would not fit.

| Data | Network | Mixture | With 200 rounds | MB of the busiest bank, in all |
| --- | --- | --- | --- | --- |
| `ieee-0` | 0.446 | 0.517 | 0.522 | 10.2; 14.9 |
| `ieee-1` | 0.425 | 0.500 | 0.500 | 11.2; 15.9 |
| `ieee-2` | 0.438 | 0.494 | 0.496 | 11.0; 15.8 |
| `handbook-0`, `handbook-1` | 0.756, 0.762 | 0.763, 0.767 | | 5.3 |
| `typical-0-20` | 0.206 | 0.210 | | 9.2 |
| 150 generated banks, `full`, 20 steps | 0.290 | 0.288 | | 6.6 |

The trees decide `ieee`, add 1% to 2% on small generated banks and `handbook`, and nothing once the network has many banks. The last row lost 0.9% at a weight of 0.21, although the
held-out loss showed no gain. The server needs 15 to 20 ms for a round of boosting, and a bank about 2 s for the whole stage.

Compiling the split search took 4.9 s, nearly all for numba's `argsort` and fancy indexing, in the leader's first round of boosting. An insertion sort takes 1.3 s.

Not built: scaling a cohort's sum to the consortium, and dividing the bytes among concurrent runs. Not measured: 600 banks.
