"""Daily retraining on drifting data, under faults, joins and departures."""
