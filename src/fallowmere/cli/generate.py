"""The `generate` command."""

from pathlib import Path
from typing import Any

import click

from fallowmere.cli._options import OUTPUT_DIRECTORY, POSITIVE_INTEGER
from fallowmere.concurrency import count_cores
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.generator.settings import BANK_SIZE_RATIO, REGIMES
from fallowmere.plurals import format_count

_DEFAULTS = GeneratorSettings()


@click.command("generate", context_settings={"show_default": True})
@click.argument("data_directory", metavar="DATA_DIR", type=OUTPUT_DIRECTORY)
@click.option(
    "--banks", "bank_count", type=POSITIVE_INTEGER, default=_DEFAULTS.bank_count, help="Number of banks."
)
@click.option(
    "--seed", type=click.IntRange(min=0), default=_DEFAULTS.seed, help="Equal seeds give equal data."
)
@click.option(
    "--regime",
    type=click.Choice(list(REGIMES)),
    default=_DEFAULTS.regime,
    help="Kind of label noise and conflict.",
)
@click.option(
    "--min-rows",
    type=POSITIVE_INTEGER,
    default=_DEFAULTS.min_rows,
    help=f"Training rows of the smallest bank; the largest has {BANK_SIZE_RATIO} times as many.",
)
@click.option(
    "--trusted-rows",
    type=POSITIVE_INTEGER,
    default=_DEFAULTS.trusted_rows,
    help="Validation rows of each bank.",
)
@click.option(
    "--test-frauds",
    type=POSITIVE_INTEGER,
    default=_DEFAULTS.test_frauds,
    help="Expected frauds in each test table.",
)
@click.option(
    "--workers", "worker_count", type=POSITIVE_INTEGER, help="Number of processes.  [default: one per core]"
)
def command(data_directory: Path, worker_count: int | None, **options: Any) -> None:
    """Write a synthetic consortium to the new or empty directory DATA_DIR."""
    settings = GeneratorSettings(**options)
    truth = generate_data(data_directory, settings, worker_count or count_cores())
    row_count = sum(bank.train_row_count for bank in truth.banks.values())
    banks = format_count(len(truth.banks), "bank")
    click.echo(f"Wrote {banks} with {row_count:,} training rows to {data_directory}")
