"""Runs as stored objects: their specs, statuses and model versions. No I/O and no clock."""
