"""Boosted trees that a server grows from sums of the banks' histograms. Pure functions, without I/O.

journal/shared-trees.md has the design and its measurements.
"""
