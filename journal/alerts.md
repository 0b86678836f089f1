# Thresholds, reasons, and raw text in ONNX

## Problem

A bank with a model could not run its alerts. `evaluate` gave no threshold; with a fixed one, the number of alerts fell by 1% to 22% after one retraining. An analyst got no reason for an alert. A service that
passed space-padded categories to the ONNX graph silently lost a sixth of its average precision.

## The threshold of an export

The bank states an alert rate, and each export takes the quantile of its scores. A false-positive rate would need labels, and a few hundred held-out rows do not determine it.

| rows for the quantile | verdict |
| --- | --- |
| The validation table | Too small, and it may be enriched with frauds. Not run. |
| The test table | Chosen. Nothing is fitted on it, and it needs no labels. |
| A sample of the training table | The fallback, since the test table is optional. |

I expected the training rows to give too high a threshold, because the entity ratios of a mixture include them. That did not show. The ratio of the achieved to the stated rate of 0.5%, on the second half of
the test table, for four of eight generated banks with at least 40,000 rows, and mixtures of seeds 0 to 2:

| quantile of | median | range |
| --- | --- | --- |
| The first half of the test table | 1.00 | 0.71 to 1.08 |
| The training table | 0.99 | 0.79 to 1.07 |

The three ratios below 0.9 are of the two banks with under 20,000 rows in each half. The data has no drift; with drift, only recent rows can keep the rate.

A threshold lies halfway between two scores. One that equals a score would let ONNX, which agrees to 1e-4, move that row and all that tie with it.

## Reasons

| method | verdict |
| --- | --- |
| Gradient times input | Has no value for trees or categories. Not built. |
| Shapley values by sampling | Tens of scores for each column, and it needs reference rows in the export. Not built. |
| One column at a time against sampled rows | It would put customers' values into every export, and old exports lack them. Not built. |
| One column at a time against a neutral value | Chosen. The scaling already has the mean and the share of nulls, so any export works. |

The share of rows with exactly one planted cause whose strongest reasons are exactly its columns (`tests/serving/planted_causes.py`; four banks, about 450 new rows for each cause; the range over seeds 0 to 2):

| cause | network | mixture |
| --- | --- | --- |
| A large amount; a value in a mostly null column; a rare segment | 1.00 | 1.00 |
| A null | 0.998 to 1.00 | 1.00 |
| A number together with a category | 0.994 to 0.996 | 1.00 |
| Two of 200 merchants | 0.89 to 0.996 | 1.00 |

The network misses where it has hardly learned the merchants: their rows score 0.02 to 0.11 instead of 0.5. With 10 columns, scores and reasons took 7 to 15 times as long as scores. Correlated columns were not planted.

## Raw text in ONNX

Opset 20 has `StringSplit`, `StringConcat` and `RegexFullMatch`, but no replacement. The graph selects the irregular texts with one expression, splits them, joins the parts in a `Loop`, and scatters them back. So
canonical inputs pay for little more than that expression. CPU ms on one shared core for a mixture with five categorical columns, three alternating runs:

| input | before | after |
| --- | --- | --- |
| One row | 0.25 to 0.29 | 0.22 to 0.34 |
| 2,000 canonical rows | 77 to 110 | 82 to 96 |
| 2,000 rows, all padded | 69 to 88, with wrong scores | 97 to 107 |

- **Failed:** transposing the parts and gathering a row. ONNX Runtime 1.32's `Gather` copies only the first string of a block, and leaves the others empty. The graph gathers along the last axis.
- **Not expressible:** Unicode normalization and case folding, time zones, and the marks in numbers, which depend on the whole column. `read_onnx_inputs` has those, now also for tables in memory.
- **Rejected:** a second output that flags such texts. Programs that unpack all outputs would break.
- A model of an earlier spelling gets no rules, because it may have learned a padded text as a category of its own.

## The memory of `evaluate`

Sorting all scores took about 40 bytes a row. Every figure depends only on how many rows lie between two frauds' scores, and on the highest legitimate scores, so all are now counted in chunks, and stay exact. On 20M
rows with one model, the peak fell from 1,029 to 366 MB, and the time was 30 and 33 s (one run each, on busy cores). The labels and the scores remain: 100 MB of that. Spilling them to disk was not built.
