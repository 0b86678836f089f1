"""Supplies the banks' category key. The authority keeps only its fingerprint."""

from collections.abc import Iterable, Sequence
from concurrent.futures import Executor
from contextlib import suppress
from pathlib import Path

from fallowmere.config import CATEGORY_KEY_FILE_NAME, RunConfig
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.privacy.keys import (
    CategoryKey,
    encode_category_key,
    get_backup_path,
    read_backup_keys,
    read_category_key,
)
from fallowmere.provisioning.authority import Authority
from fallowmere.transport.identity import Role

FINGERPRINT_FILE_NAME = "category-key-fingerprint.txt"
# In the authority's directory if every client that has used the key keeps a copy beside its stored model.
RETAINED_KEY_MARKER_NAME = "category-key.retained"


def list_departed_serials(authority: Authority, run: RunConfig) -> frozenset[int]:
    """Return the banks' certificates that are revoked, or whose holder is not in `run`."""
    banks = set(run.banks)
    return frozenset(
        issuance.serial
        for issuance in authority.list_issuances()
        if issuance.member.role is Role.CLIENT and (issuance.is_revoked or issuance.member.name not in banks)
    )


def check_key_is_replaceable(authority_directory: Path, key_paths: Iterable[Path]) -> None:
    """Raise `InputError` if a new key at `key_paths` may overwrite the last copies of the present one."""
    if not any(path.exists() for path in (authority_directory / RETAINED_KEY_MARKER_NAME, *key_paths)):
        raise InputError(
            f"a bank has left, so the new run needs a new {CATEGORY_KEY_FILE_NAME}. It would overwrite the "
            "banks' only copies of the key that an earlier release generated, which their stored models "
            "need. Once each bank has exported its model, or has started its client with this release, "
            "repeat this command with --new-category-key"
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


def read_key_fingerprint(authority_directory: Path) -> int | None:
    """Return the fingerprint of the key that the banks should have, if it is known."""
    try:
        return int((authority_directory / FINGERPRINT_FILE_NAME).read_bytes(), 16)
    except (FileNotFoundError, ValueError):
        return None


def recover_key_fingerprint(authority_directory: Path, bundles_directory: Path, fingerprint: int) -> bool:
    """Store the `fingerprint` of the bundles' run if they have that key, and a restored authority another.

    Return whether that was so. An interrupted command leaves no key beside the fingerprint of another.
    """
    if read_key_fingerprint(authority_directory) in (None, fingerprint):
        return False
    for path in bundles_directory.glob(f"*/{CATEGORY_KEY_FILE_NAME}"):
        with suppress(InputError):
            if is_bundled := read_category_key(path).fingerprint == fingerprint:
                _write_fingerprint(authority_directory, fingerprint)
            return is_bundled
    return False


def return_to_category_key(authority_directory: Path, bundles_directory: Path, fingerprint: int) -> None:
    """Make the key `fingerprint` the present one, also if an interrupted command has partly set it aside.

    A bundle without a copy of it gets no key, so that it cannot overwrite the copy at the bank.
    """
    if read_key_fingerprint(authority_directory) != fingerprint:
        discard_category_key(authority_directory, bundles_directory)
    for path in (bundle / CATEGORY_KEY_FILE_NAME for bundle in bundles_directory.glob("*/")):
        if not path.exists() and (backup_path := get_backup_path(path, fingerprint)).exists():
            backup_path.replace(path)
    _write_fingerprint(authority_directory, fingerprint)


def _write_fingerprint(authority_directory: Path, fingerprint: int) -> None:
    write_atomically(authority_directory / FINGERPRINT_FILE_NAME, b"%08x\n" % fingerprint)


def supply_category_key(authority_directory: Path, key_paths: Sequence[Path], executor: Executor) -> None:
    """Write the consortium's key to those of `key_paths` that do not exist.

    The key is generated once, and afterwards copied from another of `key_paths`. Once the operator has
    deleted all copies, nothing is written: a second key would split the banks. The keys that were set
    aside are copied with it, because the run that a bank joins may have begun with one of them.
    """
    missing_paths = {path for path in key_paths if not path.exists()}
    fingerprint_path = authority_directory / FINGERPRINT_FILE_NAME
    if not key_paths or (not missing_paths and fingerprint_path.exists()):
        return
    if source_path := next((path for path in key_paths if path not in missing_paths), None):
        key = read_category_key(source_path)
    elif fingerprint_path.exists():
        return
    else:
        key = CategoryKey.generate()
        (authority_directory / RETAINED_KEY_MARKER_NAME).touch()
    bundles = key_paths[0].parents[1].glob("*/")
    earlier_keys = {
        entry for bundle in bundles for entry in read_backup_keys(bundle / CATEGORY_KEY_FILE_NAME).values()
    }

    def write_keys(path: Path) -> None:
        path.parent.mkdir(mode=0o700, parents=True, exist_ok=True)
        for entry in earlier_keys.difference(read_backup_keys(path).values()):
            write_atomically(get_backup_path(path, entry.fingerprint), encode_category_key(entry))
        write_atomically(path, encode_category_key(key))

    list(executor.map(write_keys, missing_paths))
    _write_fingerprint(authority_directory, key.fingerprint)
