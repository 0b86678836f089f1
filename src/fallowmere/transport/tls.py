"""TLS 1.3 contexts that require a certificate from the peer and pick up a renewed one of their own."""

import ssl
from collections.abc import Callable
from typing import Any, Self

from cryptography.x509.oid import NameOID

from fallowmere.errors import InputError
from fallowmere.transport.identity import (
    CredentialLoader,
    Credentials,
    Identity,
    Role,
    load_certificate,
    parse_identity,
)
from fallowmere.transport.revocations import Revocations
from fallowmere.transport.wire import PRIORITY_PROTOCOL

# OpenSSL's X509_V_FLAG_NO_CHECK_TIME, which the ssl module does not export.
_VERIFY_NO_CHECK_TIME = 0x200000


class ServerRoleError(ssl.SSLCertVerificationError):
    """The server has a valid certificate, but for another role than the expected one."""

    def __str__(self) -> str:
        return str(self.args[0])


class ServerRevokedError(ssl.SSLCertVerificationError):
    """The server's certificate is revoked."""

    def __str__(self) -> str:
        return str(self.args[0])


def load_context(credentials: Credentials, *, server_side: bool) -> ssl.SSLContext:
    """Return a mutual-TLS context that trusts only `credentials.ca_path`."""
    context = ssl.SSLContext(ssl.PROTOCOL_TLS_SERVER if server_side else ssl.PROTOCOL_TLS_CLIENT)
    context.minimum_version = ssl.TLSVersion.TLSv1_3
    context.verify_mode = ssl.CERT_REQUIRED
    context.hostname_checks_common_name = False
    try:
        context.load_cert_chain(credentials.certificate_path, credentials.key_path, password="")
        context.load_verify_locations(credentials.ca_path)
    except OSError as error:
        raise InputError(
            f"cannot load certificate {credentials.certificate_path} with key {credentials.key_path} "
            f"and certificate authority {credentials.ca_path}: {error}"
        ) from error
    return context


class _ReloadingContext(ssl.SSLContext):
    """Opens each connection with the credentials that are on disk at that moment."""

    def __new__(cls, credentials: Credentials, load: Callable[[], ssl.SSLContext]) -> Self:
        return super().__new__(cls, ssl.PROTOCOL_TLS_CLIENT)

    def __init__(self, credentials: Credentials, load: Callable[[], ssl.SSLContext]) -> None:
        self._loader = CredentialLoader(credentials, load)

    def wrap_bio(self, *args: Any, **kwargs: Any) -> ssl.SSLObject:
        """Create the TLS state of one connection; asyncio calls this."""
        return self._loader.get_current().wrap_bio(*args, **kwargs)


def _create_server_checker(server_role: Role, revocations: Revocations) -> type[ssl.SSLObject]:
    class ServerChecker(ssl.SSLObject):
        """Checks each read and write too, because a pooled connection or a stream outlives its handshake."""

        _server: Identity | None = None

        def do_handshake(self) -> None:
            super().do_handshake()
            server = self._server = parse_identity(self.getpeercert() or {})
            if server.role is not server_role:
                raise ServerRoleError(f"server {server.name} has role {server.role}, expected {server_role}")
            revocations.record_server(server.name, server.serial)
            self._check_revocation()

        def read(self, *args: Any, **kwargs: Any) -> Any:
            self._check_revocation()
            return super().read(*args, **kwargs)

        def write(self, data: Any) -> int:
            self._check_revocation()
            return super().write(data)

        def _check_revocation(self) -> None:
            if (server := self._server) and server.serial in revocations.serials:
                raise ServerRevokedError(f"certificate {server.serial:x} of server {server.name} is revoked")

    return ServerChecker


def create_server_context(credentials: Credentials) -> ssl.SSLContext:
    """Return a context for asyncio servers. The caller must check the peer's validity period."""

    def load_server_context() -> ssl.SSLContext:
        context = load_context(credentials, server_side=True)
        context.num_tickets = 0
        # A failed handshake reaches the client as a bare connection reset. The server checks the
        # validity period on every request instead, and answers with a typed refusal.
        context.verify_flags |= _VERIFY_NO_CHECK_TIME
        return context

    return _ReloadingContext(credentials, load_server_context)


def create_client_context(credentials: Credentials, server_role: Role) -> ssl.SSLContext:
    """Return a context for asyncio clients that talk only to unrevoked servers with `server_role`."""

    def load_member_context() -> ssl.SSLContext:
        context = _load_client_context(credentials, server_role)
        subject = load_certificate(credentials.certificate_path).subject
        if Role.CLIENT not in (
            item.value for item in subject.get_attributes_for_oid(NameOID.ORGANIZATIONAL_UNIT_NAME)
        ):
            context.set_alpn_protocols(["http/1.1", PRIORITY_PROTOCOL])
        return context

    return _ReloadingContext(credentials, load_member_context)


def create_etcd_context(credentials: Credentials) -> ssl.SSLContext:
    """Like `create_client_context`, for the etcd members of the coordinators."""

    def load_etcd_context() -> ssl.SSLContext:
        context = _load_client_context(credentials, Role.COORDINATOR)
        # etcd 3.4 does not offer TLS 1.3.
        context.minimum_version = ssl.TLSVersion.TLSv1_2
        # The authority signs only coordinators, and a replica reaches its own member on the listen address.
        context.check_hostname = False
        return context

    return _ReloadingContext(credentials, load_etcd_context)


def _load_client_context(credentials: Credentials, server_role: Role) -> ssl.SSLContext:
    context = load_context(credentials, server_side=False)
    context.sslobject_class = _create_server_checker(server_role, credentials.revocations)
    return context
