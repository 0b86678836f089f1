"""Turns a run's configuration into certificate authorities and start-up bundles.

OUTPUT/authority/        the authorities' keys and the registry; stays with the operator
OUTPUT/bundles/<name>/   one for each coordinator, aggregator and bank, and `operator`
"""

from collections.abc import Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes

from fallowmere.config import (
    CA_FILE_NAME,
    CATEGORY_KEY_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    OPERATOR_NAME,
    RUN_FILE_NAME,
    NodeConfig,
    RunConfig,
    get_credentials,
    load_node,
    load_run,
)
from fallowmere.errors import InputError
from fallowmere.provisioning.authority import (
    REGISTRY_FILE_NAME,
    Authority,
    Member,
    list_members,
    open_authority,
)
from fallowmere.provisioning.bundles import update_registry, write_bundles
from fallowmere.provisioning.category_keys import (
    FINGERPRINT_FILE_NAME,
    check_key_is_replaceable,
    discard_category_key,
    list_departed_serials,
    supply_category_key,
    withdraw_other_key,
)
from fallowmere.provisioning.certificates import load_or_create_key, load_requested_key
from fallowmere.transport.identity import Role

AUTHORITY_DIRECTORY_NAME = "authority"
BUNDLES_DIRECTORY_NAME = "bundles"
DEFAULT_LIFETIME = timedelta(days=365)
# The file system commits concurrent fsync calls together.
KEY_WRITER_COUNT = 16


class ProvisionResult(msgspec.Struct, frozen=True):
    """Names of members by what happened to them.

    Attributes:
        issued: Got a new certificate.
        unchanged: Kept their certificate.
        revoked: Are configured but revoked, and were skipped.
        unlisted: Are no longer configured, but their certificates are not revoked.
        without_category_key: Are new banks that must get the category key from another bank.
        has_replaced_category_key: The banks' bundles have another category key than before.
        category_key_holders: Have left or were revoked, and may hold the category key that is in use.
    """

    issued: tuple[str, ...]
    unchanged: tuple[str, ...]
    revoked: tuple[str, ...]
    unlisted: tuple[str, ...]
    without_category_key: tuple[str, ...]
    has_replaced_category_key: bool
    category_key_holders: tuple[str, ...]


def get_bundle_directory(output_directory: Path, name: str) -> Path:
    """Return the bundle of the member `name` under `output_directory`."""
    return output_directory / BUNDLES_DIRECTORY_NAME / name


def load_operator(target: Path) -> NodeConfig:
    """Return the operator of `target`: its bundle, or a run or provisioning directory that contains it."""
    nested_bundle = get_bundle_directory(target, OPERATOR_NAME)
    node = load_node(nested_bundle if nested_bundle.is_dir() else target)
    if node.role is not Role.OPERATOR:
        raise InputError(f"{target} is the bundle of {node.role} {node.name!r}, not of the operator")
    return node


def provision(
    run: RunConfig,
    output_directory: Path,
    signing_requests: Mapping[str, Path] | None = None,
    lifetime: timedelta = DEFAULT_LIFETIME,
    replaces_category_key: bool = False,
    run_key_fingerprint: int | None = None,
) -> ProvisionResult:
    """Create or update the bundles of `run`. A member's key is never replaced.

    The category key is replaced if a bank that held it has left, and `run` is a new run without a warm start.

    Args:
        signing_requests: Request files by name, of the members that keep their own key.
        lifetime: The validity period of the certificates that this call issues.
        replaces_category_key: Replace the category key in any case.
        run_key_fingerprint: That of the category key with which `run` was provisioned before.
    """
    members = {member.name: member for member in list_members(run)}
    keys = {name: load_requested_key(path) for name, path in (signing_requests or {}).items()}
    if unknown_names := sorted(keys.keys() - members.keys()):
        raise InputError(f"there is a signing request for {unknown_names[0]!r}, which is not configured")
    _check_authority_is_present(output_directory)
    authority_directory = output_directory / AUTHORITY_DIRECTORY_NAME
    with open_authority(authority_directory) as authority:
        update_registry(output_directory / BUNDLES_DIRECTORY_NAME, authority)
        new_names = [name for name in members if not authority.get_issuances(name) and name not in keys]
        keys |= _create_keys(output_directory, new_names)
        issued = [
            name
            for name, member in members.items()
            if _update_member(authority, member, keys.get(name), lifetime)
        ]
        departed_serials = list_departed_serials(authority, run)
        # A bank that is listed again gets the present key.
        authority.departed_serials &= departed_serials
        had_key = (authority_directory / FINGERPRINT_FILE_NAME).exists()
        is_key_exposed = had_key and departed_serials - authority.departed_serials
        if (
            is_key_exposed
            and not replaces_category_key
            and _is_new_cold_start(output_directory, run, run_key_fingerprint is not None)
        ):
            copies = (output_directory / BUNDLES_DIRECTORY_NAME).glob(f"*/{CATEGORY_KEY_FILE_NAME}")
            check_key_is_replaceable(authority_directory, copies)
            replaces_category_key = True
        if replaces_category_key:
            discard_category_key(authority_directory, output_directory / BUNDLES_DIRECTORY_NAME)
        if replaces_category_key or not had_key:
            authority.departed_serials = departed_serials
        elif withdraw_other_key(
            authority_directory, output_directory / BUNDLES_DIRECTORY_NAME, run_key_fingerprint
        ):
            authority.departed_serials = frozenset()
        holder_serials = departed_serials - authority.departed_serials
        holders = {
            entry.member.name for entry in authority.list_issuances() if entry.serial in holder_serials
        }
        authority.save_registry()
        write_bundles(output_directory / BUNDLES_DIRECTORY_NAME, authority, run)
        valid = authority.get_valid_issuances()
        key_paths = {
            name: get_bundle_directory(output_directory, name) / CATEGORY_KEY_FILE_NAME
            for name in run.banks
            if name in valid
        }
        with ThreadPoolExecutor(KEY_WRITER_COUNT) as executor:
            supply_category_key(authority_directory, list(key_paths.values()), executor)
    return ProvisionResult(
        issued=tuple(issued),
        unchanged=tuple(sorted(members.keys() & valid.keys() - set(issued))),
        revoked=tuple(sorted(members.keys() - valid.keys())),
        unlisted=tuple(sorted(valid.keys() - members.keys())),
        without_category_key=tuple(
            name for name in issued if name in key_paths and not key_paths[name].exists()
        ),
        has_replaced_category_key=had_key and replaces_category_key,
        category_key_holders=tuple(sorted(holders)),
    )


def _is_new_cold_start(output_directory: Path, run: RunConfig, was_provisioned: bool) -> bool:
    """Return whether `run` cannot continue the run that was provisioned last, and needs nothing of it."""
    path = get_bundle_directory(output_directory, OPERATOR_NAME) / RUN_FILE_NAME
    if run.training.warm_start or not path.exists():
        return False
    previous = load_run(path)
    # Otherwise a `warm_start` that was added by mistake is being removed.
    drops_warm_start = bool(previous.training.warm_start) and not was_provisioned
    return drops_warm_start or previous.get_policy().job != run.get_policy().job


def _check_authority_is_present(output_directory: Path) -> None:
    """A new authority would silently invalidate every bundle that was handed out."""
    directory = output_directory / AUTHORITY_DIRECTORY_NAME
    has_bundles = any((output_directory / BUNDLES_DIRECTORY_NAME).glob(f"*/{CERTIFICATE_FILE_NAME}"))
    for file_name in (REGISTRY_FILE_NAME, CA_FILE_NAME):
        if has_bundles and not (directory / file_name).exists():
            raise InputError(
                f"{output_directory} has bundles, but {directory / file_name} is missing; "
                "restore the authority, or provision into an empty directory"
            )


def _create_keys(output_directory: Path, names: Sequence[str]) -> dict[str, CertificatePublicKeyTypes]:
    paths = [get_credentials(get_bundle_directory(output_directory, name)).key_path for name in names]
    with ThreadPoolExecutor(KEY_WRITER_COUNT) as executor:
        keys = executor.map(load_or_create_key, paths)
        return {name: key.public_key() for name, key in zip(names, keys, strict=True)}


def _update_member(
    authority: Authority, member: Member, key: CertificatePublicKeyTypes | None, lifetime: timedelta
) -> bool:
    """Issue a certificate if `member` is new or has another host, and return whether that happened."""
    if history := authority.get_issuances(member.name):
        latest = history[-1]
        if latest.member.role is not member.role:
            raise InputError(f"{member.name} has a certificate as {latest.member.role}; use another name")
        if key is not None and all(past.parse_certificate().public_key() != key for past in history):
            raise InputError(
                f"{member.name} has a certificate for another key than that of its signing request; "
                "use `fallowmere provision rekey --request` to change the key"
            )
        if latest.is_revoked or latest.member == member:
            return False
        key = latest.parse_certificate().public_key()
    assert key is not None
    authority.issue_certificate(member, key, lifetime)
    return True
