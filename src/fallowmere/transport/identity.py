"""Who a peer is, as its certificate states it."""

import enum
import ssl
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any, Generic, TypeVar

import msgspec
from cryptography import x509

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

    @property
    def is_in_validity_period(self) -> bool:
        """Whether this machine's clock is within the certificate's validity period."""
        return self.not_before <= time.time() <= self.not_after


class Credentials(msgspec.Struct, frozen=True):
    """Paths of the PEM files with the trusted certificate authority and a node's certificate and key.

    Every connection that uses these credentials, in either direction, checks its peer against `revocations`.
    """

    ca_path: Path
    certificate_path: Path
    key_path: Path
    revocations: Revocations = msgspec.field(default_factory=Revocations)


class CredentialLoader(Generic[_Loaded]):
    """Holds the result of `load`, and calls it again when the certificate or the key changes on disk.

    A certificate with another subject is not loaded: the process would act as another member.
    """

    def __init__(self, credentials: Credentials, load: Callable[[], _Loaded]) -> None:
        self._credentials = credentials
        self._load = load
        self._current = load()
        self._file_contents = self._read_files()
        self._attempted_contents = b""
        self._subject = load_certificate(credentials.certificate_path).subject

    def get_current(self) -> _Loaded:
        """Return the result for the latest files that could be loaded."""
        try:
            contents = self._read_files()
            if contents != self._file_contents:
                self._reload_files(contents)
        except (OSError, InputError) as error:
            # The files may be half copied. The previous credentials stay in use until they change again.
            log_event("certificate_reload_failed", error=str(error))
        return self._current

    def _reload_files(self, contents: bytes) -> None:
        # A half copied certificate of the authority fails an attempt too.
        all_contents = contents + self._credentials.ca_path.read_bytes()
        if all_contents != self._attempted_contents:
            self._attempted_contents = all_contents
            self._check_subject()
            self._current, self._file_contents = self._load(), contents
            log_event("certificate_reloaded")

    def _check_subject(self) -> None:
        path = self._credentials.certificate_path
        if (subject := load_certificate(path).subject) != self._subject:
            raise InputError(
                f"{path} is for {subject.rfc4514_string()}, expected {self._subject.rfc4514_string()}"
            )

    def _read_files(self) -> bytes:
        return self._credentials.certificate_path.read_bytes() + self._credentials.key_path.read_bytes()


def load_certificate(path: Path) -> x509.Certificate:
    """Return the certificate in the PEM file `path`."""
    try:
        return x509.load_pem_x509_certificate(path.read_bytes())
    except (OSError, ValueError) as error:
        raise InputError(f"cannot load certificate {path}: {error}") from error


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
