"""The ground truth of generated data. Benchmarks read it; training never does."""

from pathlib import Path

import msgspec

from fallowmere.generator.settings import GeneratorSettings

TRUTH_FORMAT_VERSION = 1
TRUTH_DIRECTORY_NAME = "_truth"


class SourceTruth(msgspec.Struct, frozen=True):
    """The confusion matrix of one source's training labels at one bank."""

    true_negatives: int
    false_positives: int
    false_negatives: int
    true_positives: int


class BankTruth(msgspec.Struct, frozen=True):
    """What the generator chose for one bank, and the noise that resulted, by source name."""

    region: int
    fraud_rate: float
    train_row_count: int
    sources: dict[str, SourceTruth]


class Truth(msgspec.Struct, frozen=True):
    """The ground truth of a data directory, by bank id."""

    settings: GeneratorSettings
    banks: dict[str, BankTruth]
    format_version: int = TRUTH_FORMAT_VERSION


def get_truth_path(data_directory: Path) -> Path:
    """Return the path of the JSON file that holds `Truth`."""
    return data_directory / TRUTH_DIRECTORY_NAME / "truth.json"


def get_true_labels_path(data_directory: Path, bank_id: str) -> Path:
    """Return the path of the Parquet file with the true label of each training row of a bank."""
    return data_directory / TRUTH_DIRECTORY_NAME / f"{bank_id}.parquet"


def load_truth(data_directory: Path) -> Truth:
    """Read the ground truth of a generated data directory."""
    return msgspec.json.decode(get_truth_path(data_directory).read_bytes(), type=Truth)
