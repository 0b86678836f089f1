# One wrong time made every row an alert

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** With one time of 1970-01-01 among 60,000 rows of 30 days, `evaluate --alerts-per-day 20` flagged all rows, and reported 3 a day.

**Cause.** The number of days was the latest time minus the earliest.

**Fix.** `serving/day_counts.py` drops the first and last dates that have under a twentieth of the usual rows. If the remaining span is over
1.5 times what the rate of the median ninth of the rows explains, that rate decides. Trimming fixed quantiles was rejected: it shortens every
clean table, and fails once the wrong times exceed the quantile.

**What failed.** The first fix split the dates at gaps, dropped small periods and counted no gap of over a week. A second tester showed that it
counted 12 days for the dates of 12 months, and still gave twice the budget with a thin tail of early times, or with 6% of the rows in another year.

**Test.** `tests/serving/test_day_counts.py`.
