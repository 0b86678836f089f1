"""Measures how often the checks of masked payloads accept each kind of payload, over random challenges.

Usage: python -m benchmarks.privacy.masking_checks [--trials N]

The checks are linear, so the openings are computed from unmasked payloads.
"""

import math
from collections.abc import Callable
from functools import partial

import click
import numpy as np

from benchmarks.learning.reporting import map_in_processes, print_table
from fallowmere.codec.layout import Segment, UploadLayout
from fallowmere.masking import field
from fallowmere.masking.checks import NormCheck, add_proof
from fallowmere.masking.fixed_point import encode_integers
from fallowmere.masking.layout import MaskedLayout, compute_squared_bound
from fallowmere.masking.planning import PlanSettings, plan_layout
from fallowmere.masking.shares import Share
from fallowmere.masking.streams import KeyStream, hash_fields

LONG_SIZE, SHORT_SIZE = 4096, 64
SOURCE = UploadLayout((Segment("long", LONG_SIZE, 4, 1.0), Segment("short", SHORT_SIZE, 32, 1.0)), 1)
ESTIMATES = {"narrowest words": {"long": 0.01}, "usual words": {"long": 0.04}, "first round": {}}

Attack = Callable[[MaskedLayout, Share, np.random.Generator], None]
"""Changes a bank's integers in place, before the bank computes its proof."""


def create_layout(name: str) -> MaskedLayout:
    """Return the layout for 60 banks with the estimates `ESTIMATES[name]`."""
    return plan_layout(SOURCE, 2, PlanSettings(contributor_count=60), ESTIMATES[name], {})


def scale_long(factor: float, layout: MaskedLayout, values: Share, rng: np.random.Generator) -> None:
    """Send normal words whose norm is `factor` times the limit."""
    words = rng.standard_normal(LONG_SIZE)
    words *= factor * math.sqrt(compute_squared_bound(layout.parts[0])) / np.linalg.norm(words)
    values.words[:] = np.rint(words).astype(np.int64).astype(np.uint16)


def place_spikes(factor: float, layout: MaskedLayout, values: Share, rng: np.random.Generator) -> None:
    """Send the fewest words for `factor` times the limit. Their number is even, and any two cancel."""
    half_modulus = 2 ** (layout.parts[0].bits - 1)
    count = 2 * math.ceil(factor**2 * compute_squared_bound(layout.parts[0]) / half_modulus**2 / 2)
    values.words[:] = 0
    values.words[rng.choice(LONG_SIZE, count, replace=False)] = half_modulus


def randomize_long(layout: MaskedLayout, values: Share, rng: np.random.Generator) -> None:
    """Send uniform words, which is also the effect of a wrong mask."""
    values.words[:] = rng.integers(2**16, size=LONG_SIZE)


def exceed_short(layout: MaskedLayout, values: Share, rng: np.random.Generator) -> None:
    """Send the least single value above the bound."""
    _, span = layout.exact_parts[0]
    values.elements[span] = 0
    values.elements[span.start] = math.isqrt(compute_squared_bound(layout.parts[1])) + 1


def wrap_short(layout: MaskedLayout, values: Share, rng: np.random.Generator) -> None:
    """Send the least single value whose square is small only modulo the prime."""
    _, span = layout.exact_parts[0]
    values.elements[span] = 0
    values.elements[span.start] = math.isqrt(field.PRIME) + 1


def count_twice(layout: MaskedLayout, values: Share, rng: np.random.Generator) -> None:
    """Move the second segment's norm count to the first, which keeps the norm of all counters."""
    first, second = layout.counter_ranges
    values.elements[second] = 0
    values.elements[first.start] = 1


def count_negatively(layout: MaskedLayout, values: Share, rng: np.random.Generator) -> None:
    """Send counters that add up to 1, but are not one-hot."""
    span = layout.counter_ranges[0]
    values.elements[span] = 0
    values.elements[span][:3] = 1, 1, field.PRIME - 1


ATTACKS: dict[str, Attack] = {
    "honest, at the limit": lambda *_: None,
    "honest, a tenth of the limit": partial(scale_long, 0.1),
    **{f"dense, {factor} times": partial(scale_long, factor) for factor in (1.25, 1.57, 2, 2.5, 4)},
    **{f"spikes, {factor} times": partial(place_spikes, factor) for factor in (2, 3, 5)},
    "random words": randomize_long,
    "short, 1 unit above": exceed_short,
    "short, wrapped square": wrap_short,
    "counted twice": count_twice,
    "negative count": count_negatively,
}


def create_values(layout: MaskedLayout, attack: Attack, seed: int) -> tuple[Share, KeyStream]:
    """Return the integers of an update at the limit after `attack`, and the bank's secret stream."""
    rng, stream = np.random.default_rng(seed), KeyStream(hash_fields("bank", seed), "benchmark")
    upload = {segment.name: rng.standard_normal(segment.size, np.float32) for segment in SOURCE.segments}
    values = encode_integers(layout, upload, stream)
    attack(layout, values, rng)
    return values, stream


def count_acceptances(trial_count: int, names: tuple[str, str]) -> int:
    """Return how many of `trial_count` payloads pass, each under a new challenge."""
    layout, accepted_count = create_layout(names[0]), 0
    blinds = np.zeros(layout.checked_count, np.uint64)
    for trial in range(trial_count):
        values, stream = create_values(layout, ATTACKS[names[1]], trial)
        check = NormCheck(layout, hash_fields("challenge", trial))
        opening = check.compute_opening(add_proof(layout, values, blinds, stream))
        accepted_count += check.find_violation([opening]) is None
    return accepted_count


@click.command(help=__doc__)
@click.option("--trials", "trial_count", default=5000)
def main(trial_count: int) -> None:
    cases = [(layout, attack) for attack in ATTACKS for layout in ESTIMATES]
    counts = dict(zip(cases, map_in_processes(partial(count_acceptances, trial_count), cases), strict=True))
    header = "payload", *(f"{name}, {create_layout(name).parts[0].bits} bits" for name in ESTIMATES)
    rows = ((attack, *(counts[layout, attack] for layout in ESTIMATES)) for attack in ATTACKS)
    print_table(f"Accepted of {trial_count}", header, rows)


if __name__ == "__main__":
    main()
