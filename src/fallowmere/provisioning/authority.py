"""The operator's certificate authorities and the registry of all that they issued."""

import time
from collections.abc import Iterable, Iterator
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
from fallowmere.serial_numbers import (
    EPOCH_SECONDS,
    encode_cutoff,
    encode_serial,
    get_cutoff,
    is_revoked,
)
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

    def list_serials(self) -> list[int]:
        """Return the serial numbers of both certificates."""
        if self.etcd_certificate is None:
            return [self.serial]
        return [self.serial, x509.load_pem_x509_certificate(self.etcd_certificate.encode()).serial_number]


class _Registry(msgspec.Struct, frozen=True):
    format_version: Literal[1]
    issuances: dict[str, list[Issuance]]
    other_revoked_serials: frozenset[int] = frozenset()
    departed_serials: frozenset[int] = frozenset()


class Authority:
    """Issues and revokes certificates. Changes take effect on disk with `save_registry`.

    Attributes:
        departed_serials: The certificates of the banks that had left when the category key was generated.
    """

    def __init__(self, directory: Path) -> None:
        self.signer = Signer.load_or_create(directory, "ca")
        # etcd accepts every certificate of the authority that it trusts, so it gets one of its own.
        self.etcd_signer = Signer.load_or_create(directory, "etcd-ca")
        self._path = directory / REGISTRY_FILE_NAME
        registry = _Registry(1, {})
        if self._path.exists():
            try:
                registry = msgspec.json.decode(self._path.read_bytes(), type=_Registry)
            except msgspec.DecodeError as error:
                raise InputError(f"cannot read {self._path}: {error}") from error
        self.departed_serials = registry.departed_serials
        self._issuances = registry.issuances
        # Cutoffs, and revoked certificates that the registry lacks because it was restored from a backup.
        self._other_revoked_serials = registry.other_revoked_serials

    def get_valid_issuances(self) -> dict[str, Issuance]:
        """Return the latest issuance of each member for whom it is not revoked."""
        return {name: history[-1] for name, history in self._issuances.items() if not history[-1].is_revoked}

    def get_issuances(self, name: str) -> list[Issuance]:
        """Return all that was issued to `name`, oldest first."""
        return self._issuances.get(name, [])

    def list_issuances(self) -> list[Issuance]:
        """Return all that was issued."""
        return [issuance for history in self._issuances.values() for issuance in history]

    def add_issuance(self, issuance: Issuance) -> None:
        """Make `issuance` the latest of its member."""
        self._issuances[issuance.member.name] = [*self.get_issuances(issuance.member.name), issuance]

    def issue_certificate(self, member: Member, key: CertificatePublicKeyTypes, lifetime: timedelta) -> None:
        """Certify `key` as that of `member`, unless it is the key of a revoked certificate."""
        history = self.get_issuances(member.name)
        if any(past.is_revoked and past.parse_certificate().public_key() == key for past in history):
            raise InputError(f"this key of {member.name} was revoked; a new certificate needs a new key")
        hosts = (member.host,) if member.host else ()
        serials = self._choose_serials(member.name, key)
        certificate = self.signer.issue_certificate(
            key, member.role, member.name, hosts, lifetime, serials[0]
        )
        etcd_certificate = None
        if member.role is Role.COORDINATOR:
            etcd_certificate = self.etcd_signer.issue_certificate(
                key, member.role, member.name, hosts, lifetime, serials[-1]
            )
        issuance = Issuance(
            member=member,
            serial=certificate.serial_number,
            certificate=certificate.public_bytes(PEM).decode(),
            etcd_certificate=None
            if etcd_certificate is None
            else etcd_certificate.public_bytes(PEM).decode(),
        )
        self.add_issuance(issuance)

    def revoke_member(self, name: str, min_time: float = 0.0) -> None:
        """Revoke the registered keys of `name`, and all certified until now or the Unix time `min_time`."""
        cutoff = encode_cutoff(name, max(_get_time(), min_time))
        self.revoke_serials([max(cutoff, self._get_latest_serial(name))])

    def revoke_serials(self, serials: Iterable[int]) -> None:
        """Mark the certificates that `serials` covers as revoked, whether or not the registry has them."""
        serials = self._other_revoked_serials.union(serials)
        for name, history in self._issuances.items():
            self._issuances[name] = [
                msgspec.structs.replace(entry, is_revoked=True)
                if is_revoked(name, entry.serial, serials)
                else entry
                for entry in history
            ]
        self._other_revoked_serials = serials.difference(self._list_registered_revoked_serials())

    def list_revoked_serials(self) -> list[int]:
        """Return the serial numbers of all revoked certificates, including those for etcd."""
        return [*self._list_registered_revoked_serials(), *sorted(self._other_revoked_serials)]

    def save_registry(self) -> None:
        """Durably store the registry. A certificate that is handed out earlier may be irrevocable."""
        registry = _Registry(1, self._issuances, self._other_revoked_serials, self.departed_serials)
        write_atomically(
            self._path, msgspec.json.format(msgspec.json.encode(registry, order="deterministic"))
        )

    def _choose_serials(self, name: str, key: CertificatePublicKeyTypes) -> list[int]:
        """Return the serial numbers for the next certificate of `name`, and last for that for etcd."""
        history = self.get_issuances(name)
        if history and history[-1].parse_certificate().public_key() == key:
            # A renewal stays below a cutoff that a restored registry lacks.
            return [serial + 1 for serial in history[-1].list_serials()]
        latest_serial = self._get_latest_serial(name)
        if encode_serial(name, _get_time()) <= latest_serial:
            # A number that is ahead of the clock would escape a revocation by a restored registry.
            time.sleep(1 - time.time() % 1)
        return [max(encode_serial(name, _get_time()), latest_serial + 1)]

    def _get_latest_serial(self, name: str) -> int:
        """Return the highest certificate or cutoff of `name`. It is ahead of a clock that was set back."""
        cutoff = get_cutoff(name, self._other_revoked_serials)
        return max([cutoff, *(issuance.serial for issuance in self.get_issuances(name))])

    def _list_registered_revoked_serials(self) -> list[int]:
        return [
            serial for entry in self.list_issuances() if entry.is_revoked for serial in entry.list_serials()
        ]


def _get_time() -> float:
    if (now := time.time()) < EPOCH_SECONDS:
        raise InputError(f"this machine's clock shows {time.ctime(now)}; set it before changing certificates")
    return now


@contextmanager
def open_authority(directory: Path) -> Iterator[Authority]:
    """Hold the authority in `directory` exclusively, creating it if it does not exist."""
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    with lock_directory(directory):
        yield Authority(directory)
