"""Signing requests, renewal and revocation."""

import asyncio
from collections import defaultdict
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import timedelta
from pathlib import Path
from tempfile import TemporaryDirectory
from typing import Annotated

import aiohttp
import msgspec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes

from fallowmere.config import (
    CATEGORY_KEY_FILE_NAME,
    OPERATOR_NAME,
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
from fallowmere.provisioning.authority import (
    REGISTRY_FILE_NAME,
    Authority,
    Member,
    list_members,
    open_authority,
)
from fallowmere.provisioning.bundles import update_registry, write_bundles
from fallowmere.provisioning.category_keys import supply_category_key
from fallowmere.provisioning.certificates import (
    CLOCK_SKEW_ALLOWANCE,
    MAX_SERIAL,
    PEM,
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
from fallowmere.transport.client import CONNECTION_ERRORS, create_session, raise_for_refusal
from fallowmere.transport.identity import Role
from fallowmere.transport.revocation_requests import send_revocations
from fallowmere.transport.routes import CERTIFICATES_PATH, REVOCATIONS_PATH

REQUEST_SUFFIX = ".csr"
QUERY_TIMEOUT = aiohttp.ClientTimeout(total=5.0)
MIN_PUBLISH_SECONDS = 2.0
# No member can have this name.
_SUBSTITUTE_NAME = "operator (revoke)"

_Serial = Annotated[int, msgspec.Meta(ge=1, le=MAX_SERIAL)]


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
    with _update_authority(output_directory, [name]) as (authority, run):
        if any(past.parse_certificate().public_key() == key for past in authority.get_issuances(name)):
            raise InputError(
                f"{request_path} is for a key that {name} has had before; a new certificate needs a new key. "
                "`fallowmere provision request` creates one in a directory without key.pem"
            )
        authority.issue_certificate(_get_member(authority, run, name), key, lifetime)
        if request_path:
            # Copied with the bundle, the previous key would overwrite the holder's own.
            key_path.unlink(missing_ok=True)
        else:
            write_key(key_path, private_key)


def restore_category_key(output_directory: Path, name: str) -> str:
    """Give the bank `name` a category key that was generated while it was revoked; return what it must do."""
    banks = load_operator(output_directory).run.banks
    paths = {bank: get_bundle_directory(output_directory, bank) / CATEGORY_KEY_FILE_NAME for bank in banks}
    if name not in paths or paths[name].exists():
        return ""
    if source_path := next((path for path in paths.values() if path.exists()), None):
        with ThreadPoolExecutor(1) as executor:
            directory = output_directory / AUTHORITY_DIRECTORY_NAME
            supply_category_key(directory, [source_path, paths[name]], executor)
        return f"Also copy {CATEGORY_KEY_FILE_NAME}, and restart the client if that has changed."
    return f"If the category key has changed while {name} was revoked, it must get the key from another bank."


def revoke_members(output_directory: Path, names: Sequence[str]) -> list[int]:
    """Record that all certificates of `names` are revoked, and return every revoked serial number."""
    with _update_authority(output_directory, names) as (authority, _):
        for name in names:
            authority.revoke_member(name)
        return authority.list_revoked_serials()


async def publish_revocations(operator: NodeConfig, serials: Sequence[int], timeout_seconds: float) -> str:
    """Have the leading coordinator durably record `serials`, and return its name."""
    urls = {coordinator.name: coordinator.url for coordinator in operator.run.coordinators}
    failures = dict.fromkeys(urls, "no answer within the timeout")
    async with create_session(operator.credentials, Role.COORDINATOR, operator.proxy) as session:
        with suppress(TimeoutError):
            async with asyncio.timeout(max(timeout_seconds, MIN_PUBLISH_SECONDS)):
                return await send_revocations(
                    session, urls, msgspec.json.encode(Revocation(tuple(serials))), failures
                )
    causes = "".join(f"\n  {name}: {cause}" for name, cause in failures.items())
    raise FallowmereError(
        f"the revocation is in the registry, but no leader confirmed it within {timeout_seconds:g} s. "
        "Running servers may still accept the certificates, and a revoked coordinator may "
        f"already count as down. Run this command again.{causes}"
    )


def revoke_running_members(output_directory: Path, names: Sequence[str], timeout_seconds: float) -> str:
    """Revoke `names` in the registry and in the running cluster, and return the leader that recorded it.

    This includes certificates that a restored registry lacks, if a server knows of them.
    """
    serials = revoke_members(output_directory, names)
    operator = load_operator(output_directory)
    if OPERATOR_NAME not in names:
        return _revoke_at_servers(output_directory, operator, names, serials, timeout_seconds)
    # Servers close the connections of a revoked certificate, so it could not receive the confirmation.
    with TemporaryDirectory() as directory_name:
        substitute = _create_substitute_operator(output_directory, operator, Path(directory_name))
        return _revoke_at_servers(output_directory, substitute, names, serials, timeout_seconds)


def _create_substitute_operator(
    output_directory: Path, operator: NodeConfig, bundle_directory: Path
) -> NodeConfig:
    """Return `operator` with a key and a short-lived, unregistered certificate in `bundle_directory`."""
    key, credentials = generate_key(), get_credentials(bundle_directory)
    with open_authority(output_directory / AUTHORITY_DIRECTORY_NAME) as authority:
        certificate = authority.signer.issue_certificate(
            key.public_key(), Role.OPERATOR, _SUBSTITUTE_NAME, (), CLOCK_SKEW_ALLOWANCE
        )
    write_key(credentials.key_path, key)
    write_atomically(credentials.certificate_path, certificate.public_bytes(PEM))
    write_atomically(credentials.ca_path, authority.signer.certificate.public_bytes(PEM))
    return msgspec.structs.replace(operator, name=_SUBSTITUTE_NAME, bundle_directory=bundle_directory)


def _revoke_at_servers(
    output_directory: Path,
    operator: NodeConfig,
    names: Sequence[str],
    serials: list[int],
    timeout_seconds: float,
) -> str:
    """Publish `serials`, and then the unregistered certificates of `names` of which a server knows."""
    leader = asyncio.run(publish_revocations(operator, serials, timeout_seconds))
    presented_serials, recorded_serials = asyncio.run(_fetch_serials(operator))
    presented_serials.pop(_SUBSTITUTE_NAME, None)
    with _update_authority(output_directory, names) as (authority, _):
        known_serials = {
            *authority.list_revoked_serials(),
            *(entry.serial for entry in authority.list_issuances()),
        }
        unknown_serials = {name: entries - known_serials for name, entries in presented_serials.items()}
        for name in names:
            authority.revoke_certificates(name, presented_serials.get(name, ()))
            authority.revoke_readmissions(name, recorded_serials - known_serials)
        all_serials = authority.list_revoked_serials()
    if all_serials != serials:
        leader = asyncio.run(publish_revocations(operator, all_serials, timeout_seconds))
    absent_names = [name for name in names if name not in presented_serials]
    if absent_names and any(unknown_serials.values()):
        raise FallowmereError(
            f"members use certificates that are newer than {REGISTRY_FILE_NAME}, and no running server has "
            f"seen that of {', '.join(absent_names)}, which may therefore still be valid. Restore the latest "
            "backup of the authority, or run this command again once the member has connected."
        )
    return leader


async def _fetch_serials(operator: NodeConfig) -> tuple[dict[str, set[int]], set[int]]:
    """Return the certificates that each member has presented to an answering server, and the revoked ones."""
    serials_by_name: defaultdict[str, set[int]] = defaultdict(set)
    revoked_serials: set[int] = set()

    async def add_serials(server: ServerConfig) -> None:
        role = Role.COORDINATOR if server in operator.run.coordinators else Role.AGGREGATOR
        with suppress(RefusalError, msgspec.DecodeError, *CONNECTION_ERRORS):
            async with create_session(operator.credentials, role, operator.proxy) as session:
                body = await _fetch_body(session, server.url + CERTIFICATES_PATH)
                for name, serials in msgspec.json.decode(body, type=dict[str, set[_Serial]]).items():
                    serials_by_name[name] |= serials
                if role is Role.COORDINATOR:
                    body = await _fetch_body(session, server.url + REVOCATIONS_PATH)
                    revoked_serials.update(msgspec.json.decode(body, type=Revocation).serials)

    await asyncio.gather(*map(add_serials, operator.run.servers))
    return dict(serials_by_name), revoked_serials


async def _fetch_body(session: aiohttp.ClientSession, url: str) -> bytes:
    async with session.get(url, timeout=QUERY_TIMEOUT) as response:
        await raise_for_refusal(response)
        return await response.read()


def _get_member(authority: Authority, run: RunConfig, name: str) -> Member:
    """Return `name` as `run` has it, or else as its latest certificate does."""
    member = authority.get_issuances(name)[-1].member
    return next(
        (entry for entry in list_members(run) if (entry.name, entry.role) == (name, member.role)), member
    )


@contextmanager
def _update_authority(output_directory: Path, names: Sequence[str]) -> Iterator[tuple[Authority, RunConfig]]:
    """Yield the existing authority, which must know `names`; then save it and update the bundles."""
    directory = output_directory / AUTHORITY_DIRECTORY_NAME
    if not (directory / REGISTRY_FILE_NAME).is_file():
        raise InputError(f"{output_directory} is not an output directory of `fallowmere provision`")
    run = load_operator(output_directory).run
    with open_authority(directory) as authority:
        update_registry(output_directory / BUNDLES_DIRECTORY_NAME, authority)
        for name in names:
            if not authority.get_issuances(name):
                raise InputError(f"no certificate was issued to {name!r}")
        yield authority, run
        authority.save_registry()
        write_bundles(output_directory / BUNDLES_DIRECTORY_NAME, authority, run)
