# Screening the columns of wide tables

**Problem.** The `wide` regime adds 413 columns to the 17 of `typical`. The network then lost 14% to 28% of its average precision (AP): its first layer
shrinks to 32 units, it has no ramps, and it fits the noise. Shared trees recovered only a third of their loss by drawing columns by merit (shared-trees.md).

## Options

| option | verdict |
| --- | --- |
| Test the columns in round 1 | The cells need the scaling, which that round fits. Its bins by powers of 4 put a narrow column into one. |
| Set the rejected columns to zero | Not built. The network would keep the shape, the bytes and the time of the wide schema. |
| Drop them from the schema | The schema is part of the run's identity, of each bank's cache and of every export's inputs. |
| **One more round, after which the network is created for the selected columns** | Chosen. `Dimensions.columns` stores them, so states, views, exports, ONNX and warm starts follow without a new format. |

Each bank sums a score test's terms over a secret sample of up to 2,000 fraud labels and four times as many other rows, in 13 cells of each number and 256 of each category.
The terms are centered within the bank, so a column that only tells banks apart is not selected. A number needs p < 0.002, and a category p < 0.05. The thresholds were not tuned.

## Result

In the masked simulator with the defaults, one run each:

| data | network | with the trees |
| --- | --- | --- |
| `typical-0-20` | 0.206 | 0.210 |
| `wide-0-20`, before (an earlier release, without trees) | 0.171 | |
| `wide-0-20`, screened | 0.188 | 0.194 |

The test kept all 17 real columns, 18 of the 24 noisy copies of real columns, and 3 of the 389 columns of pure noise. So it removes the irrelevant columns, but **the
result is still 8% below the narrow table, against a goal of 3%.** The copies predict the label, so no test of single columns rejects them, and with 31 numbers the network has 4 ramps
for each instead of 8. Restoring the 8 gave only 0.191 and 0.196.

## Redundant columns

A second round sums the Gram matrix of five basis functions of each selected number, and their products with the label: 44 kB for 28 columns. The server goes through the columns
by falling effect, and drops one whose score test, given those that it has kept, is no longer significant.

| `wide-100-20`, one run each | numeric columns | network | with the trees |
| --- | --- | --- | --- |
| The narrow table | 12 | 0.129 | 0.132 |
| One round | 28 | 0.119 | 0.124 |
| Two rounds | 16 | 0.125 | 0.129 |

Without a least number of columns the test dropped all copies, but also `amount`, whose weak effect `amount_to_average` explains. With 16 it stays, and so do four copies.
`country` fails the first round's test.

## Limits

- A column that matters only together with another, or with opposite signs at different banks, is dropped. Schemas of up to 128 columns are therefore not screened. `amount` passed with a quantile of only 3.3.
- A warm start keeps its parent's selection, and adds new columns untested. A column that becomes predictive waits for a cold start.
- Banks still read and scale all columns in every round.
