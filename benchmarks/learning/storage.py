"""Generated data sets and finished measurements, kept on disk between invocations.

They are in `$FALLOWMERE_BENCHMARK_DIRECTORY`, by default in the user's cache directory. A result is keyed
by its settings and not by the code: delete `results/` there after a change to the model or an algorithm.
"""

import os
import re
from collections.abc import Callable, Sequence
from functools import partial
from pathlib import Path
from typing import TypeVar

import msgspec
import platformdirs

from benchmarks.learning.reporting import map_in_processes
from benchmarks.real_size.extracts import write_extract
from fallowmere.concurrency import count_cores
from fallowmere.data.schema import SCHEMA_FILE_NAME
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.generator.settings import REGIMES
from fallowmere.generator.writer import get_schema
from fallowmere.hashing import compute_digest

REFERENCE_BANK_COUNT = 600
REPORTED_SEEDS = (0, 1, 2)
REAL_SIZE_MIN_ROWS = 2_000_000
EVALUATED_BANK_COUNT = 120
# Positive and negative rows of an extract. An evaluated bank has more, because it also fits a final head.
# 60% of the banks have fewer fraud labels, and keep all of them.
EXTRACT_ROW_LIMITS, EVALUATED_EXTRACT_ROW_LIMITS = (80_000, 90_000), (80_000, 120_000)

T = TypeVar("T")


def get_root_directory() -> Path:
    """Return the directory that holds the data sets, their caches and the results."""
    default = platformdirs.user_cache_path("fallowmere") / "benchmarks"
    return Path(os.environ.get("FALLOWMERE_BENCHMARK_DIRECTORY", default))


def select_evaluated_banks(banks: Sequence[T]) -> list[T]:
    """Return the banks whose test rows measure quality: at most `EVALUATED_BANK_COUNT`, evenly spaced."""
    return list(banks[:: -(-len(banks) // EVALUATED_BANK_COUNT)])


class Dataset(msgspec.Struct, frozen=True):
    """A consortium.

    Attributes:
        regime: A regime of the generator, or a data set of `benchmarks.learning.public_data`.
        bank_count: Has no effect on public data.
        is_real_size: Whether the banks are extracts of 2-80M rows. Otherwise they have the default sizes.
    """

    regime: str = "typical"
    seed: int = 0
    bank_count: int = REFERENCE_BANK_COUNT
    is_real_size: bool = False

    @property
    def name(self) -> str:
        """A unique directory name, which `parse_dataset` reads."""
        suffix = "" if self.bank_count == REFERENCE_BANK_COUNT else f"-{self.bank_count}"
        return f"{'real-' if self.is_real_size else ''}{self.regime}-{self.seed}{suffix}"

    @property
    def generator_settings(self) -> GeneratorSettings:
        """The settings of the full tables."""
        sizes = {"min_rows": REAL_SIZE_MIN_ROWS} if self.is_real_size else {}
        return GeneratorSettings(bank_count=self.bank_count, seed=self.seed, regime=self.regime, **sizes)

    @property
    def directory(self) -> Path:
        """The data directory, which `generate` fills."""
        return get_root_directory() / self.name

    @property
    def cache_directory(self) -> Path:
        """The parent of the banks' cache directories."""
        return get_root_directory() / "cache" / self.name

    def generate(self) -> None:
        """Write the data, unless it exists."""
        if (self.directory / SCHEMA_FILE_NAME).exists():
            return
        if self.regime not in REGIMES:
            raise InputError(f"{self.directory} has no data; run benchmarks.learning.public_data first")
        settings, indices = self.generator_settings, range(self.bank_count)
        if not self.is_real_size:
            generate_data(self.directory, settings, worker_count=count_cores())
            return
        row_limits = dict.fromkeys(indices, EXTRACT_ROW_LIMITS)
        row_limits |= dict.fromkeys(select_evaluated_banks(indices), EVALUATED_EXTRACT_ROW_LIMITS)
        map_in_processes(partial(write_extract, self.directory, settings), row_limits.items())
        write_atomically(self.directory / SCHEMA_FILE_NAME, msgspec.json.encode(get_schema(settings)))


def parse_dataset(name: str) -> Dataset:
    """Return the data set `[real-]REGIME-SEED[-BANK_COUNT]`."""
    if not (match := re.fullmatch(r"(real-)?([a-z]+)-(\d+)(?:-(\d+))?", name)):
        raise ValueError(f"a data set is named [real-]REGIME-SEED[-BANK_COUNT], not {name!r}")
    return Dataset(match[2], int(match[3]), int(match[4] or REFERENCE_BANK_COUNT), bool(match[1]))


def load_or_compute(kind: str, key: object, result_type: type[T], compute: Callable[[], T]) -> T:
    """Return the stored result for `key`, computing and storing it first if there is none."""
    digest = compute_digest(msgspec.json.encode(key, order="deterministic"))
    path = get_root_directory() / "results" / kind / f"{digest[:24]}.msgpack"
    if not path.exists():
        content = msgspec.msgpack.encode({"key": key, "result": compute()})
        path.parent.mkdir(parents=True, exist_ok=True)
        write_atomically(path, content)
    return msgspec.convert(msgspec.msgpack.decode(path.read_bytes())["result"], result_type)
