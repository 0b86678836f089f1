"""Signing requests, renewal and revocation."""

import asyncio
from collections.abc import Iterator, Sequence
from contextlib import contextmanager
from datetime import timedelta
from pathlib import Path

import aiohttp
import msgspec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes

from fallowmere.config import (
    NodeConfig,
    RunConfig,
    ServerConfig,
    get_credentials,
    validate_bank_name,
)
from fallowmere.errors import FallowmereError, InputError
from fallowmere.files import write_atomically
from fallowmere.protocol.messages import Revocation
from fallowmere.protocol.refusals import RefusalError
from fallowmere.provisioning.authority import REGISTRY_FILE_NAME, Authority, list_members, open_authority
from fallowmere.provisioning.bundles import write_bundles
from fallowmere.provisioning.certificates import (
    create_signing_request,
    generate_key,
    load_or_create_key,
    load_requested_key,
    write_key,
)
from fallowmere.provisioning.provision import (
    AUTHORITY_DIRECTORY_NAME,
    BUNDLES_DIRECTORY_NAME,
    DEFAULT_LIFETIME,
    get_bundle_directory,
    load_operator,
)
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.client import CONNECTION_ERRORS, create_session, raise_for_refusal
from fallowmere.transport.diagnosis import diagnose_failure
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import REVOCATIONS_PATH

REQUEST_SUFFIX = ".csr"
# The leader answers only after the commit that is in progress.
REQUEST_TIMEOUT = aiohttp.ClientTimeout(connect=5.0, sock_read=20.0)
MIN_PUBLISH_SECONDS = 2.0


def write_signing_request(name: str, bundle_directory: Path) -> Path:
    """Create a key in `bundle_directory` unless it has one, and return the path of a request for that key."""
    validate_bank_name(name)
    key = load_or_create_key(get_credentials(bundle_directory).key_path)
    path = bundle_directory / f"{name}{REQUEST_SUFFIX}"
    write_atomically(path, create_signing_request(key, name))
    return path


def find_signing_requests(directory: Path) -> dict[str, Path]:
    """Return the files `directory/<name>.csr` by name."""
    return {path.stem: path for path in directory.glob(f"*{REQUEST_SUFFIX}")}


def renew_certificates(
    output_directory: Path, names: Sequence[str], lifetime: timedelta = DEFAULT_LIFETIME
) -> list[str]:
    """Issue new certificates for the same keys to `names`, or if it is empty to all who are not revoked."""
    with _update_authority(output_directory, names) as (authority, run):
        valid = authority.get_valid_issuances()
        names = names or [member.name for member in list_members(run) if member.name in valid]
        for name in names:
            issuance = authority.get_issuances(name)[-1]
            authority.issue_certificate(issuance.member, issuance.parse_certificate().public_key(), lifetime)
    return list(names)


def replace_key(
    output_directory: Path, name: str, request_path: Path | None, lifetime: timedelta = DEFAULT_LIFETIME
) -> None:
    """Certify the key in `request_path`, or a new key in the bundle. Earlier certificates stay valid."""
    key_path = get_credentials(get_bundle_directory(output_directory, name)).key_path
    private_key = generate_key()
    key: CertificatePublicKeyTypes = (
        load_requested_key(request_path) if request_path else private_key.public_key()
    )
    with _update_authority(output_directory, [name]) as (authority, _):
        authority.issue_certificate(authority.get_issuances(name)[-1].member, key, lifetime)
        if request_path:
            # Copied with the bundle, the previous key would overwrite the holder's own.
            key_path.unlink(missing_ok=True)
        else:
            write_key(key_path, private_key)


def revoke_members(output_directory: Path, names: Sequence[str]) -> list[int]:
    """Record that all certificates of `names` are revoked, and return every revoked serial number."""
    with _update_authority(output_directory, names) as (authority, _):
        for name in names:
            authority.revoke_certificates(name)
        return authority.list_revoked_serials()


async def publish_revocations(operator: NodeConfig, serials: Sequence[int], timeout_seconds: float) -> str:
    """Have the leading coordinator durably record `serials`, and return its name.

    Every coordinator is told, each on its own, so that the followers replace a leader that is revoked.
    """
    body = msgspec.json.encode(Revocation(tuple(serials)))
    failures = {coordinator.name: "no answer within the timeout" for coordinator in operator.run.coordinators}

    async def send_until_recorded(session: aiohttp.ClientSession, coordinator: ServerConfig) -> str:
        backoff = Backoff(max_seconds=1.0)
        while True:
            try:
                url = coordinator.url + REVOCATIONS_PATH
                async with session.post(url, data=body, timeout=REQUEST_TIMEOUT) as response:
                    await raise_for_refusal(response)
                return coordinator.name
            except (RefusalError, *CONNECTION_ERRORS) as error:
                failures[coordinator.name] = diagnose_failure(error).cause
            await backoff.wait()

    async with create_session(operator.credentials, Role.COORDINATOR, operator.proxy) as session:
        tasks = [
            asyncio.create_task(send_until_recorded(session, coordinator))
            for coordinator in operator.run.coordinators
        ]
        timeout = max(timeout_seconds, MIN_PUBLISH_SECONDS)
        finished, _ = await asyncio.wait(tasks, timeout=timeout, return_when=asyncio.FIRST_COMPLETED)
        for task in tasks:
            task.cancel()
        await asyncio.wait(tasks)
    if finished:
        return finished.pop().result()
    causes = "".join(f"\n  {name}: {cause}" for name, cause in failures.items())
    raise FallowmereError(
        f"the revocation is in the registry, but no coordinator accepted it within {timeout_seconds:g} s. "
        f"Running servers still accept the certificates; run this command again.{causes}"
    )


@contextmanager
def _update_authority(output_directory: Path, names: Sequence[str]) -> Iterator[tuple[Authority, RunConfig]]:
    """Yield the existing authority, which must know `names`; then save it and update the bundles."""
    directory = output_directory / AUTHORITY_DIRECTORY_NAME
    if not (directory / REGISTRY_FILE_NAME).is_file():
        raise InputError(f"{output_directory} is not an output directory of `fallowmere provision`")
    run = load_operator(output_directory).run
    with open_authority(directory) as authority:
        for name in names:
            if not authority.get_issuances(name):
                raise InputError(f"no certificate was issued to {name!r}")
        yield authority, run
        authority.save_registry()
        write_bundles(output_directory / BUNDLES_DIRECTORY_NAME, authority, run)
