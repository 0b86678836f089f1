"""Transitional."""


def serialize_sum(total):
    return total.to_bytes()
