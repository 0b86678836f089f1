"""The revoked certificates that one process knows of. The set only grows."""

from collections.abc import Callable, Iterable
from contextlib import suppress
from pathlib import Path
from typing import Literal

import msgspec

from fallowmere.concurrency import Signal
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.files import write_atomically
from fallowmere.serial_numbers import is_revoked

# The subject of a short-lived certificate by which a command proves that it has the authority's key.
# No member can have this name.
AUTHORITY_DELEGATE_NAME = "operator (revoke)"


class _RevocationList(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    serials: frozenset[int]


def encode_revocation_list(serials: Iterable[int]) -> bytes:
    """Return the content of a `revoked.json` with `serials`."""
    return msgspec.json.encode(_RevocationList(1, frozenset(serials)), order="deterministic")


def read_revocation_list(path: Path) -> frozenset[int]:
    """Return the serial numbers in the `revoked.json` at `path`, or none if there is no such file."""
    try:
        return msgspec.json.decode(path.read_bytes(), type=_RevocationList).serials
    except FileNotFoundError:
        return frozenset()
    except (OSError, msgspec.DecodeError) as error:
        raise InputError(f"cannot load {path}: {error}") from error


class Revocations:
    """The serial numbers that every connection and signature check of a process refuses.

    An entry also covers its member's earlier certificates. Those that `record_peer` has been given are added
    to `serials`, so that etcd, which compares single numbers, refuses them too.

    Attributes:
        serials_by_server: The certificate that each server presented in its latest handshake.
        run_write: Calls a function that stores revocations. A replacement may do that later, in order.

    Args:
        storage_path: Keeps what `add` learns for the next start. It is a cache: a damaged one is ignored.
        is_current: False for a server, which must first learn what was revoked while it was down.
        bundle_path: Also gets what `add` learns, if it is writable, and outlasts the state directory.
    """

    def __init__(
        self,
        serials: Iterable[int] = (),
        storage_path: Path | None = None,
        is_current: bool = True,
        bundle_path: Path | None = None,
    ) -> None:
        self.serials = frozenset(serials)
        with suppress(InputError):
            self.serials |= read_revocation_list(storage_path) if storage_path else frozenset()
        self.is_current = is_current
        self._storage_path = storage_path
        self._bundle_path = bundle_path
        self._updates = Signal()
        self._observers: list[Callable[[], None]] = []
        self.serials_by_server: dict[str, int] = {}
        self.run_write: Callable[[Callable[[], None]], object] = lambda write: write()
        self._peers: set[tuple[str, int]] = set()

    def __contains__(self, serial: object) -> bool:
        return serial in self.serials

    def add(self, serials: Iterable[int]) -> None:
        """Refuse `serials` from now on, even if they cannot be stored."""
        if not (new_serials := frozenset(serials) - self.serials):
            return
        all_serials = self.serials | new_serials
        covered_serials = {serial for name, serial in self._peers if is_revoked(name, serial, all_serials)}
        new_serials |= covered_serials - self.serials
        self.serials |= new_serials
        log_event("revocations_learned", serials=sorted(new_serials))
        try:
            for observer in self._observers:
                observer()
        except OSError as error:
            log_event("revocations_not_stored", error=str(error))
        self.run_write(self._store_serials)

    def add_observer(self, observer: Callable[[], None]) -> None:
        """Call `observer` whenever `serials` has grown."""
        self._observers.append(observer)

    def mark_current(self) -> None:
        """Declare that `serials` has all that the coordinators had recorded when this process started."""
        if not self.is_current:
            self.is_current = True
            self._updates.notify()

    async def wait_until_current(self, timeout_seconds: float | None) -> bool:
        """Wait at most `timeout_seconds` for `mark_current`, and return `is_current`."""
        return self.is_current or await self._updates.wait_until(lambda: self.is_current, timeout_seconds)

    def record_peer(self, name: str, serial: int) -> None:
        """Take in a verified certificate, before `serial in self` is asked."""
        self._peers.add((name, serial))
        if is_revoked(name, serial, self.serials):
            self.add([serial])

    def record_server(self, name: str, serial: int) -> None:
        """Remember that the server `name` presented the certificate `serial` in its latest handshake."""
        self.serials_by_server[name] = serial
        self.record_peer(name, serial)

    def is_rejected_server(self, name: str) -> bool:
        """Return whether the latest certificate that the server `name` presented is revoked."""
        return self.serials_by_server.get(name) in self.serials

    def _store_serials(self) -> None:
        try:
            if self._storage_path is not None:
                write_atomically(self._storage_path, encode_revocation_list(self.serials))
        except OSError as error:
            log_event("revocations_not_stored", error=str(error))
        if self._bundle_path is not None:
            with suppress(OSError, InputError):
                all_serials = self.serials | read_revocation_list(self._bundle_path)
                write_atomically(self._bundle_path, encode_revocation_list(all_serials))
