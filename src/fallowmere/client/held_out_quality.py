"""The quality of a bank's final model on its held-out trusted rows. It never leaves the bank."""

from collections.abc import Mapping
from pathlib import Path

import msgspec

from fallowmere.bilevel.problem import Arrays
from fallowmere.checked_files import DamagedFileError, add_json_digest, read_checked_json
from fallowmere.data.bank import BankData
from fallowmere.data.indexing.index import BankIndex
from fallowmere.files import write_atomically
from fallowmere.models.row_identity import add_row_keys
from fallowmere.training.blobs import SharedModel
from fallowmere.training.quality import (
    BankQuality,
    Quality,
    compute_bank_quality,
    has_both_classes,
    summarize_quality,
)

QUALITY_FILE_NAME = "held-out-quality.json"
MAX_ROW_COUNT = 10_000
_LEGACY_PREFIXES = (b'{"average_precision":', b"null")


def write_held_out_quality(
    state_directory: Path, index: BankIndex, model: SharedModel, parameters: Arrays
) -> None:
    """Store the quality of the bank's own `parameters`, or null if its held-out rows lack a class."""
    rows = BankData.from_index(index, model.scaling).held_out.read(MAX_ROW_COUNT)
    quality = None
    if has_both_classes(labels := rows.label > 0):
        scores = model.restore_architecture().score(parameters, add_row_keys(rows))
        quality = compute_bank_quality(labels, scores)
    write_atomically(state_directory / QUALITY_FILE_NAME, add_json_digest(msgspec.json.encode(quality)))


def read_held_out_quality(state_directories: Mapping[str, Path]) -> Quality:
    """Return the quality over the banks in `state_directories` whose held-out rows have both classes."""
    banks = {}
    for bank, directory in state_directories.items():
        path = directory / QUALITY_FILE_NAME
        if path.exists() and (quality := _read_quality_file(path)):
            banks[bank] = quality
    return summarize_quality(banks)


def _read_quality_file(path: Path) -> BankQuality | None:
    try:
        quality: BankQuality | None = msgspec.json.decode(
            read_checked_json(path, _LEGACY_PREFIXES), type=BankQuality | None
        )
    except (DamagedFileError, msgspec.DecodeError, UnicodeDecodeError) as error:
        raise DamagedFileError(path, "delete it, or start that bank's client to compute it again") from error
    return quality
