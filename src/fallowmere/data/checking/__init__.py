"""Checks a bank's tables against the schema and against the other banks."""
