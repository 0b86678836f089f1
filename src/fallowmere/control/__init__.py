"""The operator's side of a running service: its runs, schedules and model versions."""
