# Comparing models at a bank

## Problem

A bank had no way to tell whether the consortium's model beats its own. Point estimates do not settle it: with 38 frauds, average
precisions of 0.125 and 0.053 gave an interval of -0.006 to +0.157 for their difference.

## The interval

| option | verdict |
| --- | --- |
| A separate interval for each model | Both models err on the same rows, so this is far too wide. |
| Influence functions | One pass for average precision, but recall at a false-positive rate needs a density estimate. |
| A paired bootstrap over rows | Right, but 2,000 replicates of a table with millions of rows are billions of row visits. |
| The same over cells of rows with equal label and ranks | Chosen. Poisson weights add, so one draw serves a cell. |

The cells are exact. Beyond 200 frauds, the resampling of average precision is replaced by its linearization. Coarse ranks were used
there first, and [gave intervals of width 0](bugs/verdicts-without-intervals.md). A test compares the result with a bootstrap over rows.

How often two equally good models were declared different, at a nominal 5% (600 trials each, 2% fraud, normal scores with
correlation 0.64, 400 replicates; the standard error is about 1 point):

| frauds | 2 | 5 | 10 | 20 | 50 |
| --- | --- | --- | --- | --- | --- |
| false verdicts | 12.5% | 7.2% | 8.5% | 5.7% | 5.3% |

So there is no verdict below 20 frauds. An interval that contains 0 means "equivalent" only if it is narrow.

## The held-out rows

Calibration used to read the held-out rows too, which would have flattered the calibration figures. A test now flips their labels
and expects the same exported parameters. They are a tenth of the trusted set, about 200 rows, so `--data` will mostly say "too
few frauds". A larger share would take scarce trusted frauds from training, and even all 2,000 rows have only about 20 at a 1%
fraud rate. A later labelled table is the practical way, and the documentation says so.
