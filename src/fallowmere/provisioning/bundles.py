"""Writes the directory from which one node or bank starts."""

from contextlib import suppress
from pathlib import Path

import msgspec
from cryptography import x509
from cryptography.exceptions import InvalidSignature
from cryptography.x509.oid import NameOID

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
from fallowmere.errors import InputError
from fallowmere.protocol.settings import resolve_cohort
from fallowmere.provisioning.authority import Authority, Issuance, Member, list_members
from fallowmere.provisioning.certificates import PEM
from fallowmere.provisioning.systemd import format_unit
from fallowmere.toml_files import encode_toml
from fallowmere.transport.identity import Role, load_certificate
from fallowmere.transport.revocations import encode_revocation_list, read_revocation_list

REVOKED_NAMES_FILE_NAME = "revoked-names.json"
_SETTING_EXAMPLES = {
    Role.COORDINATOR: '# listen_host = "0.0.0.0"\n# etcd_path = "/usr/bin/etcd"\n',
    Role.AGGREGATOR: '# listen_host = "0.0.0.0"\n',
    Role.CLIENT: '# data_directory = "/srv/transactions"\n# proxy = "http://proxy.example.com:3128"\n'
    '# category_key_path = "/etc/fallowmere/banks.key"\n',
    Role.OPERATOR: "",
}


def write_bundles(directory: Path, authority: Authority, run: RunConfig) -> None:
    """Bring `directory/<name>` up to date for each member of `run` that is not revoked.

    Keys and `node.toml` belong to the bundle's holder and are never changed. The operator's `run.toml` is
    written even if it is revoked, because the other commands take the run from there.
    """
    files_by_role = _create_role_files(authority, run)
    issuances = authority.get_valid_issuances()
    for member in list_members(run):
        if member.name in issuances:
            _write_bundle(directory / member.name, issuances[member.name], files_by_role[member.role])
        elif member.role is Role.OPERATOR and (directory / member.name).is_dir():
            _update_file(directory / member.name / RUN_FILE_NAME, files_by_role[member.role][RUN_FILE_NAME])


def read_revoked_names(operator_bundle: Path) -> frozenset[str]:
    """Return the members that are revoked and not readmitted. An earlier release's bundle lists none."""
    path = operator_bundle / REVOKED_NAMES_FILE_NAME
    try:
        return msgspec.json.decode(_read_file(path) or b"[]", type=frozenset[str])
    except msgspec.DecodeError as error:
        raise InputError(f"cannot load {path}: {error}") from error


def update_registry(directory: Path, authority: Authority) -> None:
    """Add the certificates and revocations of the bundles in `directory` that `authority` lacks.

    A registry that was restored from a backup would otherwise undo them, and could not revoke them.
    """
    known_serials = {issuance.serial for issuance in authority.list_issuances()}
    revoked_serials: set[int] = set()
    for path in sorted(directory.glob(f"*/{CERTIFICATE_FILE_NAME}")):
        # `write_bundles` replaces a file that is damaged or of another authority.
        with suppress(InputError, ValueError, InvalidSignature):
            certificate = load_certificate(path)
            if certificate.serial_number not in known_serials:
                certificate.verify_directly_issued_by(authority.signer.certificate)
                authority.add_issuance(
                    _create_issuance(certificate, path.with_name(ETCD_CERTIFICATE_FILE_NAME))
                )
                known_serials.add(certificate.serial_number)
            revoked_serials |= read_revocation_list(path.with_name(REVOCATIONS_FILE_NAME))
    authority.revoke_serials(revoked_serials)


def _create_issuance(certificate: x509.Certificate, etcd_certificate_path: Path) -> Issuance:
    subject = {attribute.oid: str(attribute.value) for attribute in certificate.subject}
    role, host = Role(subject[NameOID.ORGANIZATIONAL_UNIT_NAME]), None
    if role in (Role.COORDINATOR, Role.AGGREGATOR):
        host = str(certificate.extensions.get_extension_for_class(x509.SubjectAlternativeName).value[0].value)
    return Issuance(
        member=Member(subject[NameOID.USER_ID], role, host),
        serial=certificate.serial_number,
        certificate=certificate.public_bytes(PEM).decode(),
        etcd_certificate=_read_file(etcd_certificate_path).decode() or None,
    )


def _create_role_files(authority: Authority, run: RunConfig) -> dict[Role, dict[str, bytes]]:
    """Return the contents of the files that are the same in all bundles of a role, by file name."""
    header = f"# Run {run.get_spec().id}\n".encode()
    common = {
        CA_FILE_NAME: authority.signer.certificate.public_bytes(PEM),
        RUN_FILE_NAME: header + encode_toml(run),
        REVOCATIONS_FILE_NAME: encode_revocation_list(authority.list_revoked_serials()),
    }
    files_by_role = {
        Role.COORDINATOR: common | {ETCD_CA_FILE_NAME: authority.etcd_signer.certificate.public_bytes(PEM)},
        Role.AGGREGATOR: dict(common),
        Role.CLIENT: common | {RUN_FILE_NAME: header + encode_toml(_create_bank_run(run))},
    }
    for role, files in files_by_role.items():
        files[f"fallowmere-{role}.service"] = format_unit(role, run).encode()
    revoked_names = {entry.member.name for entry in authority.list_issuances()} - set(
        authority.get_valid_issuances()
    )
    return files_by_role | {
        Role.OPERATOR: common | {REVOKED_NAMES_FILE_NAME: msgspec.json.encode(sorted(revoked_names))}
    }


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
