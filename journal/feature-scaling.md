# One scaling from summed histograms

## Problem
Columns are raw and unknown in advance: amounts over six orders of magnitude, signed balances, flags, coordinates,
fillers such as -999. The scaling must be the same at every bank, the server sees only sums, and there is one round to
get it, with a message whose size follows from the schema alone. So bins cannot adapt to the data.

## Options
Mean average precision after 60 rounds with an early version of the default method: 60 generated banks, cohort 15,
small model, three training seeds. The standardizing baselines got exact pooled moments.

| Transform | Average precision |
| --- | --- |
| `asinh(x)` | 0.084, 0.085, 0.082 |
| `(x - mean) / deviation`, clipped | 0.109, 0.116, 0.118 |
| `asinh(x)`, then standardized | 0.126, 0.134, 0.130 |
| **Fitted `asinh((x - center) / width)`, then standardized** | **0.128, 0.134, 0.137** |

On our generator, fitting the center and width gains nothing beyond seed noise, because its columns are mostly
log-normal with values above 1. I kept it for columns that we do not generate: a fixed `asinh(x)` is linear for a skewed
column of small values, and splits a normal column of large signed values into two clusters. `tests/data/test_scaling.py`
checks ten shapes, from 1e-9 to 1e15, for a correlation above 0.96 with the underlying normal variable.

I did not build a quantile transform. It needs much finer bins, flattens the tails where fraud lives, and needs a
search in ONNX, where this one is five operators.

## The histogram
Logarithmic bins cover any scale but cannot resolve a latitude of 48.1 ± 0.05, which would take thousands of bins
a column. Instead each of 105 wide bins (powers of 4, both signs) carries the mean and variance of the logarithm
within it. That is 315 floats a column, and resolves a spread of 0.05% of the magnitude. The moments of a bin with one row
would be that row's value, so bins with fewer than 10 rows report those of a uniform distribution. A bin in which all
rows are equal still reveals their common value. Since `upload-size.md`, only the nonempty bins are sent.

## Failures
- The first fit used plain means and deviations, so one bank that put its mass at 2^60 could squash a column for all.
  Transformed values are now winsorized at six typical distances from the median.
- With that, the same input gave a NaN: the 99.9% quantile was a candidate center, and seen from 2^60 all real values are
  equal. Even a finite result would have had no float32 precision left. Centers are now kept near the median.
- A floor on the variance within a bin, meant for timestamps, would have made the rounding noise of a 0/1 flag its
  typical distance. Variances below the resolution are now zero.

## Sparse columns, sentinels and minorities
Winsorizing was not enough. A column with 99% zeros clipped all its other values to 8, and when a fifth of the banks wrote -999999 for
null, the average precision of the others fell from 0.188 to 0.152. Four changes, each measured alone on ten banks of 10,000 rows.
The last four columns are the standard deviation of the correct values after scaling, which should be 1.

| Change | 30, 300 and 5,000 among 99% zeros | Sentinel at 4 banks | Sentinel at all | Milliseconds at 4 banks | Cents at 4 banks |
| --- | --- | --- | --- | --- | --- |
| None | 8, 8, 8 | 0.03 | 0.02 | 0.00 | 0.51 |
| A bank limits the weight of its two most frequent values | 1.2, 2.7, 4.4 | 0.03 | 0.02 | 0.00 | 0.51 |
| A dominant value maps to 0, the others logarithmically | 1.8, 4.6, 8 | 0.03 | 0.00 | 0.00 | 0.51 |
| A bank leaves out isolated frequent extremes | 8, 8, 8 | 0.97 | 0.95 | 0.00 | 0.51 |
| Votes limit each bin to the median bank's share | 8, 8, 8 | 0.98 | 0.02 | 1.09 | 0.75 |
| **All four** | **1.4, 3.5, 6.2** | **0.97** | **0.95** | **1.09** | **0.75** |

The server sees only a sum, so it cannot take a median over banks. But a bank can add a vote for each of three thresholds that a
bin's share exceeds (0, 1% and 10%), and the sum of the votes brackets the median. If the majority agrees on less than 30% of the mass, as
with the longitudes of banks on several continents, all bins count. I did not build the median of the banks' quantiles: it describes a
typical bank, not the consortium, and would clip such a column. Nor did I build a later refit, which changes the meaning of trained weights.

A right scaling was still not enough, although I had expected it to be. The four banks of 20 now trained the shared encoder on inputs of -8. So a bank
also votes for the conventional code that it has instead of nulls, and a code that is an outlier in the consortium becomes null for all. Average precision after
30 rounds with the algorithm of release 0.1.0, three training seeds:

| Data | The 16 other banks | The 4 banks |
| --- | --- | --- |
| With nulls | 0.153, 0.158, 0.153 | 0.099, 0.100, 0.103 |
| -999999, clipped | 0.147, 0.145, 0.147 | 0.057, 0.053, 0.049 |
| **-999999, read as null** | **0.152, 0.157, 0.154** | **0.098, 0.098, 0.101** |

Reading every value far outside the range as null would need no list of codes, but would score a huge transaction as one without an amount.

Two limits remain. A minority whose wrong values share the bin of a narrow column (a factor of 4) still widens it. And a bank that
forges its upload can outvote the others; it then has the influence that the winsorized fit allows, plus that of removing bins, of which 30% of the mass must stay.

## What a histogram reveals
The moments were exact, and the shares had the sample's row count as their denominator. Where only disputed rows have a source, the share
of that source was the fraud rate. Now sources report only presence, shares have three significant bits, and offsets are rounded to 1/16
of a bin. A bin with 50 rows and a fifth of the weight is rounded to at most a quarter of its deviation, which narrow columns need; a value that
fills such a bin is still readable. Dropping every bin under 10 rows failed: with 100 rows a bank over 30 bins, scaled deviations were
1.6-4.7. Dropping only the tails gave 1.2-1.3. The outermost nine rows on each side now count towards the last bin before them.

## Sources and segments
A hash modulo a table of 64 rows makes two of six sources collide with probability 21%, which would merge a good source with
a bad one. Exchanging names is not allowed. The histogram therefore also has 1,024 hash buckets for each of the two
columns, and the server ranks the buckets by frequency: dense indices, a collision probability of 1.5%, and 8 KB once.
A value that no bank of round 1 has gets the rank of its empty bucket, which is stable too.

## Category text
MurmurHash3 was chosen because ONNX Runtime has it, so an exported graph takes raw strings. Re-saving a CSV sample in
69 ways showed that `ONLINE` and `online`, and composed and decomposed accents, silently became different categories.
A-Z is now folded before hashing, and text is normalized to NFC ([table-reading.md](table-reading.md)). Full Unicode case folding in ONNX depends on the
locales installed at the scoring host, so it stays out. Folding merges case-sensitive ids, but only as one more
collision in a hashed table. `online.` and full-width letters remain separate categories.
