"""The options that set a budget of alerts."""

import math
from typing import Any

import click


class FiniteRange(click.FloatRange):
    """Also refuses NaN, which is within every `click.FloatRange`, and infinity."""

    def convert(self, value: Any, param: click.Parameter | None, ctx: click.Context | None) -> Any:
        """Return the number."""
        if not math.isfinite(number := super().convert(value, param, ctx)):
            self.fail(f"{value} is not a finite number", param, ctx)
        return number


alert_rate_option = click.option(
    "--alert-rate",
    type=FiniteRange(0, 1, min_open=True, max_open=True),
    help="Give each export the threshold at which this share of the bank's transactions are alerts.",
)
