"""Explains why a request failed, and what to do about it."""

import errno
import os
import ssl
from http import HTTPStatus

import aiohttp
import msgspec

from fallowmere.protocol.refusals import ProtocolViolationError, Reason, RefusalError
from fallowmere.transport.tls import ServerRevokedError, ServerRoleError

# OpenSSL's X509_V_ERR_* codes.
_NOT_YET_VALID, _EXPIRED = 9, 10
_NAME_MISMATCHES = (62, 64)
# Tinyproxy answers a wrong password with 401.
_PROXY_LOGIN_STATUSES = (HTTPStatus.UNAUTHORIZED, HTTPStatus.PROXY_AUTHENTICATION_REQUIRED)

_REFUSAL_ADVICE = {
    Reason.CERTIFICATE_EXPIRED: "Check both clocks, or ask the operator to run `fallowmere provision renew`.",
    Reason.CERTIFICATE_REVOKED: "Ask the operator for a certificate for a new key.",
    Reason.PROTOCOL_MISMATCH: "Install the same version of fallowmere as the server.",
    Reason.MODEL_MISMATCH: "Get the current run.toml from the operator.",
}


class UplinkTimeoutError(TimeoutError):
    """The server's bytes arrive, but it reports that those sent to it do not."""


class Diagnosis(msgspec.Struct, frozen=True):
    """A stable `code` for programs, and the `cause` and `advice` for people. None holds a proxy password."""

    code: str
    cause: str
    advice: str


def diagnose_failure(error: Exception) -> Diagnosis:
    """Explain a `RefusalError`, a `ProtocolViolationError` or one of `CONNECTION_ERRORS`."""
    match error:
        case RefusalError(reason=reason, detail=detail):
            return Diagnosis(reason.value, detail, _REFUSAL_ADVICE.get(reason, "See the server's event log."))
        case ProtocolViolationError():
            return Diagnosis("protocol_violation", str(error), "Report this server to the operator.")
        case aiohttp.ClientHttpProxyError(status=status) if status in _PROXY_LOGIN_STATUSES:
            advice = "Put valid credentials in the proxy URL: http://user:password@host:port."
            return Diagnosis("proxy_authentication", f"the proxy answered {status}", advice)
        case aiohttp.ClientHttpProxyError(status=status):
            advice = "Allow CONNECT to the server's host and port, and check that the server is running."
            return Diagnosis("proxy_refused", f"the proxy answered CONNECT with {status}", advice)
        case aiohttp.ClientProxyConnectionError(host=host, port=port, os_error=cause):
            advice = "Check the host and port of the proxy."
            return Diagnosis("proxy_unreachable", f"no connection to proxy {host}:{port}: {cause}", advice)
        case aiohttp.ClientConnectorDNSError(host=host):
            advice = "Check the name in run.toml, or set a proxy if this network needs one."
            return Diagnosis("name_unresolved", f"host name {host} does not resolve", advice)
        case aiohttp.ClientConnectorCertificateError(
            certificate_error=ssl.SSLCertVerificationError() as cause
        ):
            return _diagnose_certificate(cause, f"{error.host}:{error.port}")
        case aiohttp.ClientConnectorSSLError(os_error=cause):
            advice = "Check the port, and that nothing on the path terminates TLS."
            return Diagnosis("tls_failed", f"the peer does not speak TLS 1.3: {cause}", advice)
        case UplinkTimeoutError():
            return Diagnosis("uplink_timeout", str(error), "Check the path and its MTU towards the server.")
        case TimeoutError():
            advice = "Check firewalls on the path, or set a proxy if this network needs one."
            return Diagnosis("timeout", "no answer within the timeout", advice)
        case aiohttp.ClientConnectorError(errno=int(code), host=host, port=port) if code != errno.ECONNRESET:
            cause_text = f"no connection to {host}:{port}: {os.strerror(code)}"
            return Diagnosis("unreachable", cause_text, "Check that the server runs at this address.")
        case aiohttp.ClientPayloadError():
            advice = "This is expected while the server or a proxy restarts."
            return Diagnosis("bad_response", f"the response was cut off or invalid: {error}", advice)
        case aiohttp.ClientResponseError(status=status):
            return Diagnosis("unexpected_response", f"HTTP status {status}", "See the server's event log.")
    advice = "If this persists, the server may not trust this certificate: see `handshake_failed` in its log."
    return Diagnosis("connection_lost", f"{type(error).__name__}: {error}", advice)


def _diagnose_certificate(error: ssl.SSLCertVerificationError, address: str) -> Diagnosis:
    if isinstance(error, ServerRoleError):
        return Diagnosis("wrong_server_role", str(error), "Check the host and port in run.toml.")
    if isinstance(error, ServerRevokedError):
        advice = "Ask the operator to run `fallowmere provision rekey` for this server."
        return Diagnosis("server_certificate_revoked", str(error), advice)
    cause = f"the certificate of {address} was rejected: {error.verify_message}"
    if error.verify_code in _NAME_MISMATCHES:
        advice = "Use the server's provisioned host, or have the operator correct `host` and provision again."
        return Diagnosis("server_name_mismatch", cause, advice)
    if error.verify_code == _EXPIRED:
        advice = "Check this machine's clock, or ask the operator to run `fallowmere provision renew`."
        return Diagnosis("server_certificate_expired", cause, advice)
    if error.verify_code == _NOT_YET_VALID:
        return Diagnosis(
            "server_certificate_not_yet_valid", cause, "This machine's clock is probably behind."
        )
    advice = (
        "Exempt the server from TLS inspection, and check that both bundles come from one authority. "
        "If this is an https:// proxy, name its authority in SSL_CERT_FILE."
    )
    return Diagnosis("server_untrusted", cause, advice)
