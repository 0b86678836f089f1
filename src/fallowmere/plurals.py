"""Counts in messages."""


def format_count(count: int, noun: str) -> str:
    """Return `count` followed by `noun`, which must have a regular plural: "1 bank", "1,200 banks"."""
    return f"{count:,} {noun}{'' if count == 1 else 's'}"
