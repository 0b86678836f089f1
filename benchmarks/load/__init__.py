"""Thousands of banks in a few processes, with valid masked uploads, against real servers."""
