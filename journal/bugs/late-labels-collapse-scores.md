# A time column and late labels collapsed the scores of new rows

**Symptom.** With a timestamp among the features and frauds that are reported after 10 to 60 days, the next month's rows got 5-9% of their frauds,
in three of five seeds. A tester (a model) found it.

**Cause.** The newest rows have no fraud labels yet. The model learns that, and extrapolates it. The trusted rows hide the error in the calibration,
because they cover the training period.

**Options.**

| Option | Outcome |
| --- | --- |
| Drop columns whose values look like epoch times | Rejected on paper. It misses a day counter, and drops an account's opening date. |
| Drop columns whose label rate falls toward their end | Rejected on paper. With few trusted rows, that also describes an honest trust score. |
| Clip to the training range | Not enough: the range ends where the labels are missing. |
| **Substitute values beyond an abrupt end** | Chosen. A stationary column never exceeds its end, so a wrong guess costs nothing. The substitute keeps the mean score of the trusted rows. |
| Drop rows that are younger than a declared delay | Rejected on paper. It loses the newest frauds, and all rows of a short history. |
| **Offsets in the likelihood for a declared delay** | Chosen. Each bank estimates a reporting curve for each source. |

**Results.** Three banks of 30,000 rows and 3,000 trusted rows, 180 days, seeds 100 to 102. The ratio is predicted over actual frauds in the next month,
as the geometric mean over the banks. Without any time column, AP is 0.232 on the tables of the unmarked lines.

| Column | Ratio | AP |
| --- | --- | --- |
| Timestamp; the same, scored two years later | 1.03-1.10; 1.03-1.07 | 0.232 |
| Epoch milliseconds; day counter; week counter | 0.87-1.04; 0.94-1.07; 0.87-1.01 | 0.231; 0.228; 0.224 |
| Date as 20250301; month as 202503 | 0.78-1.03; 0.54-0.91 | 0.223; 0.204 |
| Timestamp, day and week together | 0.73-0.92 | 0.231 |
| Date as a category | 0.96-1.07 | 0.232 |
| 10% null times; 0.04% mistyped years (other tables) | 1.01-1.10; 0.97-1.12 | 0.224; 0.223 |
| 150 trusted rows, with 180, 75 and 45 days | 0.81-0.96; 0.57-0.74; 0.42-0.51 | 0.232 |
| Declared, with 180 and 75 days | 0.92-1.10; 0.93-0.94 | 0.232 |

The limits alone give the undeclared lines. The offsets alone decide where the time is no feature and there are no trusted frauds: the test's ratio
was 0.30 without them. The generated data has no column that ends abruptly in time, and its AP did not change (low-risk-scores-scatter.md).

**What went wrong.** With trusted rows from the first 120 days only, one of three runs took 99% of the labels for false. The outer loss assumed that
the trusted rows have the noisy rows' bias, so their mean residual pushed the false-positive logits without end. They now have their own bias. A prior
deviation of 0.3 on it cured this case, but not trusted rows that were selected by their amount; 1.5 cures both.

**Weeks, months and other models.** New rows share the last month with the training table, so no limit protects them, and a week of the year or a
category has no upper end at all. A column now becomes constant if the training labels lack frauds in one of its values and the trusted rows gain 5 nats
without it, or 1.5 if it ends abruptly with low scores. If the trusted rows end earlier than the training rows, the limit is their end. Baselines and
PyTorch models use the same code. The first version chose the columns by the model's residuals, and so dropped the noise columns of untrained models.
The second made the amount constant at one bank of `handbook-2`, whose 14 trusted frauds gained 7 nats from that, and its AP fell from 0.81 to 0.05. A time column
moves the logits of the fraud labels by a deviation of 0.3, and that amount by 5.7, so the limit is now 1.

**A week of the year with few trusted frauds** still gave new rows a ninth of their score. I had looked for evidence in the labels, but the values have it: under a year of history leaves a gap, here between weeks 5 and 42,
and new rows lie in it. If the scores are low at the lower edge of a gap and ordinary at the upper one, a value in it now counts as the upper edge, unless the trusted rows confirm the column.
My first version used the median of the fraud labels without those conditions, because I believed that no other column has new rows in a gap. An independent tester (a model) showed that ages do:
accounts that grew into a gap got ten times their probability. A wrong guess now gives such a row at most four times the mean score, and comes with the message below if the edge is under 40% of the mean.
Exports have a new optional block, `range_gaps`.

**No fix is possible for the last week or month that new rows share with the training table.** `test_column_that_may_be_a_month_or_a_trust_level_is_named` has two consortia with the same training tables: in one the
highest value lacks labels because they are late, and in the other because it is safe. Only trusted frauds tell them apart. If a numeric column ends with scores below 40% of the mean, and the trusted rows
do not confirm that by 3 nats, the client and `export` now name the column, the ratio and the declaration.

**Open.** A categorical week or month with few trusted frauds gets neither a gap nor that message. Some undeclared runs still swap the latent classes;
their scores were right, because the trusted rows set the rate. The shared head has no limits.

**Test.** `tests/models/test_label_delay.py`. The day counter and both declared cases fail without the fix. The timestamp and the date pass there on that seed.

**Format.** A scorer of 8324d74 would ignore an export's gaps without a message, so such an export has format version 6, which it refuses.

**False warnings.** On three splits of the ULB data, whose columns are principal components, the warning about a column that may follow the calendar appeared six times in the first two.
