"""Durations, times and sizes as text."""

import time

from fallowmere.intervals import CONFIDENCE, Interval


def format_duration(seconds: float) -> str:
    """Return `seconds` in at most two units: "0.4 s", "42 s", "3 min 44 s", "2 h 5 min", "3 d 4 h"."""
    if seconds < 10:
        return f"{round(max(seconds, 0), 2 if seconds < 1 else 1):g} s"
    for unit, minor_unit, minor_seconds, ratio in (
        ("d", "h", 3600, 24),
        ("h", "min", 60, 60),
        ("min", "s", 1, 60),
    ):
        major, minor = divmod(round(seconds / minor_seconds), ratio)
        if major:
            return f"{major} {unit} {minor} {minor_unit}" if minor else f"{major} {unit}"
    return f"{seconds:.0f} s"


def format_time(timestamp: float) -> str:
    """Return the local date and time of the Unix time `timestamp`, with the time zone."""
    return time.strftime("%Y-%m-%d %H:%M:%S %Z", time.localtime(timestamp))


def format_megabytes(byte_count: float) -> str:
    """Return `byte_count` in decimal megabytes."""
    return f"{round(byte_count / 1e6, 2 if byte_count < 1e7 else 1):,g} MB"


def format_interval(interval: Interval, number_format: str) -> str:
    """Return `interval` in words, with its bounds in `number_format`."""
    return f"{CONFIDENCE:.0%} interval {interval[0]:{number_format}} to {interval[1]:{number_format}}"
