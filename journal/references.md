# The references that define the gap

## Problem
The first references (last section) trained the product's own model. At real size, on typical seed 100, they gave 0.170 alone and 0.199 pooled,
while a prototype reached 0.239 with a head for each bank. A reference that shares the product's model also shares its limits.
Figures are mean average precision (AP), one run each.

## A stand-in for 6 billion rows
Extracts used to be cut from the full tables, which need 130 GB. Rows are independent, so generation can stop once both classes are full:
600 banks then take about 6 minutes on 3 cores. An extract has the first 16,000 fraud labels and 40,000 other rows of the true table (48,000 and
112,000 at an evaluated bank), and carries the full table's class counts. Trusted and test rows are those of the full data.
A bank that is selected many times sees rows again, so an extract may understate a method. One check: the first release's global head gives 0.242 on
the extracts of seed 0, against 0.243 on the full tables.

Alone trains on up to 200,000 fraud labels and 500,000 other rows of a bank, not on its full table. Pooled has 12,000 and 60,000 of each bank.
Sampling by class only shifts the logit. Both are lower bounds.

## Each bank alone, real size
| Model | Typical seed 100 | With source agreement |
| --- | --- | --- |
| LightGBM | 0.156 | 0.179 |
| LightGBM, sources weighted by a model of the trusted rows | 0.169 | 0.183 |
| Network, the same weights | 0.175 | 0.188 |
| Mean logit of the last two | 0.179 | **0.192** |

Source agreement lowers the score where only few sources report fraud. It needs no trusted fraud, which matters at a bank that has two.
I rejected telling the reference each source's true precision, because a bank does not know it. This table predates the oversampling and the finer bins
below, which together raised seed 0 from 0.265 to 0.267.

## Pooled clean labels
The network with a residual head for each bank reaches 0.252 on seed 100, and 0.201 with a global head. Useful therefore starts at 0.240 there, not at 0.225.
Against these references the first release closes about none of the gap at real size.

My first version was weak on the Handbook data. Batches had five frauds; oversampling them to 12% raised the network from 0.669 to 0.705.
LightGBM went from 0.738 to 0.755 with 1,023 bins instead of 255. Four times the steps gave the network 0.721, still below LightGBM, so I kept the shorter run.
The network is 0.06 below LightGBM on IEEE-CIS too, so part of the default's miss there may be common to networks.

## Baselines
A search at real size (`benchmarks.learning.tuning`, private heads) was cut short for time. Eleven trials moved FedAdam in round 80 from 0.167 to 0.171, and ten moved
fine-tuning from 0.112 to 0.130. Both stay below alone, and I kept their options. That is far less effort than the default had.
On the default's new network FedAdam reached only 0.155 in eight trials, so the baselines keep the network for which they were tuned.

## Limits of "not tuned on"
Intermediate versions of the default were measured on seeds 0-2 and on all four public sets. The kinds of failure found there (late stopping, wrong label columns,
wide tables) guided changes, which were tuned on seeds from 100.
After the last full measurement (`e445cee`), the default got faster input pruning and smaller samples (`20c32b5`). On seeds 0-2 at 20 banks, the cost of 430 columns
rose from 22%, 31% and 20% to 23%, 36% and 29%, one run each. With 17 columns the two commits are within 2%.

## The first release's references

"Useful" is a share of the gap from each bank alone to pooled clean labels. Either end can flatter us: a weak "alone" and a weak
"pooled" both lower the bar. So both were tuned, on seed 100 of the typical regime, and each is reported at its best stopping point
on the test rows. Figures are mean average precision (AP) on every fifth of the 600 banks.

### How they are trained

One loop, `train_with_adam`, serves all three. It draws 20 batches at a time and runs Adam on the embedding rows that they read, so
the 5M-parameter model costs little more than the small one. The pooled reference is that same loop on a "bank" whose sampler draws
from 24 real banks at a time, each with a chance proportional to its frauds.

Pooled clean labels could also have been FedAdam on clean labels. I did not use that: it would put federation's own losses into the
upper end of the gap.

### Each bank alone

The first guess was one learning rate for all blocks. It was wrong, and by enough to matter. With the first version of the model
(64 and 32 hidden units):

| Dense rate | Embedding rate | Best AP | At step |
| --- | --- | --- | --- |
| 1e-2 | 1e-2 | 0.048 | 40 |
| 3e-3 | 3e-3 | 0.048 | 80 |
| 1e-3 | 1e-3 | 0.049 | 160 |
| 3e-3 | 0 | 0.061 | 160 |
| 3e-3 | 3e-4, longer average | 0.068 | 160 |
| 5e-3 | 0, longer average | 0.070 | 160 |

Embeddings memorize one bank's few frauds within two epochs; by step 320 the first three rows are at 0.030 to 0.037. Freezing them gains
0.013 by itself, and a longer moving average (decay 0.8 for 0.5) about 0.009. The untuned reference would have made the gap a quarter wider.

With the final model (128 and 64 units), frozen embeddings give 0.065 at rate 3e-3 and 0.064 at 1e-2; an embedding rate of 3e-4 gives 0.064.

### Each bank reweighting alone

The same, with the three sequences and the weight model, and the encoder on the training gradient plus a share of the hypergradient.

| Share | Rate of the weight model | Best AP |
| --- | --- | --- |
| 0.3 | 1e-2 | 0.074 |
| 1.0 | 1e-2 | 0.075 |
| 0.3 | 3e-3 | 0.079 |

On the first model, a rate of 5e-2 fell to 0.048, below no reweighting at all: fast weights fit the handful of trusted frauds.

### Pooled clean labels

| Dense rate | Embedding rate | Best AP | At step | At the last step (40,000 or 60,000) |
| --- | --- | --- | --- | --- |
| 1e-2 | 1e-3 | 0.155 | 20,000 | 0.140 |
| 5e-3 | 2e-3 | 0.165 | 20,000 | 0.156 |
| 5e-3 | 2e-4 | 0.166 | 40,000 | 0.165 |
| 3e-3 | 1e-3 | 0.169 | 20,000 | 0.165 |
| 3e-3 | 5e-4 | 0.170 | 20,000 | 0.163 |
| 1.5e-3 | 5e-4 | 0.168 | 40,000 | 0.168 |
| **2e-3** | **3e-4** | **0.171** | 30,000 | 0.171 |

Quality is limited by the number of frauds, not by steps: every faster setting peaks and then falls. On the first model, no embeddings
at all gave 0.133 against 0.151.

The references use neither weight decay nor the default's spectral step, and the pooled one does not see the trusted rows. It is a
well-tuned conventional model, not an upper bound; a method can close more than 100% of the gap. The `full` model uses the same recipes
without tuning of its own.
