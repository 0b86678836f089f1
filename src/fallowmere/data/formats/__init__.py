"""Reads Parquet and CSV files as batches, and converts their columns to numbers, times and hashes."""
