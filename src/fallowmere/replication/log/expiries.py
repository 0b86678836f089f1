"""The replicated keys by which a leader lets the replicas delete the states of a stream. No I/O."""

from collections.abc import Mapping

import msgspec
from msgspec import Struct

EXPIRY_PREFIX = "expiry/"
# A write replaces one key, so its size does not grow with the number of expired streams.
STREAMS_PER_KEY = 256

_STREAMS_PREFIX = EXPIRY_PREFIX + "streams/"
_LEGACY_COUNT_KEY = EXPIRY_PREFIX + "legacy_entry_count"


class Expiries(Struct, frozen=True):
    """What a replica may delete, apart from the blobs that later rounds of a stream supersede.

    Attributes:
        final_rounds: The last round of each expired stream, in the order of expiry.
        legacy_entry_count: The number of leading log entries that may be of a release whose replicas expired
            streams without a write. None stands for all entries.
    """

    final_rounds: dict[str, int] = {}
    legacy_entry_count: int | None = None


def encode_expiries(expiries: Expiries) -> dict[str, bytes]:
    """Return the values of all keys under `EXPIRY_PREFIX`."""
    items = list(expiries.final_rounds.items())
    values = {
        f"{_STREAMS_PREFIX}{start:010d}": msgspec.json.encode(dict(items[start : start + STREAMS_PER_KEY]))
        for start in range(0, len(items), STREAMS_PER_KEY)
    }
    if expiries.legacy_entry_count is not None:
        values[_LEGACY_COUNT_KEY] = b"%d" % expiries.legacy_entry_count
    return values


def decode_expiries(values: Mapping[str, bytes], prefix: str = "") -> Expiries:
    """Invert `encode_expiries`. The keys of `values` begin with `prefix`, and may include others."""
    final_rounds: dict[str, int] = {}
    for key in sorted(key for key in values if key.startswith(prefix + _STREAMS_PREFIX)):
        final_rounds |= msgspec.json.decode(values[key], type=dict[str, int])
    count = values.get(prefix + _LEGACY_COUNT_KEY)
    return Expiries(final_rounds, None if count is None else int(count))
