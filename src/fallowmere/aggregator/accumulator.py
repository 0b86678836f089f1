"""The running sum of one round at one aggregator."""

import os
import tempfile
import threading
from collections.abc import Iterable, Set
from concurrent.futures import ThreadPoolExecutor
from functools import cached_property
from pathlib import Path

from fallowmere.codec.integer_sum import IntegerSum, ParsedPayload
from fallowmere.codec.layout import PayloadError, UploadLayout
from fallowmere.codec.payload import parse_payload
from fallowmere.concurrency import count_cores
from fallowmere.hashing import Buffer, compute_digest
from fallowmere.protocol.bank_messages import Offer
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


class Accumulator:
    """Adds payloads as they arrive, and can later correct the sum to any subset of them.

    The leader may seal a round without some payloads that are already added. They are subtracted exactly,
    from copies in an unnamed file, so that memory does not grow with the number of banks. The methods
    block and are thread-safe.
    """

    def __init__(self, round_number: int, layout: UploadLayout, spool_directory: Path) -> None:
        self.round = round_number
        self.layout = layout
        self._lock = threading.Lock()
        self._included: set[_PayloadKey] = set()
        self._pending: dict[_PayloadKey, ParsedPayload] = {}
        # Half of the cores stay free for the event loop and the network.
        self._executor = ThreadPoolExecutor(min(max(count_cores() // 2, 1), _MAX_THREAD_COUNT), "adder")
        self._offsets: dict[_PayloadKey, int] = {}
        self._spool = tempfile.TemporaryFile(dir=spool_directory)  # noqa: SIM115 (closed by `close`)

    def store_payload(self, offer: Offer, payload: Buffer) -> None:
        """Keep a copy of `payload`, or refuse it and change nothing. It stays in memory until it is added."""
        if (digest := compute_digest(payload)) != offer.digest:
            raise RefusalError(Reason.MALFORMED, f"the payload has digest {digest}, not {offer.digest}")
        try:
            parsed = parse_payload(self.layout, payload)
        except PayloadError as error:
            raise RefusalError(_REASONS[error.kind], str(error)) from error
        key = (offer.bank, offer.digest)
        with self._lock:
            self._check_open()
            if key not in self._offsets:
                offset = self._spool.seek(len(self._offsets) * len(payload))
                self._spool.write(payload)
                self._spool.flush()
                self._offsets[key] = offset
                self._pending[key] = parsed

    def add_pending_payloads(self) -> None:
        """Add the payloads that were stored since the last call, so that `copy_sum` has little left to do."""
        with self._lock:
            self._check_open()
            self._include_payloads(self._pending.keys())

    def copy_sum(self, contributions: Iterable[Contribution]) -> IntegerSum:
        """Return the sum of exactly `contributions`."""
        expected = {(contribution.bank, contribution.digest) for contribution in contributions}
        with self._lock:
            self._check_open()
            if missing := expected - self._offsets.keys():
                raise RefusalError(Reason.NOT_FOUND, f"{len(missing)} requested contributions are not held")
            for key in self._included - expected:
                self._sum.subtract_payload(self._read_payload(key))
                self._included.remove(key)
            self._include_payloads(expected)
            return self._sum.copy()

    def close(self) -> None:
        """Release the threads and the copies of the payloads."""
        with self._lock:
            self._executor.shutdown()
            self._spool.close()

    @cached_property
    def _sum(self) -> IntegerSum:
        # Not in the constructor, which runs in the event loop: zeroing new pages can take over 50 ms.
        return IntegerSum(self.layout)

    def _include_payloads(self, keys: Set[_PayloadKey]) -> None:
        missing = list(keys - self._included)
        for start in range(0, len(missing), _BATCH_SIZE):
            batch = missing[start : start + _BATCH_SIZE]
            self._sum.add_parsed_payloads([self._take_payload(key) for key in batch], self._executor)
            self._included.update(batch)

    def _check_open(self) -> None:
        if self._spool.closed:
            raise RefusalError(Reason.WRONG_BASE, f"round {self.round} is already committed")

    def _take_payload(self, key: _PayloadKey) -> ParsedPayload:
        if key in self._pending:
            return self._pending.pop(key)
        return parse_payload(self.layout, self._read_payload(key))

    def _read_payload(self, key: _PayloadKey) -> bytes:
        return os.pread(self._spool.fileno(), self.layout.payload_size, self._offsets[key])
