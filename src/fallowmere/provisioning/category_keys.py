"""Supplies the banks' category key. The authority keeps only its fingerprint."""

from collections.abc import Sequence
from concurrent.futures import Executor
from pathlib import Path

from fallowmere.config import CATEGORY_KEY_FILE_NAME, RunConfig
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.privacy.keys import CategoryKey, encode_category_key, get_backup_path, read_category_key
from fallowmere.provisioning.authority import Authority
from fallowmere.transport.identity import Role

FINGERPRINT_FILE_NAME = "category-key-fingerprint.txt"


def list_departed_serials(authority: Authority, run: RunConfig) -> frozenset[int]:
    """Return the banks' certificates that are revoked, or whose holder is not in `run`."""
    banks = set(run.banks)
    return frozenset(
        issuance.serial
        for issuance in authority.list_issuances()
        if issuance.member.role is Role.CLIENT and (issuance.is_revoked or issuance.member.name not in banks)
    )


def discard_category_key(authority_directory: Path, bundles_directory: Path) -> None:
    """Set aside the key in every bundle, so that `supply_category_key` generates another."""
    for path in bundles_directory.glob(f"*/{CATEGORY_KEY_FILE_NAME}"):
        # This may be the only copy, and the earlier run's model is unreadable without it.
        try:
            path.replace(get_backup_path(path, read_category_key(path).fingerprint))
        except InputError:
            path.replace(path.with_stem(f"{path.stem}-invalid"))
    (authority_directory / FINGERPRINT_FILE_NAME).unlink(missing_ok=True)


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
