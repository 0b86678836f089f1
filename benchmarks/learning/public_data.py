"""Splits a public fraud data set into banks, with a later test period and injected label noise.

python -m benchmarks.learning.public_data handbook|ulb|ieee|claims SOURCE_PATH [--seed 0] [--declare-time]

The seed determines the assignment to banks, the trusted rows and the noise. docs/methods.md lists the
sources.
"""

import pickle
from collections.abc import Callable, Sequence
from dataclasses import dataclass, replace
from pathlib import Path

import click
import msgspec
import numpy as np
import pandas as pd

from benchmarks.learning.storage import REPORTED_SEEDS, Dataset
from benchmarks.real_size.extracts import TRUE_LABEL
from fallowmere.data.files.layout import TEST, TRAIN, VALIDATION
from fallowmere.data.schema import SCHEMA_FILE_NAME, Schema
from fallowmere.generator.writer import format_bank_id

LABEL, SOURCE, TIME = "is_fraud", "label_source", "seconds"
MAX_TRUSTED_ROWS, MAX_TRUSTED_SHARE = 2_000, 0.1
# `false_ratio` is the false-positive rate divided by the bank's fraud rate.
LABEL_SOURCES = pd.DataFrame(
    {
        "share": [0.45, 0.15, 0.20, 0.20],
        "miss_rate": [0.20, 0.05, 0.30, 0.50],
        "false_ratio": [0.05, 0.05, 0.50, 3.00],
    },
    index=["chargeback", "analyst_review", "customer_report", "rule_engine"],
)
RULE_QUANTILE = 0.85


@dataclass(frozen=True)
class PublicTable:
    """A data set with its column roles. The first of `categorical` is the segment.

    Attributes:
        entities: Rows with equal values belong to one bank.
        rule_values: The rule engine's false positives are among the rows above `RULE_QUANTILE` of these.
        seconds: The time of each row, if the data has one.
        size_exponent: The bank of rank k has an expected size proportional to k ** -size_exponent.
    """

    rows: pd.DataFrame
    numeric: Sequence[str]
    categorical: Sequence[str]
    labels: pd.Series
    is_test: pd.Series
    entities: pd.Series
    rule_values: pd.Series
    bank_count: int
    size_exponent: float
    seconds: pd.Series | None = None


class _InertObject:
    """Stands in for every pandas class and function of a pickle, and records what it was given."""

    def __init__(self, *arguments: object) -> None:
        self.arguments = arguments

    def __setstate__(self, state: object) -> None:
        self.state = state


class _FrameUnpickler(pickle.Unpickler):
    """Builds NumPy arrays and slices only, because a downloaded pickle may name any callable."""

    def find_class(self, module: str, name: str) -> object:
        if module.partition(".")[0] == "pandas":
            return _InertObject
        if (module, name) == ("numpy.core.multiarray", "_reconstruct"):
            return super().find_class("numpy._core.multiarray", name)
        if f"{module}.{name}" in ("numpy.ndarray", "numpy.dtype", "builtins.slice"):
            return super().find_class(module, name)
        raise pickle.UnpicklingError(f"the pickle names {module}.{name}, which a data frame does not need")


def _read_pickled_frame(path: Path) -> pd.DataFrame:
    with path.open("rb") as file:
        attributes = _FrameUnpickler(file).load().state
    [layout] = attributes.get("_mgr", attributes.get("_data")).state[-1].values()
    column_names = layout["axes"][0].arguments[1]["data"]
    frames = [
        pd.DataFrame(block["values"].T, columns=column_names[block["mgr_locs"]]) for block in layout["blocks"]
    ]
    return pd.concat(frames, axis=1).infer_objects()


def read_handbook(directory: Path) -> PublicTable:
    """Read the daily files. April warms up the rolling features, and a week's gap precedes the test."""
    rows = pd.concat(map(_read_pickled_frame, sorted(directory.glob("*.pkl"))))
    times = rows["TX_DATETIME"]
    is_gap = times.between("2018-08-01", "2018-08-08", inclusive="left")
    rows = rows[(times >= "2018-05-01") & ~is_gap].reset_index(drop=True)
    return PublicTable(
        rows,
        numeric=["TX_AMOUNT", "TX_DURING_WEEKEND", *rows.filter(like="_WINDOW")],
        categorical=["TX_DURING_NIGHT"],
        labels=rows["TX_FRAUD"],
        is_test=rows["TX_DATETIME"] >= "2018-08-08",
        entities=rows["CUSTOMER_ID"],
        rule_values=rows["TX_AMOUNT"],
        bank_count=24,
        size_exponent=1.0,
        seconds=rows["TX_TIME_SECONDS"].astype(float),
    )


def read_ulb(path: Path) -> PublicTable:
    """Read `creditcard.csv`, which identifies no cardholder. The last 18 of its 48 hours are the test."""
    rows = pd.read_csv(path).assign(channel="card")
    return PublicTable(
        rows,
        numeric=[*rows.filter(regex=r"^V\d+$"), "Amount"],
        categorical=["channel"],
        labels=rows["Class"],
        is_test=rows["Time"] >= 30 * 3600,
        entities=rows.index.to_series(),
        rule_values=rows["Amount"],
        bank_count=12,
        size_exponent=0.7,
        seconds=rows["Time"],
    )


def read_ieee(path: Path) -> PublicTable:
    """Read the labelled IEEE-CIS transactions. A week's gap precedes the last 49 of their 182 days."""
    rows = pd.read_csv(path)
    rows = rows[~(rows["TransactionDT"] // 86_400).between(127, 133)].reset_index(drop=True)
    categorical = list(rows.filter(regex=r"^(ProductCD|card|addr|._email|M\d|Device|id_(1[2-9]|[23]))"))
    return PublicTable(
        rows.astype(dict.fromkeys(categorical, "string")),
        numeric=list(rows.columns.drop([*categorical, "TransactionID", "TransactionDT", "isFraud"])),
        categorical=categorical,
        labels=rows["isFraud"],
        is_test=rows["TransactionDT"] // 86_400 > 133,
        entities=rows["card1"],
        rule_values=rows["TransactionAmt"],
        bank_count=20,
        size_exponent=0.7,
        seconds=rows["TransactionDT"],
    )


def read_claims(path: Path) -> PublicTable:
    """Read the vehicle insurance claims of `fraud_oracle.csv`. The last of its three years is the test."""
    rows = pd.read_csv(path, sep=None, engine="python", encoding="utf-8-sig", keep_default_na=False)
    numeric = ["Age", "Deductible", "DriverRating", "WeekOfMonth", "WeekOfMonthClaimed"]
    other_names = rows.columns.drop([*numeric, "BasePolicy", "FraudFound_P", "PolicyNumber", "Year"])
    return PublicTable(
        rows,
        numeric=numeric,
        categorical=["BasePolicy", *other_names],
        labels=rows["FraudFound_P"],
        is_test=rows["Year"] == 1996,
        entities=rows["PolicyNumber"],
        rule_values=-rows["Age"],
        bank_count=6,
        size_exponent=0.7,
    )


READERS: dict[str, Callable[[Path], PublicTable]] = {
    "handbook": read_handbook,
    "ulb": read_ulb,
    "ieee": read_ieee,
    "claims": read_claims,
}


def corrupt_labels(rng: np.random.Generator, rows: pd.DataFrame, matches_rule: np.ndarray) -> pd.DataFrame:
    """Return one bank's `rows` with a random source each, and that source's errors in the label."""
    sources = LABEL_SOURCES.sample(len(rows), replace=True, weights="share", random_state=rng)
    is_fraud = rows[LABEL].to_numpy(bool)
    rule_factors = np.where(sources.index == "rule_engine", matches_rule / max(matches_rule.mean(), 0.01), 1)
    false_rates = sources["false_ratio"] * is_fraud.mean() * rule_factors
    is_wrong = rng.random(len(rows)) < np.where(is_fraud, sources["miss_rate"], false_rates)
    labels = (is_fraud != is_wrong).astype(np.int8)
    return rows.assign(**{TRUE_LABEL: rows[LABEL], LABEL: labels, SOURCE: sources.index})


def write_consortium(table: PublicTable, directory: Path, rng: np.random.Generator) -> None:
    """Write a data directory. The training tables keep `TRUE_LABEL`, which the schema does not list."""
    schema = Schema(
        numeric=tuple(table.numeric),
        categorical=tuple(table.categorical),
        label=LABEL,
        source=SOURCE,
        segment=table.categorical[0],
        time=None if table.seconds is None else TIME,
    )
    rows = table.rows[list(schema.feature_columns)].copy().assign(**{LABEL: table.labels.astype(np.int8)})
    if table.seconds is not None:
        rows[TIME] = table.seconds
    matches_rule = table.rule_values > table.rule_values.quantile(RULE_QUANTILE)
    sizes = np.arange(1, table.bank_count + 1) ** -table.size_exponent
    entity_indices, entities = pd.factorize(table.entities, sort=True)
    bank_indices = rng.choice(table.bank_count, len(entities), p=sizes / sizes.sum())[entity_indices]
    for bank_index, bank_rows in rows.groupby(bank_indices):
        is_test = table.is_test[bank_rows.index]
        history = bank_rows[~is_test]
        trusted_count = min(MAX_TRUSTED_ROWS, int(MAX_TRUSTED_SHARE * len(history)))
        trusted = history.sample(trusted_count, random_state=rng)
        train = history.drop(trusted.index)
        train = corrupt_labels(rng, train, matches_rule[train.index].to_numpy())
        bank_directory = directory / format_bank_id(bank_index)
        bank_directory.mkdir(parents=True, exist_ok=True)
        for name, split in ((TRAIN, train), (VALIDATION, trusted), (TEST, bank_rows[is_test])):
            split.to_parquet(bank_directory / f"{name}.parquet", index=False, compression="zstd")
    (directory / SCHEMA_FILE_NAME).write_bytes(msgspec.json.encode(schema))


@click.command()
@click.argument("name", type=click.Choice(list(READERS)))
@click.argument("source_path", type=click.Path(exists=True, path_type=Path))
@click.option("--seed", "seeds", multiple=True, default=REPORTED_SEEDS)
@click.option("--declare-time", "declares_time", is_flag=True, help="Write NAMEtime-SEED, with `time`.")
def main(name: str, source_path: Path, seeds: Sequence[int], declares_time: bool) -> None:
    """Write the data sets NAME-SEED to the benchmark directory, from the local copy at SOURCE_PATH."""
    table = READERS[name](source_path)
    table = table if declares_time else replace(table, seconds=None)
    for seed in seeds:
        directory = Dataset(name + "time" * declares_time, seed).directory
        write_consortium(table, directory, np.random.default_rng(seed))
        print(f"{directory}: {len(table.rows)} rows, {table.labels[table.is_test].sum()} test frauds")


if __name__ == "__main__":
    main()
