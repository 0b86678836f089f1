"""Scores the models of format version 1 as their release did."""
