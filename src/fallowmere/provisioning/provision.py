"""Turns a run's configuration into certificate authorities and start-up bundles.

OUTPUT/authority/        the authorities' keys and the registry; stays with the operator
OUTPUT/bundles/<name>/   one for each coordinator, aggregator and bank, and `operator`
"""

from collections.abc import Iterable, Mapping, Sequence
from concurrent.futures import ThreadPoolExecutor
from datetime import timedelta
from pathlib import Path

import msgspec
from cryptography.hazmat.primitives.asymmetric.types import CertificatePublicKeyTypes
from msgspec.structs import replace

from fallowmere.config import (
    CA_FILE_NAME,
    CATEGORY_KEY_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    OPERATOR_NAME,
    RUN_FILE_NAME,
    NodeConfig,
    ProvisionedValues,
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
    check_key_is_replaceable,
    discard_category_key,
    list_departed_serials,
    read_key_fingerprint,
    recover_key_fingerprint,
    return_to_category_key,
    supply_category_key,
)
from fallowmere.provisioning.certificates import load_or_create_key, load_requested_key
from fallowmere.provisioning.migration import read_run_registry
from fallowmere.provisioning.run_registry import ProvisionedRun, RunRegistry, write_run_registry
from fallowmere.runs.spec import RunSpec, compute_run_id
from fallowmere.transport.identity import Role

AUTHORITY_DIRECTORY_NAME = "authority"
BUNDLES_DIRECTORY_NAME = "bundles"
DEFAULT_LIFETIME = timedelta(days=365)
# The file system commits concurrent fsync calls together.
KEY_WRITER_COUNT = 16


class RunOrigin(msgspec.Struct, frozen=True):
    """What the operator's machine knows about a run besides its completed settings.

    Attributes:
        explicit_options: The keys of `training.options` that the operator's file sets.
        parent_digest, parent_key_fingerprint: Those of `training.warm_start`, if this machine has the file.
        has_begun: The run has committed rounds. If no registry lists it, an earlier release has begun it.
    """

    explicit_options: frozenset[str] = frozenset()
    parent_digest: str | None = None
    parent_key_fingerprint: int | None = None
    has_begun: bool = False


class ProvisionResult(msgspec.Struct, frozen=True):
    """The id of the run, and the names of members by what happened to them.

    Attributes:
        issued: Got a new certificate.
        unchanged: Kept their certificate.
        revoked: Are configured but revoked, and were skipped.
        unlisted: Are no longer configured, but their certificates are not revoked.
        without_category_key: Are new banks that must get the category key from another bank.
        has_replaced_category_key: The banks' bundles have another category key than before.
        category_key_holders: Have left or were revoked, and may hold the category key that is in use.
    """

    run_id: str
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


def load_run_registry(output_directory: Path) -> RunRegistry:
    """Return the runs that were provisioned into `output_directory`."""
    operator_run_path = get_bundle_directory(output_directory, OPERATOR_NAME) / RUN_FILE_NAME
    return read_run_registry(output_directory / AUTHORITY_DIRECTORY_NAME, operator_run_path)


def provision(
    run: RunConfig,
    output_directory: Path,
    signing_requests: Mapping[str, Path] | None = None,
    lifetime: timedelta = DEFAULT_LIFETIME,
    replaces_category_key: bool = False,
    origin: RunOrigin | None = None,
) -> ProvisionResult:
    """Create or update the bundles of `run`. A member's key is never replaced.

    The category key is replaced if a bank that held it has left, and `run` is a new run without a warm start.
    A run that was provisioned before gets the key that it had then.

    Args:
        signing_requests: Request files by name, of the members that keep their own key.
        lifetime: The validity period of the certificates that this call issues.
        replaces_category_key: Replace the category key in any case.
    """
    spec, origin = run.get_spec(), origin or RunOrigin()
    if replaces_category_key and origin.parent_key_fingerprint is not None:
        raise InputError(
            f"warm_start {run.training.warm_start} is a coordinator's export, which only its own category "
            "key can read. Omit --new-category-key, or remove training.warm_start"
        )
    if replaces_category_key and spec.is_key_declared:
        raise InputError(
            "a new key cannot match category_key_fingerprint. Remove it, or omit --new-category-key"
        )
    members = {member.name: member for member in list_members(run)}
    keys = {name: load_requested_key(path) for name, path in (signing_requests or {}).items()}
    if unknown_names := sorted(keys.keys() - members.keys()):
        raise InputError(f"there is a signing request for {unknown_names[0]!r}, which is not configured")
    _check_authority_is_present(output_directory)
    authority_directory = output_directory / AUTHORITY_DIRECTORY_NAME
    with open_authority(authority_directory) as authority:
        # An import from an earlier release is stored before the key that it names can change.
        write_run_registry(authority_directory, registry := _recover_run_registry(output_directory))
        earlier_key = _find_earlier_key(registry, spec, origin)
        if not replaces_category_key:
            _check_parent_key_is_known(registry, spec, origin)
        update_registry(output_directory / BUNDLES_DIRECTORY_NAME, authority)
        new_names = [name for name in members if not authority.get_issuances(name) and name not in keys]
        keys |= _create_keys(output_directory, new_names)
        issued = [
            name
            for name, member in members.items()
            if _update_member(authority, member, keys.get(name), lifetime)
        ]
        stored = registry.find_run(spec.id)
        # The banks replace a key of their own themselves.
        is_new_cold_start = not (stored or run.training.warm_start or spec.is_key_declared)
        has_replaced_key = _choose_category_key(
            output_directory, authority, run, earlier_key, is_new_cold_start, replaces_category_key
        )
        holder_serials = list_departed_serials(authority, run) - authority.departed_serials
        holders = {
            entry.member.name for entry in authority.list_issuances() if entry.serial in holder_serials
        }
        authority.save_registry()
        valid = authority.get_valid_issuances()
        banks_without_key = _supply_category_key(
            output_directory, (name for name in run.banks if name in valid)
        )
        fingerprint = read_key_fingerprint(authority_directory)
        entry = stored or ProvisionedRun(
            spec,
            origin.explicit_options,
            masks_uploads=run.training.algorithm == "default" and not origin.has_begun,
        )
        values = ProvisionedValues(
            parent_digest=origin.parent_digest,
            key_fingerprint=None if fingerprint is None else f"{fingerprint:08x}",
            masks_uploads=entry.masks_uploads or None,
        )
        run = replace(run, provisioned=values)
        entry = replace(
            entry, spec=run.get_spec(), explicit_options=entry.explicit_options & origin.explicit_options
        )
        write_run_registry(authority_directory, registry.add_run(entry))
        write_bundles(output_directory / BUNDLES_DIRECTORY_NAME, authority, run)
    return ProvisionResult(
        run_id=spec.id,
        issued=tuple(issued),
        unchanged=tuple(sorted(members.keys() & valid.keys() - set(issued))),
        revoked=tuple(sorted(members.keys() - valid.keys())),
        unlisted=tuple(sorted(valid.keys() - members.keys())),
        without_category_key=tuple(name for name in issued if name in banks_without_key),
        has_replaced_category_key=has_replaced_key,
        category_key_holders=tuple(sorted(holders)),
    )


def _recover_run_registry(output_directory: Path) -> RunRegistry:
    """Return `load_run_registry`, with a category key of the bundles that a restored authority lacks."""
    registry = load_run_registry(output_directory)
    run_path = get_bundle_directory(output_directory, OPERATOR_NAME) / RUN_FILE_NAME
    if not run_path.exists() or (run := load_run(run_path)).provisioned is None:
        return registry
    directories = output_directory / AUTHORITY_DIRECTORY_NAME, output_directory / BUNDLES_DIRECTORY_NAME
    fingerprint, spec = run.provisioned.key_fingerprint, run.get_spec()
    is_restored = fingerprint and recover_key_fingerprint(*directories, int(fingerprint, 16))
    stored = registry.find_run(spec.id)
    return registry.add_run(replace(stored, spec=spec)) if is_restored and stored else registry


def _find_earlier_key(registry: RunRegistry, spec: RunSpec, origin: RunOrigin) -> int | None:
    """Return the fingerprint of the provisioned key that the run `spec` needs, or None if any key will do."""
    if stored := registry.find_run(spec.id):
        specs = [stored.spec]
    elif spec.training.warm_start is None:
        return None
    elif origin.parent_key_fingerprint is not None:
        specs = [
            run.spec for run in registry.runs if run.spec.key_fingerprint == origin.parent_key_fingerprint
        ]
    else:
        # The parent is from the latest run, unless that is this one with a forgotten `warm_start`.
        cold_id = compute_run_id(spec.name, replace(spec.training, warm_start=None), spec.schema)
        specs = [run.spec for run in registry.runs if run.spec.id != cold_id]
    return next((entry.key_fingerprint for entry in specs if not entry.is_key_declared), None)


def _check_parent_key_is_known(registry: RunRegistry, spec: RunSpec, origin: RunOrigin) -> None:
    """Raise `InputError` if `spec` is a new warm start whose parent may have one of several keys."""
    if spec.training.warm_start is None or origin.parent_digest or spec.is_key_declared:
        return
    specs = (run.spec for run in registry.runs if not run.spec.is_key_declared)
    fingerprints = sorted({entry.key_fingerprint for entry in specs if entry.key_fingerprint is not None})
    if len(fingerprints) > 1 and not registry.find_run(spec.id):
        raise InputError(
            f"warm_start {spec.training.warm_start} cannot be read on this machine, so its category key is "
            f"unknown: the earlier runs have the keys {', '.join(f'{item:08x}' for item in fingerprints)}. "
            "Copy the file to that path and repeat this command"
        )


def _choose_category_key(
    output_directory: Path,
    authority: Authority,
    run: RunConfig,
    earlier_key: int | None,
    is_new_cold_start: bool,
    is_requested: bool,
) -> bool:
    """Set aside the present key if `run` needs another, and return whether a new one must replace it."""
    directories = output_directory / AUTHORITY_DIRECTORY_NAME, output_directory / BUNDLES_DIRECTORY_NAME
    departed_serials = list_departed_serials(authority, run)
    # A bank that is listed again gets the present key.
    authority.departed_serials &= departed_serials
    present_key = read_key_fingerprint(directories[0])
    is_exposed = present_key is not None and departed_serials != authority.departed_serials
    if is_requested or (is_exposed and is_new_cold_start):
        if not is_requested:
            check_key_is_replaceable(directories[0], directories[1].glob(f"*/{CATEGORY_KEY_FILE_NAME}"))
        discard_category_key(*directories)
        authority.departed_serials = departed_serials
        return present_key is not None
    if earlier_key is not None:
        if earlier_key != present_key:
            # Stored first, so that an interruption cannot hide who may hold the earlier key.
            authority.departed_serials = frozenset()
            authority.save_registry()
        return_to_category_key(*directories, earlier_key)
    elif present_key is None:
        authority.departed_serials = departed_serials
    return False


def _supply_category_key(output_directory: Path, banks: Iterable[str]) -> set[str]:
    """Give the bundles of `banks` the present key, and return those that remain without one."""
    paths = {name: get_bundle_directory(output_directory, name) / CATEGORY_KEY_FILE_NAME for name in banks}
    with ThreadPoolExecutor(KEY_WRITER_COUNT) as executor:
        supply_category_key(output_directory / AUTHORITY_DIRECTORY_NAME, list(paths.values()), executor)
    return {name for name, path in paths.items() if not path.exists()}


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
