"""Transitional."""

from fallowmere.codec.integer_sum import IntegerSum


def encode_frame(frame: tuple[IntegerSum, int]) -> bytes:
    """Transitional."""
    return frame[0].encode_frame(frame[1])
