"""The operator's certificate authorities and the registry of all that they issued."""

from collections.abc import Iterator
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path
from typing import Literal

import msgspec
from cryptography import x509
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes

from fallowmere.config import OPERATOR_NAME, RunConfig
from fallowmere.errors import InputError
from fallowmere.files import lock_directory, write_atomically
from fallowmere.provisioning.certificates import PEM, Signer
from fallowmere.transport.identity import Role

REGISTRY_FILE_NAME = "registry.json"


class Member(msgspec.Struct, frozen=True):
    """A holder of certificates. Only a server has a `host`."""

    name: str
    role: Role
    host: str | None = None


def list_members(run: RunConfig) -> list[Member]:
    """Return everyone who needs a certificate for `run`."""
    return [
        Member(OPERATOR_NAME, Role.OPERATOR),
        *(Member(server.name, Role.COORDINATOR, server.host) for server in run.coordinators),
        *(Member(server.name, Role.AGGREGATOR, server.host) for server in run.aggregators),
        *(Member(name, Role.CLIENT) for name in run.banks),
    ]


class Issuance(msgspec.Struct, frozen=True, kw_only=True):
    """One issued certificate in PEM format, and for a coordinator the etcd certificate issued with it."""

    member: Member
    serial: int
    certificate: str
    etcd_certificate: str | None
    is_revoked: bool = False

    def parse_certificate(self) -> x509.Certificate:
        """Return `certificate` parsed."""
        return x509.load_pem_x509_certificate(self.certificate.encode())


class _Registry(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    issuances: dict[str, list[Issuance]]


class Authority:
    """Issues and revokes certificates. Changes take effect on disk with `save_registry`."""

    def __init__(self, directory: Path) -> None:
        self.signer = Signer.load_or_create(directory, "ca")
        # etcd accepts every certificate of the authority that it trusts, so it gets one of its own.
        self.etcd_signer = Signer.load_or_create(directory, "etcd-ca")
        self._path = directory / REGISTRY_FILE_NAME
        self._issuances: dict[str, list[Issuance]] = {}
        if self._path.exists():
            try:
                self._issuances = msgspec.json.decode(self._path.read_bytes(), type=_Registry).issuances
            except msgspec.DecodeError as error:
                raise InputError(f"cannot read {self._path}: {error}") from error

    def get_valid_issuances(self) -> dict[str, Issuance]:
        """Return the latest issuance of each member for whom it is not revoked."""
        return {name: history[-1] for name, history in self._issuances.items() if not history[-1].is_revoked}

    def get_issuances(self, name: str) -> list[Issuance]:
        """Return all that was issued to `name`, oldest first."""
        return self._issuances.get(name, [])

    def issue_certificate(self, member: Member, key: CertificatePublicKeyTypes, lifetime: timedelta) -> None:
        """Certify `key` as that of `member`, unless it is the key of a revoked certificate."""
        history = self.get_issuances(member.name)
        if any(past.is_revoked and past.parse_certificate().public_key() == key for past in history):
            raise InputError(f"this key of {member.name} was revoked; a new certificate needs a new key")
        hosts = (member.host,) if member.host else ()
        certificate = self.signer.issue_certificate(key, member.role, member.name, hosts, lifetime)
        etcd_certificate = None
        if member.role is Role.COORDINATOR:
            etcd_certificate = self.etcd_signer.issue_certificate(
                key, member.role, member.name, hosts, lifetime
            )
        issuance = Issuance(
            member=member,
            serial=certificate.serial_number,
            certificate=certificate.public_bytes(PEM).decode(),
            etcd_certificate=None
            if etcd_certificate is None
            else etcd_certificate.public_bytes(PEM).decode(),
        )
        self._issuances[member.name] = [*history, issuance]

    def revoke_certificates(self, name: str) -> None:
        """Mark every certificate of `name` as revoked."""
        history = self.get_issuances(name)
        self._issuances[name] = [msgspec.structs.replace(issuance, is_revoked=True) for issuance in history]

    def list_revoked_serials(self) -> list[int]:
        """Return the serial numbers of all revoked certificates, including those for etcd."""
        revoked = [entry for history in self._issuances.values() for entry in history if entry.is_revoked]
        return [entry.serial for entry in revoked] + [
            x509.load_pem_x509_certificate(entry.etcd_certificate.encode()).serial_number
            for entry in revoked
            if entry.etcd_certificate is not None
        ]

    def save_registry(self) -> None:
        """Durably store the registry. A certificate that is handed out earlier may be irrevocable."""
        write_atomically(self._path, msgspec.json.format(msgspec.json.encode(_Registry(1, self._issuances))))


@contextmanager
def open_authority(directory: Path) -> Iterator[Authority]:
    """Hold the authority in `directory` exclusively, creating it if it does not exist."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_directory(directory):
        yield Authority(directory)
