"""Generates one machine's share of the full tables.

python -m benchmarks.real_size.data DATA_DIR --share INDEX COUNT [--seed 0] [--regime typical]
"""

from functools import partial
from pathlib import Path

import click
import msgspec

from benchmarks.learning.reporting import map_in_processes
from benchmarks.learning.storage import REAL_SIZE_MIN_ROWS, REFERENCE_BANK_COUNT
from fallowmere.data.schema import SCHEMA_FILE_NAME
from fallowmere.generator.banks import draw_bank_sizes
from fallowmere.generator.settings import REGIMES, GeneratorSettings
from fallowmere.generator.truth import get_truth_path
from fallowmere.generator.writer import get_schema, write_bank


def assign_banks(row_counts: list[int], machine_count: int) -> list[list[int]]:
    """Return each machine's bank indices, largest bank first, with about equal total rows."""
    shares: list[list[int]] = [[] for _ in range(machine_count)]
    for index in sorted(range(len(row_counts)), key=row_counts.__getitem__, reverse=True):
        min(shares, key=lambda share: sum(row_counts[other] for other in share)).append(index)
    return shares


@click.command(context_settings={"show_default": True})
@click.argument("directory", metavar="DATA_DIR", type=click.Path(path_type=Path))
@click.option("--share", type=(int, int), default=(0, 1), help="Generate share INDEX of COUNT.")
@click.option("--banks", "bank_count", default=REFERENCE_BANK_COUNT, help="On all machines together.")
@click.option("--min-rows", default=REAL_SIZE_MIN_ROWS, help="The largest bank has 40 times as many.")
@click.option("--seed", default=0, help="Of the data.")
@click.option("--regime", type=click.Choice(list(REGIMES)), default="typical", help="Of the label noise.")
def main(
    directory: Path, share: tuple[int, int], bank_count: int, min_rows: int, seed: int, regime: str
) -> None:
    """Write the same tables as `fallowmere generate`, for some of the banks."""
    settings = GeneratorSettings(bank_count=bank_count, seed=seed, min_rows=min_rows, regime=regime)
    get_truth_path(directory).parent.mkdir(parents=True)
    indices = assign_banks(draw_bank_sizes(settings), share[1])[share[0]]
    map_in_processes(partial(write_bank, directory, settings), indices)
    (directory / SCHEMA_FILE_NAME).write_bytes(msgspec.json.encode(get_schema(settings)))


if __name__ == "__main__":
    main()
