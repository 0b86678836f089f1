# The scorer read row labels as values

**Found by** an independent tester (a model), on 8324d74.

**Symptom.** `score_rows(frame.to_dict())` scored the row labels as every column's values: average precision 0.03 against 0.31. A dict of
Series was paired by position, also after one had been sorted. A list that began with a date lost the time of each datetime, and a Polars
Categorical column raised an Arrow error.

**Cause.** Whatever `pyarrow.array` converts was accepted, and it iterates over a mapping's keys.

**Fix.** A column must be a sequence in row order. A mapping, a set, a DataFrame, Series with different indexes and a mix of dates and times
are an `InputError` that names the column. Reading a mapping's values was rejected: JSON with sorted keys has the rows in the order 0, 1, 10,
and the caller would pair the scores wrongly. A dictionary of string views is converted like a plain column of them.

**Tests.** `tests/serving/test_export_scorer.py`: `test_column_that_arrow_would_misread_is_refused`, `test_scores_equal_those_of_predict`.
