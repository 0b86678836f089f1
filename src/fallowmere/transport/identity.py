"""Who a peer is, as its certificate states it."""

import enum
import ssl
from collections.abc import Callable
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec

from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.transport.revocations import Revocations

_Loaded = TypeVar("_Loaded")


class Role(enum.StrEnum):
    """What the holder of a certificate may do; stored in the subject's organizational unit."""

    COORDINATOR = "coordinator"
    AGGREGATOR = "aggregator"
    CLIENT = "client"
    OPERATOR = "operator"


class Identity(msgspec.Struct, frozen=True):
    """The subject, serial number and validity (Unix times) of a verified certificate."""

    role: Role
    name: str
    serial: int
    not_before: float
    not_after: float


class Credentials(msgspec.Struct, frozen=True):
    """Paths of the PEM files with the trusted certificate authority and a node's certificate and key.

    Every connection that uses these credentials, in either direction, checks its peer against `revocations`.
    """

    ca_path: Path
    certificate_path: Path
    key_path: Path
    revocations: Revocations = msgspec.field(default_factory=Revocations)


class CredentialLoader(Generic[_Loaded]):
    """Holds the result of `load`, and calls it again when the certificate or the key changes on disk."""

    def __init__(self, credentials: Credentials, load: Callable[[], _Loaded]) -> None:
        self._credentials = credentials
        self._load = load
        self._current = load()
        self._file_contents = self._read_files()

    def get_current(self) -> _Loaded:
        """Return the result for the latest files that could be loaded."""
        try:
            contents = self._read_files()
            if contents != self._file_contents:
                self._file_contents = contents
                self._current = self._load()
                log_event("certificate_reloaded")
        except (OSError, InputError) as error:
            # The files may be half copied. The previous credentials stay in use until they change again.
            log_event("certificate_reload_failed", error=str(error))
        return self._current

    def _read_files(self) -> bytes:
        return self._credentials.certificate_path.read_bytes() + self._credentials.key_path.read_bytes()


def parse_identity(certificate: dict[str, Any]) -> Identity:
    """Return the identity in the result of `SSLObject.getpeercert`.

    The name is in the user id attribute, because a common name is limited to 64 bytes.
    """
    subject = dict(attribute for attributes in certificate["subject"] for attribute in attributes)
    try:
        role, name = Role(subject["organizationalUnitName"]), subject["userId"]
    except (KeyError, ValueError):
        raise ssl.SSLCertVerificationError(f"certificate subject {subject} has no role and name") from None
    return Identity(
        role=role,
        name=name,
        serial=int(certificate["serialNumber"], 16),
        not_before=ssl.cert_time_to_seconds(certificate["notBefore"]),
        not_after=ssl.cert_time_to_seconds(certificate["notAfter"]),
    )
