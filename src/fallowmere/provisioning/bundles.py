"""Writes the directory from which one node or bank starts."""

from pathlib import Path

import msgspec

from fallowmere.config import (
    CA_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    ETCD_CA_FILE_NAME,
    ETCD_CERTIFICATE_FILE_NAME,
    NODE_FILE_NAME,
    REVOCATIONS_FILE_NAME,
    RUN_FILE_NAME,
    NodeSettings,
    RunConfig,
)
from fallowmere.protocol.settings import resolve_cohort
from fallowmere.provisioning.authority import Authority, Issuance, list_members
from fallowmere.provisioning.certificates import PEM
from fallowmere.provisioning.systemd import format_unit
from fallowmere.toml_files import encode_toml
from fallowmere.transport.identity import Role
from fallowmere.transport.revocations import encode_revocation_list

_SETTING_EXAMPLES = {
    Role.COORDINATOR: '# listen_host = "0.0.0.0"\n# etcd_path = "/usr/bin/etcd"\n',
    Role.AGGREGATOR: '# listen_host = "0.0.0.0"\n',
    Role.CLIENT: '# data_directory = "/srv/transactions"\n# proxy = "http://proxy.example.com:3128"\n'
    '# category_key_path = "/etc/fallowmere/banks.key"\n',
    Role.OPERATOR: "",
}


def write_bundles(directory: Path, authority: Authority, run: RunConfig) -> None:
    """Bring `directory/<name>` up to date for each member of `run` that is not revoked.

    Keys and `node.toml` belong to the bundle's holder and are never changed.
    """
    files_by_role = _create_role_files(authority, run)
    issuances = authority.get_valid_issuances()
    for member in list_members(run):
        if member.name in issuances:
            _write_bundle(directory / member.name, issuances[member.name], files_by_role[member.role])


def _create_role_files(authority: Authority, run: RunConfig) -> dict[Role, dict[str, bytes]]:
    """Return the contents of the files that are the same in all bundles of a role, by file name."""
    common = {
        CA_FILE_NAME: authority.signer.certificate.public_bytes(PEM),
        RUN_FILE_NAME: encode_toml(run),
        REVOCATIONS_FILE_NAME: encode_revocation_list(authority.list_revoked_serials()),
    }
    files_by_role = {
        Role.COORDINATOR: common | {ETCD_CA_FILE_NAME: authority.etcd_signer.certificate.public_bytes(PEM)},
        Role.AGGREGATOR: dict(common),
        Role.CLIENT: common | {RUN_FILE_NAME: encode_toml(_create_bank_run(run))},
    }
    for role, files in files_by_role.items():
        files[f"fallowmere-{role}.service"] = format_unit(role, run).encode()
    return files_by_role | {Role.OPERATOR: common}


def _write_bundle(directory: Path, issuance: Issuance, role_files: dict[str, bytes]) -> None:
    directory.mkdir(mode=0o700, parents=True, exist_ok=True)
    files = role_files | {CERTIFICATE_FILE_NAME: issuance.certificate.encode()}
    if issuance.etcd_certificate is not None:
        files[ETCD_CERTIFICATE_FILE_NAME] = issuance.etcd_certificate.encode()
    if not _read_file(directory / NODE_FILE_NAME):
        settings = NodeSettings(role=issuance.member.role, name=issuance.member.name)
        files[NODE_FILE_NAME] = encode_toml(settings) + _SETTING_EXAMPLES[settings.role].encode()
    for file_name, content in files.items():
        _update_file(directory / file_name, content)


def _create_bank_run(run: RunConfig) -> RunConfig:
    """Return `run` without the list of banks, and with the defaults that depend on it resolved."""
    cohort_size, quorum = resolve_cohort(run.rounds, len(run.banks))
    rounds = msgspec.structs.replace(run.rounds, cohort_size=cohort_size, quorum=quorum)
    return msgspec.structs.replace(run, banks=(), rounds=rounds)


def _read_file(path: Path) -> bytes:
    return path.read_bytes() if path.exists() else b""


def _update_file(path: Path, content: bytes) -> None:
    """Replace `path` atomically, as a process may be reading it, but without fsync: a rerun restores it."""
    if _read_file(path) != content:
        temporary_path = path.with_name(f".{path.name}.tmp")
        temporary_path.write_bytes(content)
        temporary_path.replace(path)
