"""Secure aggregation with the coordinators as key holders, without I/O. No process uses it yet.

A bank subtracts one mask for each seed from its fixed-point update, aggregators add the masked words, and a
majority of the replicas releases the sum of the masks once for each round (journal/masking.md).
"""
