# One wrong time made every row an alert

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** With one time of 1970-01-01 among 60,000 rows of 30 days, `evaluate --alerts-per-day 20` flagged all rows, and reported 3 a day.

**Cause.** The number of days was the latest time minus the earliest.

**Fix.** `serving/day_counts.py` splits the dates into periods at gaps that the table's rate of rows cannot explain. It drops periods with
under a twentieth of the rows of the median row's period, and counts no gap of over a week. Trimming fixed quantiles was rejected: it
shortens every clean table, and fails once the wrong times exceed the quantile. A wrong time on the day next to the table still counts.

**Test.** `tests/serving/test_day_counts.py`.
