"""Turns the file that an operator submits into a `RunSpec`."""

import re
from datetime import timedelta
from pathlib import Path

import msgspec
from msgspec.structs import replace

from fallowmere.bilevel.registry import complete_options, parse_options
from fallowmere.config import DeploymentConfig, RunConfig
from fallowmere.config.run import read_run_table
from fallowmere.errors import InputError
from fallowmere.protocol.settings import DEFAULT_ROUND_COUNT
from fallowmere.runs.entries import MAX_PERIOD_SECONDS, MIN_PERIOD_SECONDS
from fallowmere.runs.spec import RunSpec
from fallowmere.toml_files import convert_table

_UNIT_SECONDS = {"d": 86_400, "h": 3_600, "m": 60, "min": 60, "s": 1}
_TERM = r"\s*(\d{1,9}(?:\.\d{1,9})?)\s*(d|h|min|m|s)\s*"


def load_submitted_spec(path: Path, deployment: RunConfig) -> RunSpec:
    """Return the run in the TOML file `path`, with today's defaults.

    The file may be a whole `run.toml`, whose servers, banks and budget are then ignored. Without `schema`,
    the run has that of `deployment`.
    """
    built = msgspec.to_builtins(deployment)
    shared = {key: built[key] for key in DeploymentConfig.__struct_fields__}
    table = {"schema": built["schema"]} | read_run_table(path) | shared | {"provisioned": None}
    run = convert_table(table, RunConfig, path)
    training = run.training
    if training.warm_start is not None:
        raise InputError(
            f"{path} sets training.warm_start; a submitted run begins from a model version instead: "
            "remove that key, and pass --parent"
        )
    parse_options(training.algorithm, training.head_mode, training.options)
    options = complete_options(
        training.algorithm,
        training.options,
        round_count=run.rounds.count or DEFAULT_ROUND_COUNT,
        bank_count=len(run.banks),
    )
    return replace(run, training=replace(training, options=options)).get_spec()


def convert_period(period: str | timedelta) -> float:
    """Return the seconds of `period`, such as `24h` or `1h30m`."""
    if isinstance(period, timedelta):
        seconds = period.total_seconds()
    elif isinstance(period, str) and re.match(r"[\s\d.]*M(?![A-Za-z])", period):
        raise InputError(f"ambiguous period {period!r}: write min for minutes, or 30d for about a month")
    elif isinstance(period, str) and re.fullmatch(f"(?:{_TERM}){{1,4}}", period.lower()):
        seconds = sum(float(count) * _UNIT_SECONDS[unit] for count, unit in re.findall(_TERM, period.lower()))
    else:
        raise InputError(
            f"invalid period {period!r}: expected a number with the unit d, h, m or s, as in 24h"
        )
    if not MIN_PERIOD_SECONDS <= seconds <= MAX_PERIOD_SECONDS:
        raise InputError(
            f"the period is {seconds:g} s, expected {MIN_PERIOD_SECONDS:g} s to "
            f"{MAX_PERIOD_SECONDS / _UNIT_SECONDS['d']:g} days"
        )
    return seconds
