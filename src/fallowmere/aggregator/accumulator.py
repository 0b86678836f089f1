"""The running sum of one round at one aggregator."""

import os
import tempfile
import threading
from collections.abc import Iterable, Set
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from functools import cached_property
from pathlib import Path
from typing import IO, Any

from fallowmere.aggregator.payload_readers import PayloadReader
from fallowmere.codec.layout import MAX_CONTRIBUTORS, PayloadError
from fallowmere.concurrency import count_cores
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.masking.masked_sum import UploadSum, create_sum
from fallowmere.protocol.bank_messages import Offer
from fallowmere.protocol.messages import Evidence
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.refusals import Reason, RefusalError

_REASONS = {
    "malformed": Reason.MALFORMED,
    "non_finite": Reason.NON_FINITE,
    "norm_exceeded": Reason.NORM_EXCEEDED,
}

# With more payloads in one pass over the sum, arithmetic binds and not memory (journal/fan-in.md).
_BATCH_SIZE = 8
# This many threads add payloads faster than one event loop receives them.
_MAX_THREAD_COUNT = 4

_PayloadKey = tuple[str, str]


def probe_spool(spool_directory: Path, byte_count: int) -> None:
    """Raise `OSError` unless `spool_directory` has room for `byte_count` bytes."""
    with tempfile.TemporaryFile(dir=spool_directory) as spool:
        os.posix_fallocate(spool.fileno(), 0, byte_count)


class Accumulator:
    """Adds payloads as they arrive, and can later correct the sum to any subset of them.

    The leader may seal a round without some payloads that are already added. They are subtracted exactly,
    from copies in an unnamed file, so that memory does not grow with the number of banks. A bank's payload
    replaces its previous one, which the caller no longer holds. The methods block and are thread-safe.
    """

    def __init__(self, round_number: int, reader: PayloadReader, spool_directory: Path) -> None:
        self.round = round_number
        self.layout = reader.layout
        self._reader = reader
        self._lock = threading.Lock()
        self._included: set[_PayloadKey] = set()
        self._pending: dict[_PayloadKey, Any] = {}
        # Half of the cores stay free for the event loop and the network.
        self._executor = ThreadPoolExecutor(min(max(count_cores() // 2, 1), _MAX_THREAD_COUNT), "adder")
        self._digests: dict[str, str] = {}
        self._offsets: dict[str, int] = {}
        self._spool_directory = spool_directory
        self._resources = ExitStack()
        self._is_closed = False

    def store_payload(self, offer: Offer, payload: Buffer) -> Evidence | None:
        """Keep a copy of `payload` and return its evidence, or refuse it and change nothing.

        It stays in memory until it is added.
        """
        if (digest := compute_digest(payload)) != offer.digest:
            raise RefusalError(Reason.MALFORMED, f"the payload has digest {digest}, not {offer.digest}")
        try:
            parsed, evidence = self._reader.check_payload(offer, payload)
        except PayloadError as error:
            raise RefusalError(_REASONS[error.kind], str(error)) from error
        with self._lock:
            self._check_open()
            if self._digests.get(offer.bank) != offer.digest:
                self._discard_payload(offer.bank)
                self._spool.seek(self._offsets.setdefault(offer.bank, len(self._offsets) * len(payload)))
                self._spool.write(payload)
                self._spool.flush()
                self._digests[offer.bank] = offer.digest
                self._pending[offer.bank, offer.digest] = parsed
        return evidence

    def add_pending_payloads(self) -> None:
        """Add the payloads that were stored since the last call, so that `copy_sum` has little left to do."""
        with self._lock:
            self._check_open()
            if len(self._included) + len(self._pending) <= MAX_CONTRIBUTORS:
                self._include_payloads(self._pending.keys())
            # What the sum has no room for is read from the spool if a seal names it.
            self._pending.clear()

    def copy_sum(self, contributions: Iterable[Contribution]) -> UploadSum:
        """Return the sum of exactly `contributions`."""
        with self._lock:
            return self._correct_sum(contributions).copy()

    def encode_sum(self, contributions: Iterable[Contribution]) -> bytes:
        """Return the encoded sum of exactly `contributions`."""
        with self._lock:
            return self._correct_sum(contributions).to_bytes()

    def close(self) -> None:
        """Release the threads and the copies of the payloads."""
        # Closing flushes what a failed write has left in the buffer.
        with self._lock, suppress(OSError):
            self._is_closed = True
            self._executor.shutdown()
            self._resources.close()

    def _correct_sum(self, contributions: Iterable[Contribution]) -> UploadSum:
        expected = {(contribution.bank, contribution.digest) for contribution in contributions}
        self._check_open()
        if missing := expected - self._digests.items():
            raise RefusalError(Reason.NOT_FOUND, f"{len(missing)} requested contributions are not held")
        for key in self._included - expected:
            self._exclude_payload(key)
        self._include_payloads(expected)
        return self._sum

    def _discard_payload(self, bank: str) -> None:
        if bank in self._digests:
            key = (bank, self._digests[bank])
            if key in self._included:
                self._exclude_payload(key)
            self._pending.pop(key, None)
            del self._digests[bank]

    def _exclude_payload(self, key: _PayloadKey) -> None:
        self._sum.subtract_payload(self._read_payload(key))
        self._included.remove(key)

    @cached_property
    def _spool(self) -> IO[bytes]:
        # Not in the constructor, so that a full disk raises `OSError` only from `store_payload`.
        return self._resources.enter_context(tempfile.TemporaryFile(dir=self._spool_directory))

    @cached_property
    def _sum(self) -> UploadSum:
        # Not in the constructor, which runs in the event loop: zeroing new pages can take over 50 ms.
        return create_sum(self.layout)

    def _include_payloads(self, keys: Set[_PayloadKey]) -> None:
        missing = list(keys - self._included)
        for start in range(0, len(missing), _BATCH_SIZE):
            batch = missing[start : start + _BATCH_SIZE]
            self._sum.add_parsed_payloads([self._take_payload(key) for key in batch], self._executor)
            self._included.update(batch)

    def _check_open(self) -> None:
        if self._is_closed:
            raise RefusalError(Reason.WRONG_BASE, f"round {self.round} is already committed")

    def _take_payload(self, key: _PayloadKey) -> Any:
        if key in self._pending:
            return self._pending.pop(key)
        return self._reader.parse_payload(self._read_payload(key))

    def _read_payload(self, key: _PayloadKey) -> bytes:
        return os.pread(self._spool.fileno(), self.layout.payload_size, self._offsets[key[0]])
