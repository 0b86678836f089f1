"""The configuration of one process, from its start-up bundle."""

from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from fallowmere.config.deployment import RUN_FILE_NAME, ServerConfig
from fallowmere.config.run import RunConfig, load_run
from fallowmere.errors import InputError
from fallowmere.privacy.keys import CategoryKey, find_category_key, read_backup_keys, read_category_key
from fallowmere.runs.approval import ApprovalPolicy
from fallowmere.toml_files import convert_table, read_toml
from fallowmere.transport.identity import Credentials, Role
from fallowmere.transport.revocations import Revocations, read_revocation_list

NODE_FILE_NAME = "node.toml"
CA_FILE_NAME = "ca.pem"
CERTIFICATE_FILE_NAME = "certificate.pem"
KEY_FILE_NAME = "key.pem"
REVOCATIONS_FILE_NAME = "revoked.json"
CATEGORY_KEY_FILE_NAME = "category.key"
ETCD_CA_FILE_NAME = "etcd-ca.pem"
ETCD_CERTIFICATE_FILE_NAME = "etcd.pem"
MODELS_DIRECTORY_NAME = "models"


class NodeSettings(msgspec.Struct, frozen=True, kw_only=True):
    """The content of a bundle's `node.toml`. Relative paths start at the bundle directory."""

    format_version: Literal[1] = 1
    role: Role
    name: str
    state_directory: str = "state"
    listen_host: str | None = None
    etcd_path: str | None = None
    data_directory: str | None = None
    predictions_path: str | None = None
    models_directory: str | None = None
    alert_rate: Annotated[float, msgspec.Meta(gt=0, lt=1)] | None = None
    category_key_path: str | None = None
    proxy: str | None = None
    approval: ApprovalPolicy | None = None


class NodeConfig(msgspec.Struct, frozen=True, kw_only=True, dict=True):
    """All that one process needs to start."""

    role: Role
    name: str
    run: RunConfig
    bundle_directory: Path
    state_directory: Path
    listen_host: str | None = None
    etcd_path: Path | None = None
    data_directory: Path | None = None
    predictions_path: Path | None = None
    models_directory: Path | None = None
    alert_rate: float | None = None
    category_key_path: Path | None = None
    proxy: str | None = None

    @cached_property
    def revocations(self) -> Revocations:
        """The certificates that the bundle lists as revoked, and those that this node has learned of."""
        bundle_path = self.bundle_directory / REVOCATIONS_FILE_NAME
        return Revocations(
            read_revocation_list(bundle_path),
            self.state_directory / REVOCATIONS_FILE_NAME,
            is_current=self.role not in (Role.COORDINATOR, Role.AGGREGATOR),
            bundle_path=bundle_path if self.role is Role.COORDINATOR else None,
        )

    @property
    def credentials(self) -> Credentials:
        """The credentials for connections between nodes. All share `revocations`."""
        return get_credentials(self.bundle_directory, self.revocations)

    def require_data_directory(self) -> Path:
        """Return `data_directory`, or raise `InputError` if the bank has none."""
        if self.data_directory is None:
            raise InputError(
                f"bank {self.name!r} has no data: pass --data, or set data_directory in node.toml"
            )
        return self.data_directory

    def get_models_directory(self) -> Path:
        """Return the directory in which a following client keeps its exports."""
        return self.models_directory or self.state_directory / MODELS_DIRECTORY_NAME

    def load_category_key(self) -> CategoryKey | None:
        """Return the key at `category_key_path`, or else the bundle's, or None if the bundle has none."""
        if self.category_key_path is not None:
            key: CategoryKey | None = read_category_key(self.category_key_path)
        else:
            key = find_category_key(self.bundle_directory / CATEGORY_KEY_FILE_NAME)
        return key and CategoryKey(key.secret, self.load_backup_keys())

    def load_backup_keys(self) -> dict[int, CategoryKey]:
        """Return the category keys that `provision` has set aside or the client has used, by fingerprint."""
        in_bundle = read_backup_keys(self.bundle_directory / CATEGORY_KEY_FILE_NAME)
        return in_bundle | read_backup_keys(self.state_directory / CATEGORY_KEY_FILE_NAME)

    @property
    def etcd_credentials(self) -> Credentials:
        """A coordinator's credentials for etcd, from a certificate authority that signs nothing else."""
        return get_etcd_credentials(self.bundle_directory)

    @property
    def server(self) -> ServerConfig:
        """This server's advertised address."""
        return self.run.get_server(self.name)

    @property
    def bind_host(self) -> str:
        """The host on which this server binds all its ports."""
        return self.listen_host or self.server.host


def get_credentials(bundle_directory: Path, revocations: Revocations | None = None) -> Credentials:
    """Return the credentials in `bundle_directory`. `revocations` defaults to the bundle's list."""
    return Credentials(
        bundle_directory / CA_FILE_NAME,
        bundle_directory / CERTIFICATE_FILE_NAME,
        bundle_directory / KEY_FILE_NAME,
        revocations or Revocations(read_revocation_list(bundle_directory / REVOCATIONS_FILE_NAME)),
    )


def get_etcd_credentials(bundle_directory: Path) -> Credentials:
    """Return the paths of the etcd credentials in a coordinator's `bundle_directory`."""
    return Credentials(
        bundle_directory / ETCD_CA_FILE_NAME,
        bundle_directory / ETCD_CERTIFICATE_FILE_NAME,
        bundle_directory / KEY_FILE_NAME,
    )


def load_node(bundle_directory: Path, **overrides: Any) -> NodeConfig:
    """Read a start-up bundle. `overrides` that are not None replace the `NodeConfig` fields of that name."""
    path = bundle_directory / NODE_FILE_NAME
    if not path.is_file():
        raise InputError(f"{bundle_directory} is not a start-up bundle: it has no {NODE_FILE_NAME}")
    settings = convert_table(read_toml(path), NodeSettings, path)

    def resolve_path(text: str | None) -> Path | None:
        return None if text is None else bundle_directory / Path(text).expanduser()

    node = NodeConfig(
        role=settings.role,
        name=settings.name,
        run=load_run(bundle_directory / RUN_FILE_NAME),
        bundle_directory=bundle_directory,
        state_directory=bundle_directory / Path(settings.state_directory).expanduser(),
        listen_host=settings.listen_host,
        etcd_path=resolve_path(settings.etcd_path),
        data_directory=resolve_path(settings.data_directory),
        predictions_path=resolve_path(settings.predictions_path),
        models_directory=resolve_path(settings.models_directory),
        alert_rate=settings.alert_rate,
        category_key_path=resolve_path(settings.category_key_path),
        proxy=settings.proxy,
    )
    return msgspec.structs.replace(node, **{key: item for key, item in overrides.items() if item is not None})
