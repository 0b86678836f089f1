"""Supplies the banks' category key. The authority keeps only its fingerprint."""

from collections.abc import Sequence
from concurrent.futures import Executor
from pathlib import Path

from fallowmere.files import write_atomically
from fallowmere.privacy.keys import CategoryKey, encode_category_key, read_category_key

FINGERPRINT_FILE_NAME = "category-key-fingerprint.txt"


def supply_category_key(authority_directory: Path, key_paths: Sequence[Path], executor: Executor) -> None:
    """Write the consortium's key to those of `key_paths` that do not exist.

    The key is generated once, and afterwards copied from another of `key_paths`. Once the operator has
    deleted all copies, nothing is written: a second key would split the banks.
    """
    missing_paths = {path for path in key_paths if not path.exists()}
    if not missing_paths:
        return
    fingerprint_path = authority_directory / FINGERPRINT_FILE_NAME
    if source_path := next((path for path in key_paths if path not in missing_paths), None):
        key = read_category_key(source_path)
    elif fingerprint_path.exists():
        return
    else:
        key = CategoryKey.generate()
    list(executor.map(lambda path: write_atomically(path, encode_category_key(key)), missing_paths))
    write_atomically(fingerprint_path, b"%08x\n" % key.fingerprint)
