# Timestamps of one day lost their signal

Found by the independent tester of scaling (a model).

**Symptom.** With a timestamp column that spans one day, the average precision was 0.031, against 0.107 with an offset subtracted.

**Cause.** The histograms hold float32 moments of the offset in each bin. Their difference, the variance, is noise below
`MIN_BIN_DEVIATION`, so the column was fitted as a constant.

**Fix.** For such a bin a bank also uploads the mean of the offsets as points on two small circles. These sums add across banks like
the others, need no common origin, and give the mean and the spread down to the precision of float32.

The first version still failed with one backdated row, which outweighed the spread of all others, and with fewer than eight values, such as
the days of a week. A bank now drops the outliers of a column whose middle 96% are narrow. They are then clipped like any outlier.

**Cost.** Five more values in round 1 for each narrow column. Values are still float32, so a Unix time has steps of 128 s.

**Test.** `test_narrow_column_is_standardized` in `tests/training/test_encodings.py`, and
`test_narrow_column_with_outliers_or_few_values_is_standardized` in `tests/data/test_scaling.py`.
