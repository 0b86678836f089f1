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

## Sources and segments
A hash modulo a table of 64 rows makes two of six sources collide with probability 21%, which would merge a good source with
a bad one. Exchanging names is not allowed. The histogram therefore also has 1,024 hash buckets for each of the two
columns, and the server ranks the buckets by frequency: dense indices, a collision probability of 1.5%, and 8 KB once.
A value that no bank of round 1 has gets the rank of its empty bucket, which is stable too.

## Category text
MurmurHash3 was chosen because ONNX Runtime has it, so an exported graph takes raw strings. Re-saving a CSV sample in
69 ways showed that `ONLINE` and `online`, and composed and decomposed accents, silently became different categories.
A-Z is now folded before hashing, and CSV text is normalized to NFC. Full Unicode case folding in ONNX depends on the
locales installed at the scoring host, so it stays out. Folding merges case-sensitive ids, but only as one more
collision in a hashed table. `online.` and full-width letters remain separate categories.
