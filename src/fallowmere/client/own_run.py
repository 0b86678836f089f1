"""Checks that a bank has the category key of a run, and keeps copies of the keys that it has used."""

from contextlib import suppress
from pathlib import Path

from fallowmere.config import CATEGORY_KEY_FILE_NAME, NodeConfig
from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.privacy.keys import CategoryKey, encode_category_key, get_backup_path, read_backup_keys
from fallowmere.training.blobs import SharedModel
from fallowmere.transport.signatures import SignedSpec


def check_category_key(node: NodeConfig, spec: SignedSpec) -> bool:
    """Return whether the bank `node` has the key of `spec`. Raise `InputError` if it lacks and needs it."""
    key, expected = node.load_category_key(), spec.key_fingerprint
    is_exempt = node.category_key_path is not None and not spec.is_key_declared
    if key is None or is_exempt or expected in (None, key.fingerprint):
        return key is not None and key.fingerprint == expected
    if expected in key.backups:
        advice = (
            "If that key was replaced on purpose, the operator must restart the coordinators with their new "
            f"bundles. Copy category-{expected:08x}.key from the bundle or the state directory over that "
            "file only if no bank that has left holds it"
        )
    else:
        advice = "Get that key from the operator or from another bank"
    raise InputError(
        f"{node.category_key_path or node.bundle_directory / CATEGORY_KEY_FILE_NAME} has fingerprint "
        f"{key.fingerprint:08x}, but run {spec.id} expects {expected:08x}; all banks need the same key. "
        f"{advice}. If the banks have chosen this key, the operator must set category_key_fingerprint"
    )


def back_up_category_key(node: NodeConfig) -> None:
    """Keep the run and its stored model readable after another bundle has replaced the key."""
    if (key := node.load_category_key()) is None:
        return
    _write_backup_key(node.state_directory, key)
    # A warm start needs the key after the state directory was emptied. The bundle may be read-only.
    with suppress(OSError):
        for used_key in (key, *key.backups.values()):
            _write_backup_key(node.bundle_directory, used_key)


def _write_backup_key(directory: Path, key: CategoryKey) -> None:
    path = directory / CATEGORY_KEY_FILE_NAME
    if key.fingerprint not in read_backup_keys(path):
        write_atomically(get_backup_path(path, key.fingerprint), encode_category_key(key))


def decrypt_bank_model(node: NodeConfig, model: SharedModel) -> SharedModel:
    """Return `model` under the bank's copy of that model's key if it has one, or else its present key."""
    vocabulary = model.scaling.vocabulary
    fingerprint = vocabulary.key_fingerprint if vocabulary else None
    backup_key = None if fingerprint is None else node.load_backup_keys().get(fingerprint)
    return model.decrypt_vocabulary(node.load_category_key() or backup_key)
