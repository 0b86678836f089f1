"""Checks a start-up bundle, and its connection to each server that its holder needs."""

import asyncio
import logging
import stat
import time
from contextlib import ExitStack
from datetime import UTC, datetime, timedelta
from importlib.metadata import version
from typing import Literal

import aiohttp
import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.x509.oid import NameOID

from fallowmere.client.meter import Meter, get_preflight_delay, open_export_meter
from fallowmere.client.meter_files import get_copy_directory
from fallowmere.client.own_run import check_category_key
from fallowmere.config import CoordinatorConfig, NodeConfig, ServerConfig
from fallowmere.errors import FallowmereError, InputError
from fallowmere.protocol.messages import Hello
from fallowmere.protocol.refusals import PROTOCOL_VERSION, RefusalError
from fallowmere.training.settings import compute_job_digest
from fallowmere.transport.client import CONNECTION_ERRORS, create_session, raise_for_refusal
from fallowmere.transport.diagnosis import diagnose_failure
from fallowmere.transport.identity import Role, load_certificate
from fallowmere.transport.routes import HELLO_PATH
from fallowmere.transport.signatures import SignedSpec
from fallowmere.transport.tls import load_context

EXPIRY_WARNING = timedelta(days=30)
CLOCK_WARNING_SECONDS = 10.0

_BUDGET_ADVICE = "Run the command again later."

_logger = logging.getLogger(__name__)

Status = Literal["ok", "warning", "failed"]


class Finding(msgspec.Struct, frozen=True):
    """The result of one check of `target`, which is `bundle` or a server's name."""

    target: str
    status: Status
    code: str
    detail: str
    advice: str = ""


async def run_preflight(node: NodeConfig, timeout_seconds: float) -> list[Finding]:
    """Check the bundle of `node` and, if its credentials load, every server that it connects to."""
    try:
        load_context(node.credentials, server_side=False)
        findings = _check_bundle(node)
    except InputError as error:
        advice = "Copy the bundle again. If you sent a signing request, put its key.pem in the bundle."
        return [Finding("bundle", "failed", "credentials_unusable", str(error), advice)]
    servers = node.run.aggregators if node.role is Role.CLIENT else node.run.servers
    with ExitStack() as stack:
        meter = None
        if node.role is Role.CLIENT:
            findings.append(_check_category_key(node))
            try:
                meter = stack.enter_context(
                    open_export_meter(node.state_directory, node.run.get_policy(), get_copy_directory(node))
                )
            except (InputError, OSError) as error:
                advice = (
                    "Pass the client's --state-directory, and run the command as a user who may write to it."
                )
                return [*findings, Finding("bundle", "failed", "meter_unusable", str(error), advice)]
            except FallowmereError as error:
                return [*findings, Finding("bundle", "failed", "budget_exceeded", str(error), _BUDGET_ADVICE)]
            if delay := get_preflight_delay(meter, node.run.get_policy(), len(servers)):
                _logger.info("waiting %.0f s, because a new meter pays for its connections in advance", delay)
                await asyncio.sleep(delay)
        checks = (
            _check_server(node, server, timeout_seconds, meter)
            for server in servers
            if server.name != node.name
        )
        for server_findings in await asyncio.gather(*checks):
            findings.extend(server_findings)
    return findings


def check_identity(node: NodeConfig) -> list[Finding]:
    """Return a failure for each way in which the certificate does not belong to the bundle of `node`."""
    certificate = load_certificate(node.credentials.certificate_path)
    findings = []
    try:
        certificate.verify_directly_issued_by(load_certificate(node.credentials.ca_path))
    except (ValueError, InvalidSignature):
        detail = "certificate.pem was not issued by the authority in ca.pem"
        findings.append(Finding("bundle", "failed", "wrong_authority", detail, "Copy the bundle again."))
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    role, name = subject.get(NameOID.ORGANIZATIONAL_UNIT_NAME), subject.get(NameOID.USER_ID)
    if (role, name) != (node.role, node.name):
        detail = f"the certificate is for {role} {name!r}, node.toml is for {node.role} {node.name!r}"
        findings.append(Finding("bundle", "failed", "identity_mismatch", detail, "Copy the bundle again."))
    return findings


def _check_bundle(node: NodeConfig) -> list[Finding]:
    findings = [_check_validity(load_certificate(node.credentials.certificate_path)), *check_identity(node)]
    key_path = node.credentials.key_path
    if key_path.stat().st_mode & stat.S_IROTH:
        detail = f"every user may read {key_path}"
        findings.append(Finding("bundle", "warning", "key_readable", detail, "Run `chmod 600` on it."))
    return findings


def _check_category_key(node: NodeConfig) -> Finding:
    advice = "Get category.key from the operator or from another bank."
    try:
        key = node.load_category_key()
    except InputError as error:
        return Finding("bundle", "failed", "category_key_unusable", str(error), advice)
    if key is None:
        detail = "the bundle has no category key, so it can only resume a run that began without one"
        return Finding("bundle", "warning", "category_key_missing", detail, advice)
    spec = node.run.get_spec()
    try:
        check_category_key(node, SignedSpec(spec.id, spec.key_fingerprint, spec.is_key_declared))
    except InputError as error:
        # A run that has passed round 1 is also read with a copy of its key.
        level: Literal["warning", "failed"] = "warning" if spec.key_fingerprint in key.backups else "failed"
        return Finding("bundle", level, "category_key_mismatch", str(error))
    detail = f"the category key has fingerprint {key.fingerprint:08x}, which must be the same at every bank"
    return Finding("bundle", "ok", "category_key_valid", detail)


def _check_validity(certificate: x509.Certificate) -> Finding:
    now, start, end = datetime.now(UTC), certificate.not_valid_before_utc, certificate.not_valid_after_utc
    advice = "Ask the operator to run `fallowmere provision renew`."
    if now < start:
        detail = f"the certificate is valid from {start}; this machine's time is {now}"
        return Finding("bundle", "failed", "certificate_not_yet_valid", detail, "Correct the clock.")
    if now > end:
        return Finding("bundle", "failed", "certificate_expired", f"the certificate expired at {end}", advice)
    if now + EXPIRY_WARNING > end:
        return Finding(
            "bundle", "warning", "certificate_expiring", f"the certificate expires at {end}", advice
        )
    return Finding("bundle", "ok", "certificate_valid", f"the certificate is valid until {end}")


async def _check_server(
    node: NodeConfig, server: ServerConfig, timeout_seconds: float, meter: Meter | None
) -> list[Finding]:
    role = Role.COORDINATOR if isinstance(server, CoordinatorConfig) else Role.AGGREGATOR
    timeout = aiohttp.ClientTimeout(total=timeout_seconds)
    writes: list[int] = []
    budget_errors: list[FallowmereError] = []

    def count_bytes(byte_count: int) -> None:
        try:
            if meter:
                meter.count_bytes(byte_count)
        except FallowmereError as error:
            budget_errors.append(error)
            raise
        writes.append(byte_count)

    try:
        async with (
            create_session(node.credentials, role, node.proxy, count_bytes) as session,
            session.get(server.url + HELLO_PATH, timeout=timeout) as response,
        ):
            await raise_for_refusal(response)
            hello = msgspec.json.decode(await response.read(), type=Hello)
            clock_offset = hello.time - time.time()
    except (RefusalError, *CONNECTION_ERRORS) as error:
        if budget_errors:
            detail = f"{server.url}: {budget_errors[0]} bytes for preflight and exports"
            return [Finding(server.name, "failed", "budget_exceeded", detail, _BUDGET_ADVICE)]
        diagnosis = diagnose_failure(error)
        return [
            Finding(
                server.name, "failed", diagnosis.code, f"{server.url}: {diagnosis.cause}", diagnosis.advice
            )
        ]
    except msgspec.DecodeError as error:
        detail = f"{server.url}{HELLO_PATH} has another format: {error}"
        return [Finding(server.name, "failed", "protocol_mismatch", detail, "Install the server's version.")]
    detail = (
        f"{server.url}, version {hello.version}, clock offset {clock_offset:+.1f} s, {sum(writes)} bytes sent"
    )
    return _compare_hello(node, server, hello, clock_offset) or [
        Finding(server.name, "ok", "connected", detail)
    ]


def _compare_hello(
    node: NodeConfig, server: ServerConfig, hello: Hello, clock_offset: float
) -> list[Finding]:
    findings = []

    def add_finding(status: Status, code: str, detail: str, advice: str) -> None:
        findings.append(Finding(server.name, status, code, detail, advice))

    update_advice = "Get the current run.toml from the operator."
    install_advice = f"Install fallowmere {hello.version}."
    if hello.name != server.name:
        add_finding("failed", "wrong_server", f"{server.url} is {hello.name}", update_advice)
    if hello.protocol_version != PROTOCOL_VERSION:
        detail = f"the server has protocol version {hello.protocol_version}, this machine {PROTOCOL_VERSION}"
        add_finding("failed", "protocol_mismatch", detail, install_advice)
    elif hello.version != (own_version := version("fallowmere")):
        detail = f"the server has fallowmere {hello.version}, this machine {own_version}"
        add_finding("warning", "version_differs", detail, install_advice)
    if hello.job != compute_job_digest(node.run.training, node.run.schema):
        add_finding(
            "failed", "model_mismatch", "the server has another schema or [training] table", update_advice
        )
    if abs(clock_offset) > CLOCK_WARNING_SECONDS:
        detail = f"the server's clock differs from this machine's by {clock_offset:+.0f} s"
        add_finding("warning", "clock_skew", detail, "Synchronize both; certificate checks depend on them.")
    return findings
