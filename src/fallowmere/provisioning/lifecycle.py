"""Signing requests, renewal and revocation."""

import asyncio
import time
from collections.abc import Iterator, Sequence
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager, suppress
from datetime import timedelta
from email.utils import parsedate_to_datetime
from pathlib import Path
from tempfile import TemporaryDirectory

import msgspec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes

from fallowmere.config import (
    CATEGORY_KEY_FILE_NAME,
    REVOCATIONS_FILE_NAME,
    NodeConfig,
    RunConfig,
    get_credentials,
    validate_bank_name,
)
from fallowmere.errors import FallowmereError, InputError
from fallowmere.files import write_atomically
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
from fallowmere.serial_numbers import encode_serial
from fallowmere.transport.client import create_session
from fallowmere.transport.identity import Role
from fallowmere.transport.leader_requests import LeaderAnswer
from fallowmere.transport.revocation_requests import Revocation, send_revocations
from fallowmere.transport.revocations import AUTHORITY_DELEGATE_NAME, encode_revocation_list

REQUEST_SUFFIX = ".csr"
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


def revoke_members(output_directory: Path, names: Sequence[str], min_time: float = 0.0) -> list[int]:
    """Record that all certificates of `names` are revoked, and return every revoked serial number."""
    with _update_authority(output_directory, names) as (authority, _):
        for name in names:
            authority.revoke_member(name, min_time)
        return authority.list_revoked_serials()


def publish_revocations(output_directory: Path, timeout_seconds: float, names: Sequence[str] = ()) -> str:
    """Send the authority's revocation list to the coordinators, and return the leader that recorded it.

    Restored coordinators take it as complete, and start.

    Args:
        names: Those just revoked. If this machine's clock is behind the leader's, they are revoked again up
            to the leader's time, because a restored registry may lack a key that was certified meanwhile.
    """
    answer = _send_revocation_list(output_directory, timeout_seconds)
    if names and (leader_time := parsedate_to_datetime(answer.date).timestamp()) > time.time():
        # A leader with a later time would have refused the delegate's certificate.
        revoke_members(
            output_directory, names, min(leader_time, time.time() + CLOCK_SKEW_ALLOWANCE.total_seconds())
        )
        answer = _send_revocation_list(output_directory, timeout_seconds)
    return answer.name


def _send_revocation_list(output_directory: Path, timeout_seconds: float) -> LeaderAnswer:
    with _update_authority(output_directory, ()) as (authority, _):
        serials = authority.list_revoked_serials()
    with TemporaryDirectory() as directory_name:
        delegate = _create_delegate(load_operator(output_directory), authority, Path(directory_name))
        return asyncio.run(_send_until_recorded(delegate, serials, timeout_seconds))


def _create_delegate(operator: NodeConfig, authority: Authority, bundle_directory: Path) -> NodeConfig:
    """Return `operator` with a key and a short-lived, unregistered certificate in `bundle_directory`.

    The operator's own certificate may be among the revoked ones.
    """
    name, key, credentials = AUTHORITY_DELEGATE_NAME, generate_key(), get_credentials(bundle_directory)
    certificate = authority.signer.issue_certificate(
        key.public_key(), Role.OPERATOR, name, (), CLOCK_SKEW_ALLOWANCE, encode_serial(name, time.time())
    )
    write_key(credentials.key_path, key)
    write_atomically(credentials.certificate_path, certificate.public_bytes(PEM))
    write_atomically(credentials.ca_path, authority.signer.certificate.public_bytes(PEM))
    # A revoked coordinator must not be able to answer as the leader.
    revocation_list = encode_revocation_list(authority.list_revoked_serials())
    write_atomically(bundle_directory / REVOCATIONS_FILE_NAME, revocation_list)
    return msgspec.structs.replace(operator, name=name, bundle_directory=bundle_directory)


async def _send_until_recorded(
    delegate: NodeConfig, serials: Sequence[int], timeout_seconds: float
) -> LeaderAnswer:
    urls = {coordinator.name: coordinator.url for coordinator in delegate.run.coordinators}
    failures = dict.fromkeys(urls, "no answer within the timeout")
    async with create_session(delegate.credentials, Role.COORDINATOR, delegate.proxy) as session:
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
