"""The bank's own count of the bytes that it sends."""

import asyncio
import socket
import time
from collections.abc import Iterable, Iterator
from contextlib import closing, contextmanager
from pathlib import Path

from msgspec.structs import replace

from fallowmere.client.meter_files import METER_FILE_NAME, MeterFiles, MeterRecord, read_meter
from fallowmere.errors import FallowmereError, InputError
from fallowmere.events import BOOT_ID_PATH, log_event
from fallowmere.files import lock_directory
from fallowmere.protocol.settings import Policy
from fallowmere.protocol.window import (
    CONNECTION_BURST_BYTES,
    CONNECTION_BYTES,
    REQUEST_OVERHEAD_BYTES,
    SlidingWindow,
    get_connection_reserve,
)

__all__ = [
    "METER_FILE_NAME",
    "Meter",
    "get_preflight_delay",
    "open_client_meter",
    "open_export_meter",
    "read_meter",
    "read_usage",
]

EXPORT_METER_DIRECTORY_NAME = "export-meter"


def get_start_reserve(budget_bytes: int) -> int:
    """Return the bytes that stay free for a process that must connect before it knows the bank's usage."""
    return budget_bytes // 200 + 2 * REQUEST_OVERHEAD_BYTES


def get_export_share(budget_bytes: int) -> int:
    """Return the part of the budget that belongs to `preflight` and to downloads of a model during a run.

    Together with the start reserve it is less than the ledger's reserve, so it delays no granted upload.
    """
    return budget_bytes // 400 + REQUEST_OVERHEAD_BYTES


class Meter:
    """Lets no byte leave that is over the budget, or that a restart of the process could forget.

    The stored meter allows some unsettled bytes, and is rewritten only when they run out.

    Until `catch_up`, earlier processes may have spent all but the start reserve. Connections are then limited
    by a token bucket, whose size plus its rate over one window is less than that reserve.

    With a `connection_reserve`, the bucket draws on that instead, and also limits connections after the
    catch-up. Without a stored meter it starts empty. Each process thus pays for its connections with its own
    lifetime, and all of them together stay within the reserve, however often the disk is lost.
    `start_time` is the monotonic time at which that lifetime began, if that was before this meter's creation.
    """

    def __init__(
        self,
        state_directory: Path,
        policy: Policy,
        is_usage_known: bool = True,
        connection_reserve: int = 0,
        copy_directory: Path | None = None,
        start_time: float | None = None,
    ) -> None:
        self._files = MeterFiles(state_directory, copy_directory)
        record = self._files.read_record()
        self._budget_bytes = policy.budget_bytes
        self._reserve_bytes = 0
        self._boot_id = BOOT_ID_PATH.read_text().strip()
        self._clock_offset = record.clock - _get_stored_uptime(record, self._boot_id)
        self._is_usage_known = is_usage_known
        self._has_connection_reserve = connection_reserve > 0
        burst_bytes, refill_bytes = _size_token_bucket(policy.budget_bytes, connection_reserve)
        self._start_bytes_per_second = refill_bytes / policy.window_seconds
        self._start_burst_seconds = burst_bytes / self._start_bytes_per_second
        self._start_debt_ends_at = record.clock + record.start_debt_seconds
        if connection_reserve:
            # A stored meter may have been rolled back, so it is trusted for one connection only.
            min_ends_at = self._read_clock() + self._start_burst_seconds
            max_ends_at = min_ends_at + CONNECTION_BYTES / self._start_bytes_per_second
            prepaid_seconds = 0.0 if start_time is None else time.monotonic() - start_time
            ends_at = self._start_debt_ends_at if record.boot_id else max_ends_at - prepaid_seconds
            self._start_debt_ends_at = min(max(ends_at, min_ends_at), max_ends_at)
        self._window = SlidingWindow(policy.window_seconds, record.charges)
        self._total_bytes = record.total_bytes + record.unsettled_bytes
        self._allowance = 0
        if record.unsettled_bytes:
            self._window.charge(record.unsettled_bytes, self._read_clock())
            log_event("meter_recovered", unsettled_bytes=record.unsettled_bytes)
        if (copy := self._files.read_copy()) and copy.clock > record.clock:
            # The state directory was rolled back.
            shift = self._clock_offset - copy.clock + _get_stored_uptime(copy, self._boot_id)
            charges = [(clock + shift, byte_count) for clock, byte_count in copy.charges]
            self._window.merge_charges([*charges, (self._read_clock(), copy.unsettled_bytes)])

    def catch_up(self, charges: Iterable[tuple[float, int]]) -> None:
        """Take in the ledger's `charges`, as pairs of age in seconds and bytes."""
        now = self._read_clock()
        self._window.merge_charges((now - max(age, 0.0), byte_count) for age, byte_count in charges)
        usage = self._window.get_total(now)
        self._total_bytes = max(self._total_bytes, usage)
        self._reserve_bytes = get_start_reserve(self._budget_bytes)
        self._is_usage_known = True
        if not self._has_connection_reserve:
            self._start_debt_ends_at = now
        self._store_record(self._allowance)

    def discard_usage(self) -> None:
        """Limit connections until the next `catch_up`: another process of the bank spends the budget too."""
        self._is_usage_known = False

    def get_delay(self, byte_count: int) -> float:
        """Return the seconds until the budget has room for `byte_count` bytes."""
        if byte_count > (max_bytes := self._budget_bytes - self._reserve_bytes):
            raise InputError(f"budget.limit_bytes leaves {max_bytes} bytes, but a request needs {byte_count}")
        start_delay = 0.0 if self._is_usage_known else self.get_connection_delay()
        return max(self._window.get_delay(max_bytes - byte_count, self._read_clock()), start_delay)

    def get_connection_delay(self, withheld_bytes: int = 0) -> float:
        """Return the seconds until the token bucket, less `withheld_bytes`, allows a connection."""
        if self._is_usage_known and not self._has_connection_reserve:
            return 0.0
        debt_ends_at = max(self._start_debt_ends_at, now := self._read_clock())
        debt_seconds = debt_ends_at - now + withheld_bytes / self._start_bytes_per_second
        return max(debt_seconds - self._start_burst_seconds, 0.0)

    async def wait_for_budget(self, byte_count: int) -> None:
        """Return once the budget has room for `byte_count` bytes."""
        while delay := self.get_delay(byte_count):
            log_event("budget_wait", byte_count=byte_count, seconds=delay)
            await asyncio.sleep(delay)
        self._extend_allowance(byte_count)

    def get_prepayment_delay(self, byte_count: int, bytes_per_second: float) -> float:
        """Return the seconds until the meter's age pays for all its bytes and `byte_count` more.

        A new meter may replace a lost one. Meters that follow each other and wait like this send at most
        `bytes_per_second` together, and need no record of each other.
        """
        return max((self._total_bytes + byte_count) / bytes_per_second - self._read_clock(), 0.0)

    def count_bytes(self, byte_count: int, is_connection_setup: bool = False) -> None:
        """Account for `byte_count` bytes that are about to be written to a socket, or forbid them."""
        if self._window.get_total(self._read_clock()) + byte_count > self._budget_bytes:
            raise FallowmereError(f"{byte_count} more bytes would exceed the budget of {self._budget_bytes}")
        self._extend_allowance(byte_count)
        self._allowance -= byte_count
        self._total_bytes += byte_count
        now = time.monotonic()
        self._window.charge(byte_count, now + self._clock_offset)
        if not self._is_usage_known or (is_connection_setup and self._has_connection_reserve):
            debt_starts_at = max(self._start_debt_ends_at, now + self._clock_offset)
            self._start_debt_ends_at = debt_starts_at + byte_count / self._start_bytes_per_second
        log_event(
            "bytes_sent", byte_count=byte_count, total_bytes=self._total_bytes, started_at=now, ended_at=now
        )

    def close(self) -> None:
        """Store the exact count, once no socket is open."""
        self._store_record(allowance=0)
        self._files.close()

    def _extend_allowance(self, byte_count: int) -> None:
        if byte_count > self._allowance:
            self._store_record(allowance=byte_count + REQUEST_OVERHEAD_BYTES)

    def _store_record(self, allowance: int) -> None:
        uptime = time.monotonic()
        record = MeterRecord(
            host_name=socket.gethostname(),
            boot_id=self._boot_id,
            uptime=uptime,
            clock=uptime + self._clock_offset,
            charges=self._window.charges,
            total_bytes=self._total_bytes,
            unsettled_bytes=allowance,
            start_debt_seconds=max(self._start_debt_ends_at - uptime - self._clock_offset, 0.0),
        )
        self._files.write_record(record)
        self._allowance = allowance

    def _read_clock(self) -> float:
        return time.monotonic() + self._clock_offset


def _size_token_bucket(budget_bytes: int, connection_reserve: int) -> tuple[float, float]:
    """Return the size of the token bucket for connections, and the bytes that it gains in one window."""
    if connection_reserve:
        return CONNECTION_BURST_BYTES - REQUEST_OVERHEAD_BYTES, connection_reserve - CONNECTION_BURST_BYTES
    start_reserve = get_start_reserve(budget_bytes)
    return start_reserve / 2, max(start_reserve / 2 - REQUEST_OVERHEAD_BYTES, start_reserve / 4)


def _get_stored_uptime(record: MeterRecord, boot_id: str) -> float:
    """Return an uptime of the boot `boot_id` at which `record` had certainly been stored."""
    if record.boot_id == boot_id:
        return record.uptime
    # Another machine may have been running long before the record was stored.
    return 0.0 if record.host_name == socket.gethostname() else time.monotonic()


def get_preflight_delay(meter: Meter, policy: Policy, connection_count: int) -> float:
    """Return the seconds that a new export `meter` waits, so that the connection reserve covers its loss."""
    if not (reserve := get_connection_reserve(policy.budget_bytes, policy.window_seconds)):
        return 0.0
    refill_bytes = _size_token_bucket(policy.budget_bytes, reserve)[1]
    return meter.get_prepayment_delay(
        connection_count * CONNECTION_BYTES, refill_bytes / policy.window_seconds
    )


def read_usage(state_directory: Path, window_seconds: float) -> int:
    """Return the bytes that the stored meters of a bank count in the window that ends now."""
    boot_id, usage_bytes = BOOT_ID_PATH.read_text().strip(), 0
    for record in map(read_meter, (state_directory, state_directory / EXPORT_METER_DIRECTORY_NAME)):
        now = record.clock + time.monotonic() - _get_stored_uptime(record, boot_id)
        usage_bytes += SlidingWindow(window_seconds, record.charges).get_total(now) + record.unsettled_bytes
    return usage_bytes


def open_client_meter(
    state_directory: Path, policy: Policy, copy_directory: Path | None = None, start_time: float | None = None
) -> closing[Meter]:
    """Return the meter of the client, which has all of the budget but `get_export_share`."""
    budget_bytes = policy.budget_bytes - get_export_share(policy.budget_bytes)
    reserve = get_connection_reserve(policy.budget_bytes, policy.window_seconds)
    policy = replace(policy, budget_bytes=budget_bytes)
    return closing(
        Meter(
            state_directory,
            policy,
            is_usage_known=False,
            connection_reserve=reserve,
            copy_directory=copy_directory,
            start_time=start_time,
        )
    )


@contextmanager
def open_export_meter(
    state_directory: Path, policy: Policy, copy_directory: Path | None = None
) -> Iterator[Meter]:
    """Yield the meter of `get_export_share`, or raise `FallowmereError` if no connection fits it now."""
    directory, share = state_directory / EXPORT_METER_DIRECTORY_NAME, get_export_share(policy.budget_bytes)
    policy, copy_directory = (
        replace(policy, budget_bytes=share),
        copy_directory and copy_directory / directory.name,
    )
    with lock_directory(directory), closing(Meter(directory, policy, copy_directory=copy_directory)) as meter:
        if delay := meter.get_delay(REQUEST_OVERHEAD_BYTES):
            raise FallowmereError(
                f"preflight and downloads of the model during a run may send {share} bytes of the budget in "
                f"{policy.window_seconds:g} seconds; the next one fits in {delay:.0f} seconds"
            )
        yield meter
