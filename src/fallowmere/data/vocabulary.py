"""The category values that enough banks share, and the ids under which a model reads them."""

from collections.abc import Mapping
from dataclasses import dataclass, field, replace
from functools import cached_property
from typing import Any

import numpy as np
from numpy.typing import NDArray

from fallowmere.errors import InputError

HASHES = "vocabulary_hashes"
ALIASES = "vocabulary_aliases"
TOKENS = "vocabulary_tokens"
SALT = "vocabulary_salt"
KEY_FINGERPRINT = "vocabulary_key_fingerprint"
PREFERS_CURRENT_SPELLING = "vocabulary_prefers_current_spelling"  # An empty array; present or absent.
BASE_PREFIX = "vocabulary_base_"

Words = NDArray[np.uint32]


@dataclass(frozen=True, eq=False)
class Vocabulary:
    """The value at position `i` has the id `column_count + i`; any other has the index of its column.

    Attributes:
        values: Distinct category hashes or, in the form that servers hold, their tokens.
        salt: The salt of the tokens; None if `values` holds plain hashes.
        key_fingerprint: That of the tokens' key; None for plain hashes, and before the first census.
        base: The frozen tables of a warm start, which a bank adds when it decrypts (`privacy.base_tables`).
        aliases: Each of `values`, or its hash after `unify_spellings`. Only one bank's own copy has them.
        prefers_current_spelling: Whether a value's current spelling decides its id, even if its earlier one
            is known too (`privacy.migration`).
    """

    values: Words
    salt: bytes | None = None
    key_fingerprint: int | None = None
    base: Mapping[str, Words] = field(default_factory=dict)
    aliases: Words | None = None
    prefers_current_spelling: bool = False

    @property
    def is_encrypted(self) -> bool:
        """Whether `values` holds tokens, which only the banks' category key can map to hashes."""
        return self.salt is not None

    def encode_hashes(self, category_hashes: Words) -> Words:
        """Return the id of each of `category_hashes`, which is [row_count, column_count]."""
        if self.is_encrypted:
            raise InputError(
                "this model was exported at a coordinator, so its categories are encrypted and it can only "
                "be a warm_start; to score, export from a bank's bundle"
            )
        column_count = category_hashes.shape[1]
        positions = self.find_positions(category_hashes.ravel()).reshape(category_hashes.shape)
        column_indices = np.arange(column_count, dtype=np.int32)
        return np.where(positions < 0, column_indices, positions + column_count).view(np.uint32)

    def replace_unknown_hashes(self, category_hashes: Words, unified_hashes: Words) -> Words:
        """Return `category_hashes`. An unknown one becomes the value whose alias is its unified hash.

        With `prefers_current_spelling`, a known one does too.
        """
        is_unknown = self.find_positions(category_hashes.ravel()).reshape(category_hashes.shape) < 0
        is_unknown |= self.prefers_current_spelling
        positions = self._alias_vocabulary.find_positions(unified_hashes[is_unknown])
        result = category_hashes.copy()
        result.put(np.flatnonzero(is_unknown)[positions >= 0], self.values[positions[positions >= 0]])
        return result

    def add_aliases(self, category_hashes: Words, unified_hashes: Words) -> "Vocabulary":
        """Return a copy in which each unknown one of `unified_hashes` is the alias of its category hash."""
        positions = self.find_positions(category_hashes)
        is_alias = (positions >= 0) & (self.find_positions(unified_hashes) < 0)
        aliases = self.values.copy()
        aliases[positions[is_alias]] = unified_hashes[is_alias]
        return replace(self, aliases=aliases) if is_alias.any() else self

    @cached_property
    def _alias_vocabulary(self) -> "Vocabulary":
        return Vocabulary(self.values if self.aliases is None else self.aliases)

    def to_arrays(self) -> dict[str, NDArray[Any]]:
        """Return uint32 vectors for `from_arrays`."""
        flags = {PREFERS_CURRENT_SPELLING: self.values[:0]} if self.prefers_current_spelling else {}
        if self.salt is None:
            return {HASHES: self.values} | flags | ({} if self.aliases is None else {ALIASES: self.aliases})
        fingerprints = [] if self.key_fingerprint is None else [self.key_fingerprint]
        return {
            **flags,
            TOKENS: self.values,
            SALT: np.frombuffer(self.salt, "<u4"),
            KEY_FINGERPRINT: np.array(fingerprints, np.uint32),
            **{BASE_PREFIX + name: array for name, array in self.base.items()},
        }

    @classmethod
    def from_arrays(cls, arrays: Mapping[str, NDArray[Any]]) -> "Vocabulary | None":
        """Invert `to_arrays`. Return None if `arrays`, which may come from a file, has no vocabulary."""

        def get_vector(name: str) -> Words:
            if name not in arrays or arrays[name].dtype != np.uint32 or arrays[name].ndim != 1:
                raise InputError(f"the model's array {name} is missing or is not a uint32 vector")
            return arrays[name].copy()

        prefers_current = PREFERS_CURRENT_SPELLING in arrays
        if has_encrypted_vocabulary(arrays):
            fingerprint = next(map(int, get_vector(KEY_FINGERPRINT)), None)
            base_names = (name for name in arrays if name.startswith(BASE_PREFIX))
            base = {name.removeprefix(BASE_PREFIX): get_vector(name) for name in base_names}
            return cls(
                get_vector(TOKENS), get_vector(SALT).tobytes(), fingerprint, base, None, prefers_current
            )
        aliases = get_vector(ALIASES) if ALIASES in arrays else None
        if HASHES not in arrays:
            return None
        return cls(get_vector(HASHES), aliases=aliases, prefers_current_spelling=prefers_current)

    @cached_property
    def _index(self) -> tuple[Words, NDArray[np.int32], NDArray[np.int32], int]:
        """The sorted values, their positions, the start of each bucket of leading bits, and the shift.

        A last entry with the largest value and position -1 ends every scan.
        """
        entries = np.sort(self.values.astype(np.uint64) << 32 | np.arange(len(self.values), dtype=np.uint64))
        entries = np.append(entries, np.uint64(2**64 - 1))
        sorted_values = (entries >> 32).astype(np.uint32)
        bucket_bits = len(entries).bit_length()
        sizes = np.bincount(sorted_values >> 32 - bucket_bits, minlength=1 << bucket_bits)
        starts = (np.cumsum(sizes) - sizes).astype(np.int32)
        return sorted_values, entries.astype(np.int32), starts, 32 - bucket_bits

    def find_positions(self, queries: Words) -> NDArray[np.int32]:
        """Return the position of each of `queries` in `values`, or -1.

        Hashes are uniform, so a bucket holds about one. Scanning it is several times faster than bisection.
        """
        sorted_values, positions, starts, shift = self._index
        cursors = starts.take(queries >> shift)
        pending = np.flatnonzero(sorted_values.take(cursors) < queries)
        while len(pending):
            cursors[pending] += 1
            pending = pending[sorted_values.take(cursors[pending]) < queries[pending]]
        return np.where(sorted_values.take(cursors) == queries, positions.take(cursors), np.int32(-1))


def has_encrypted_vocabulary(scaling_arrays: Mapping[str, NDArray[Any]]) -> bool:
    """Return whether `scaling_arrays` holds a vocabulary in the form that servers may see."""
    return TOKENS in scaling_arrays
