"""A bank's tables on each day: the generator's drift sets in gradually, and fraud labels arrive late."""

import dataclasses
from pathlib import Path

import msgspec
import numpy as np
import pyarrow as pa
import pyarrow.parquet as pq

from fallowmere.data.files.layout import TEST, TRAIN, VALIDATION
from fallowmere.generator import GeneratorSettings
from fallowmere.generator.banks import TableGenerator, create_table_generators
from fallowmere.generator.noise import SOURCES
from fallowmere.generator.transactions import SCHEMA

DAY_SECONDS = 86_400
FIRST_DAY = 20_000
# The generator's table is this many days of history, and each further day adds rows at the same rate.
HISTORY_DAY_COUNT = 30
MAX_CHARGEBACK_DELAY_DAYS = 20
DAILY_SCHEMA = msgspec.structs.replace(
    SCHEMA, id="transaction_id", time="booked_at", label_delay_days=MAX_CHARGEBACK_DELAY_DAYS
)
_LATE_SOURCES = ("chargeback", "customer_report")
assert set(_LATE_SOURCES) <= set(SOURCES)


class BankHistory:
    """All rows of bank `index` until the end of day `day_count`, when the drift is complete.

    Attributes:
        test_table: Rows from the distribution of the last day, with true labels.
    """

    def __init__(self, settings: GeneratorSettings, index: int, day_count: int) -> None:
        generators = create_table_generators(settings, index)
        self._day_count, self._drifted_bank = day_count, generators[TEST].bank
        self._rng = np.random.default_rng([settings.seed, 3, index])
        self.test_table = _draw_table(generators[TEST])
        self._train = self._draw_history(generators[TRAIN], first_id=0)
        self._validation = self._draw_history(generators[VALIDATION], first_id=len(self._train))
        is_late = np.isin(self._train[SCHEMA.source].to_numpy(), _LATE_SOURCES)
        self._label_delays = is_late * self._rng.uniform(0, MAX_CHARGEBACK_DELAY_DAYS, len(is_late))

    def write_tables(self, directory: Path, day: int) -> None:
        """Replace the tables by those at the end of `day`. Only the latest trusted rows are kept."""
        directory.mkdir(parents=True, exist_ok=True)
        ages = FIRST_DAY + day - self._train[DAILY_SCHEMA.time].to_numpy() / DAY_SECONDS
        labels = self._train[SCHEMA.label].to_numpy() * (ages >= self._label_delays)
        train = self._train.drop_columns(SCHEMA.label).append_column(SCHEMA.label, pa.array(labels))
        trusted_ages = FIRST_DAY + day - self._validation[DAILY_SCHEMA.time].to_numpy() / DAY_SECONDS
        validation = self._validation.filter((trusted_ages >= 0) & (trusted_ages < HISTORY_DAY_COUNT))
        for name, table in ((TRAIN, train.filter(ages >= 0)), (VALIDATION, validation)):
            pq.write_table(table, staged_path := directory / f".{name}.staged")
            staged_path.replace(directory / f"{name}.parquet")

    def _draw_history(self, generator: TableGenerator, first_id: int) -> pa.Table:
        """Draw a row of day d from the drifted distribution with probability d / `day_count`."""
        row_count = round(generator.row_count * (1 + self._day_count / HISTORY_DAY_COUNT))
        days = np.sort(self._rng.uniform(-HISTORY_DAY_COUNT, self._day_count, row_count))
        is_drifted = self._rng.random(row_count) < days / self._day_count
        table = pa.concat_tables(
            _draw_table(dataclasses.replace(generator, bank=bank, row_count=int(count)))
            for bank, count in ((generator.bank, (~is_drifted).sum()), (self._drifted_bank, is_drifted.sum()))
        ).take(np.argsort(np.argsort(is_drifted, kind="stable")))
        table = table.append_column(DAILY_SCHEMA.time, pa.array((FIRST_DAY + days) * DAY_SECONDS))
        return table.append_column(DAILY_SCHEMA.id, pa.array(first_id + np.arange(row_count)))


def _draw_table(generator: TableGenerator) -> pa.Table:
    return pa.concat_tables(map(generator.record_chunk, generator.draw_chunks()))
