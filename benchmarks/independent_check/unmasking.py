"""Opens masked uploads with the private keys of all replicas, which no server has together."""

from collections.abc import Iterable, Iterator
from functools import cache
from pathlib import Path

import numpy as np

from fallowmere.config import load_node
from fallowmere.masking.envelopes import RoundContext, decrypt_seeds
from fallowmere.masking.keys import decode_envelope
from fallowmere.masking.seeds import add_masks
from fallowmere.masking.shares import Share
from fallowmere.transport.identity import Role
from fallowmere.transport.masking_keys import load_bank_key, load_holder_key

# Beside the bundles: copies of those whose keys were replaced.
RETIRED_DIRECTORY_NAME = "retired"
MARKER_SIZE = 32
_WORD_SIZE = 8
_WINDOW_COUNT = 64


def read_public_key(bundle: Path) -> bytes:
    """Return the public masking key of the bank or coordinator with `bundle`."""
    node = load_node(bundle)
    load_key = load_holder_key if node.role is Role.COORDINATOR else load_bank_key
    return load_key(node.credentials).announcement.public_key


@cache
def _load_key(bundle: Path, _tls_key: bytes):
    return load_holder_key(load_node(bundle).credentials).private_key


def read_seeds(
    context: RoundContext, encoded_envelope: bytes, replica_bundles: Iterable[Path]
) -> list[bytes]:
    """Return all seeds in the envelope."""
    envelope, seeds = decode_envelope(encoded_envelope).envelope, {}
    for bundle in replica_bundles:
        key = _load_key(bundle, (bundle / "key.pem").read_bytes())
        public_key = key.public_key().public_bytes_raw()
        if (
            public_key in context.replica_keys
            and envelope.ciphertexts[context.replica_keys.index(public_key)]
        ):
            seeds |= decrypt_seeds(context, envelope, key)
    return [seeds[index] for index in range(context.seed_count)]


def compute_mask(context: RoundContext, seeds: list[bytes]) -> Share:
    """Return the sum of the masks of `seeds`, without the part for the checks."""
    mask = context.layout.sum_format.create_zeros()
    mask.add_share(add_masks(context.layout, seeds).share)
    return mask


def list_secrets(context: RoundContext, payload: bytes, seeds: list[bytes]) -> dict[bytes, str]:
    """Return markers of what would reveal the upload `payload`, each with its description.

    The values and the masks are taken as they are in memory, and as they would be packed.
    """
    layout, secrets = context.layout, dict.fromkeys(seeds, "a seed")
    values = compute_mask(context, seeds)
    values.add_share(layout.parse_payload(payload).share)
    # The high bits of a word in memory are its sign.
    for _, span, bits in layout.rotated_parts:
        values.words[span] = ((values.words[span] << 16 - bits).view(np.int16) >> 16 - bits).view(np.uint16)
    masks = [compute_mask(context, group) for group in (seeds, *([seed] for seed in seeds))]
    for description, share in (
        ("a plain upload", values),
        *(("the mask of one upload", mask) for mask in masks),
    ):
        for content in (layout.sum_format.pack_share(share), share.words.tobytes()):
            starts = range(0, len(content) - MARKER_SIZE, max(len(content) // _WINDOW_COUNT, 1))
            windows = (content[start : start + MARKER_SIZE] for start in starts)
            marker = max(windows, key=lambda window: len(set(window)), default=b"")
            # A window of zeros or of few values would also match a sum.
            if len(set(marker)) >= MARKER_SIZE // 4:
                secrets[marker] = description
    return secrets


def find_markers(markers: dict[bytes, str], paths: Iterable[Path]) -> Iterator[str]:
    """Yield a message for each kind of `markers`, of `MARKER_SIZE` bytes each, in each of `paths`."""
    # Any occurrence of a marker covers an aligned word, which is one of its first eight.
    starts: dict[int, list[tuple[bytes, int]]] = {}
    for marker in markers:
        for offset in range(_WORD_SIZE):
            starts.setdefault(int.from_bytes(marker[offset:][:_WORD_SIZE], "little"), []).append(
                (marker, offset)
            )
    keys = np.array(list(starts), np.uint64)
    table = np.zeros(1 << 24, bool)
    table[_hash_words(keys)] = True
    for path in paths:
        content = path.read_bytes()
        words = np.frombuffer(content, "<u8", len(content) // _WORD_SIZE)
        candidates = np.flatnonzero(table[_hash_words(words)])
        found = {
            markers[marker]
            for index, word in zip(candidates.tolist(), words[candidates].tolist(), strict=True)
            for marker, offset in starts.get(word, ())
            if content.startswith(marker, max(_WORD_SIZE * index - offset, 0))
        }
        yield from (f"{path} contains {description}" for description in sorted(found))


def _hash_words(words: np.ndarray) -> np.ndarray:
    return words * np.uint64(0x9E3779B97F4A7C15) >> np.uint64(40)
