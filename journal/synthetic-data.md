# The synthetic consortium

## Problem
Every quality figure comes from generated data, so the generator can decide the comparison. If label noise were a
function of the source alone, per-source weights would be the exact cure. If it were uniform, it would hardly change the
ranking, and nothing would need curing. The generator was therefore fixed before any training method ran on it, and was
checked only against its own true probabilities. Its constants are my judgement; none is fitted to real bank data.

## Choices
| Part | Choice | Rejected, and why |
| --- | --- | --- |
| Features | 12 correlated normal traits, shifted by region and bank, recorded through skewed, rounded, partly null columns | Normal columns would not test scaling or nulls |
| Fraud | Soft conjunctions of three conditions (8 shared, 3 for each of 6 regions), weak linear terms, merchant and category effects | A random network as teacher has the form of our own model |
| False positives | Concentrated on two conjunctions of each source, at a rate proportional to the bank's fraud rate | One flip rate for all banks would bury a 0.1% bank and spare a 4% bank |
| Missed frauds | More likely for small amounts, by source and bank | Noise in one direction only |
| Source | Depends on the bank, the channel and the true label | An independent source would hide the leak if a model read it |
| Sizes | Quantiles of a Pareto distribution truncated at 40x | Random draws miss the ends of the range with few banks |
| Test size | 30 expected frauds, at least 2,000 rows | A fixed size leaves a 0.1% bank with a handful |

Even the worst source of the typical regime has real frauds (21-26% of its positive labels), and the best has mistakes
(4%), so neither dropping nor trusting a source is exact. Regimes change only the noise and the signs of patterns; the
features of a seed are the same.

## Check
Mean average precision over 20 banks of 60,000 rows, for seeds 100 and 101. The linear model is least squares on the
hidden traits and the channel, scored on the rows that it was fitted to.

| Regime | True probabilities | Those of another bank | Linear model |
| --- | --- | --- | --- |
| typical, corrupted, clean | 0.42, 0.42 | 0.18, 0.17 | 0.15, 0.11 |
| conflicting | 0.37, 0.38 | 0.09, 0.05 | 0.13, 0.11 |

The task is non-linear and far from saturated. Banks differ more than I had intended: another bank's true model, which
usually has three wrong regional patterns and lacks three, keeps less than half of the precision. A shared model can
infer the region from the merchant's country, so I kept these first values rather than tune them.

Each bank's intercept is solved on 20,000 pilot rows. Realized fraud rates were 1.00-1.02 times the target on average,
with a deviation of 7-11% that includes the check's own sampling error.

## Five regimes with properties of real data
A likelihood that models label noise can be right for the wrong reason: in the first four regimes every row has a source
that is nearly independent of its label, all errors are soft conjunctions, and two sources are nearly clean at every bank.
These regimes remove one such convenience each. Their constants were set once, before any method ran on them.

| Regime | Choice | Rejected, and why |
| --- | --- | --- |
| `disputed` | The typical labels, but a row labelled legitimate is `undisputed` unless an analyst cleared it after an alert | New labels too: a loss could then not be attributed to the source column |
| `irregular` | Six functional forms of error, including hard thresholds and merchant ids; half of the banks permute the error rates | Only uniform flips, which hardly change a ranking |
| `drifting` | One shift for the whole consortium, in the features and in the fraud model; trusted rows stay in the training period | Independent shifts by bank, which average out in a shared model |
| `wide` | 389 noise columns of five shapes and 24 noisy copies of recorded columns, from a separate random stream | Copies of the hidden traits, which would add information where a column is null |
| `misconfigured` | Every fifth bank exports one of three flags as its label, in its trusted rows too | Random labels, whose gradients cancel; or right trusted rows, which a wrong column mapping would not leave |

Except in `irregular`, all other values equal the typical regime's, so a difference in quality is paired.
Release 8a9433c on 600 small banks with private heads, mean AP of seeds 0-2: typical 0.226, disputed 0.225, irregular 0.220,
drifting 0.177. On 20 banks, `wide` takes it from 0.151 to 0.103.

## Cost
Rows are drawn in chunks of 100,000, and banks in parallel. The default 600 banks (15M training rows, 0.5 GB) took 12 s on
19 cores. 82M rows took 330 s of CPU time and 338 MB. One bank is never split across cores, so an 80M-row bank takes
over five minutes however many there are.

The pattern activations were 1.8 s of the 3.9 s that 2M rows took, because each temporary of a chunk had 26 MB. Blocks of
2,000 rows, and only the patterns of a row's own source, brought them to 0.4 s with byte-identical files (one profile each).
The largest remaining parts are the Parquet writer and the normal deviates. A faster random generator would change the output.
