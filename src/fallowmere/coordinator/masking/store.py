"""The replicated entries of masking: each coordinator's key, and each run's secret and seal.

masking/keys/NAME               the latest `AnnouncedKey` of a coordinator
masking/runs/RUN_ID/secret      the `RoundSecret`, written by the commit of the previous round or by a retry
masking/runs/RUN_ID/seal        the number of earlier parts, and the last part of the encoded `Seal`
masking/runs/RUN_ID/part/INDEX  an earlier part of a seal that is too large for one write
masking/inheritance             see `Inheritance`
"""

from collections.abc import Mapping

import msgspec
from msgspec.structs import replace

from fallowmere.masking.keys import AnnouncedKey
from fallowmere.masking.seals import RoundSecret, Seal
from fallowmere.replication.writes import INHERITANCE_KEY, RESIDENT_PREFIX, Entries, Inheritance

SEAL_PART_BYTES = 2 << 20
_KEY_PREFIX = RESIDENT_PREFIX + "keys/"


def get_run_prefix(run_id: str) -> str:
    """Return the prefix of all entries of a run."""
    return f"{RESIDENT_PREFIX}runs/{run_id}/"


def encode_key(key: AnnouncedKey) -> Entries:
    """Return the entry that stores a coordinator's `key`."""
    return {_KEY_PREFIX + key.name: msgspec.msgpack.encode(key)}


def decode_keys(entries: Mapping[str, bytes]) -> dict[str, AnnouncedKey]:
    """Return the coordinators' keys in `entries`, by name."""
    return {
        key.removeprefix(_KEY_PREFIX): msgspec.msgpack.decode(value, type=AnnouncedKey)
        for key, value in entries.items()
        if key.startswith(_KEY_PREFIX)
    }


def encode_secret(secret: RoundSecret) -> Entries:
    """Return the entry that stores `secret`."""
    return {get_run_prefix(secret.context.run_id) + "secret": msgspec.msgpack.encode(secret)}


def decode_secret(entries: Mapping[str, bytes], run_id: str) -> RoundSecret | None:
    """Return the secret of the open round of `run_id`, if `entries` have one."""
    encoded = entries.get(get_run_prefix(run_id) + "secret")
    return None if encoded is None else msgspec.msgpack.decode(encoded, type=RoundSecret)


def encode_seal(seal: Seal, run_id: str) -> list[Entries]:
    """Return the writes that store `seal`, in order. It exists once the last one is applied."""
    encoded, prefix = msgspec.msgpack.encode(seal), get_run_prefix(run_id)
    *parts, last_part = (
        encoded[offset : offset + SEAL_PART_BYTES] for offset in range(0, len(encoded), SEAL_PART_BYTES)
    )
    writes = [{f"{prefix}part/{index}": part} for index, part in enumerate(parts)]
    return [*writes, {f"{prefix}seal": msgspec.msgpack.encode((len(parts), last_part))}]


def decode_seal(entries: Mapping[str, bytes], run_id: str) -> Seal | None:
    """Return the seal of the open round of `run_id`, if `entries` have all of it."""
    prefix = get_run_prefix(run_id)
    try:
        part_count, last_part = msgspec.msgpack.decode(entries[f"{prefix}seal"], type=tuple[int, bytes])
        parts = [entries[f"{prefix}part/{index}"] for index in range(part_count)]
    except KeyError:
        return None
    return msgspec.msgpack.decode(b"".join([*parts, last_part]), type=Seal)


def apply_inheritance(
    entries: Mapping[str, bytes], run_id: str, history_id: str
) -> tuple[Entries, list[str]]:
    """Return the puts and the deletes with which the history `history_id` takes over the round of `run_id`.

    A seal that can have been the secret's only one is completed. One whose masks cannot have been released
    is deleted, so that the round is retried. Any other stays with its secret's history, and is skipped.
    """
    inheritance = msgspec.json.decode(entries[INHERITANCE_KEY], type=Inheritance)
    secret, seal_key = decode_secret(entries, run_id), get_run_prefix(run_id) + "seal"
    if secret is None or secret.history_id == history_id:
        return {}, []
    is_sealed = seal_key in entries and secret.history_id == inheritance.history_id
    if is_sealed and seal_key in inheritance.settled_keys:
        return encode_secret(replace(secret, history_id=history_id)), []
    if inheritance.is_restored:
        return encode_secret(replace(secret, may_lack_seal=True)), []
    return {}, [seal_key] if is_sealed and seal_key in inheritance.staged_keys else []
