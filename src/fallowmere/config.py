"""The configuration of a run (one TOML file) and of one process (a start-up bundle)."""

import ipaddress
import re
import unicodedata
from collections import Counter
from collections.abc import Hashable, Iterable
from functools import cached_property
from pathlib import Path
from typing import Annotated, Any, Literal

import msgspec

from fallowmere.data.schema import Schema, load_schema
from fallowmere.errors import InputError
from fallowmere.privacy.keys import CategoryKey, find_category_key, read_backup_keys, read_category_key
from fallowmere.protocol.settings import (
    BudgetSettings,
    Policy,
    RetentionSettings,
    RoundSettings,
    resolve_policy,
)
from fallowmere.toml_files import convert_table, read_toml
from fallowmere.training.settings import TrainingSettings, compute_job_digest
from fallowmere.transport.identity import Credentials, Role
from fallowmere.transport.revocations import Revocations, read_revocation_list

RUN_FILE_NAME = "run.toml"
NODE_FILE_NAME = "node.toml"
CA_FILE_NAME = "ca.pem"
CERTIFICATE_FILE_NAME = "certificate.pem"
KEY_FILE_NAME = "key.pem"
REVOCATIONS_FILE_NAME = "revoked.json"
CATEGORY_KEY_FILE_NAME = "category.key"
ETCD_CA_FILE_NAME = "etcd-ca.pem"
ETCD_CERTIFICATE_FILE_NAME = "etcd.pem"
OPERATOR_NAME = "operator"
MAX_BANK_NAME_BYTES = 200

Port = Annotated[int, msgspec.Meta(ge=1, le=65535)]

_SERVER_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,62}")
# Patterns that rule out a DNS name in a certificate. The first match names the cause.
_HOST_PROBLEMS = {
    r"\A\Z": "is empty",
    r"://": "has a scheme; give only the DNS name or IP address",
    r"\s": "contains white space",
    r"/": "has a path or a prefix length; give only the DNS name or IP address",
    r"[\[\]]": "has brackets; write an IPv6 address without them",
    r"\A[^:]*:[0-9]+\Z": "has a port; set `port` instead",
    r":": "contains a colon but is not a valid IPv6 address",
    r"_": "contains an underscore, which a certificate's DNS name cannot; use an alias or the IP address",
    r"[^\x00-\x7f]": "contains a non-ASCII character; use the name's xn-- form",
    r"[^A-Za-z0-9.-]": "contains a character other than a letter, digit, hyphen or dot",
    r"\.\Z": "ends with a dot, which a certificate's DNS name cannot; remove the dot",
    r"(\A|\.)\.": "has an empty label: it starts with a dot or has two in a row",
    r"(\A|\.)-|-(\.|\Z)": "has a label that starts or ends with a hyphen",
    r"[^.]{64}": "has a label of more than 63 characters",
    r".{254}": "has more than 253 characters",
    r"(\A|\.)[0-9]+\Z": "ends with a number but is not a valid IPv4 address",
}
_CONTROL_CATEGORIES = frozenset({"Cc", "Cs", "Zl", "Zp"})


def validate_bank_name(name: str) -> None:
    """Raise `InputError` unless `name` is safe as a directory name, in a header and in a certificate."""
    if any(unicodedata.category(character) in _CONTROL_CATEGORIES for character in name):
        problem = "contains a control character or invalid UTF-8"
    elif not 0 < len(name.encode()) <= MAX_BANK_NAME_BYTES:
        problem = f"must have 1 to {MAX_BANK_NAME_BYTES} bytes"
    elif "/" in name or "\\" in name:
        problem = "contains a slash or backslash"
    elif name.startswith(".") or name != name.strip():
        problem = "starts with a dot, or starts or ends with white space"
    else:
        return
    raise InputError(f"bank name {name!r} {problem}")


def format_address(host: str, port: int) -> str:
    """Return `host:port`, with brackets around an IPv6 address."""
    return f"[{host}]:{port}" if ":" in host else f"{host}:{port}"


def parse_ip_address(host: str) -> ipaddress.IPv4Address | ipaddress.IPv6Address | None:
    """Return `host` as an IP address, or None if it is not one."""
    try:
        return ipaddress.ip_address(host)
    except ValueError:
        return None


def _find_host_problem(host: str) -> str | None:
    """Return why `host` cannot be a server's address, or None if it can."""
    if address := parse_ip_address(host):
        advice = "give the address at which other nodes reach the server, and set listen_host in node.toml"
        return f"is a wildcard address; {advice}" if address.is_unspecified else None
    return next((problem for pattern, problem in _HOST_PROBLEMS.items() if re.search(pattern, host)), None)


class ServerConfig(msgspec.Struct, frozen=True, kw_only=True):
    """A server's name and the address at which the other nodes reach it."""

    name: str
    host: str
    port: Port

    def __post_init__(self) -> None:
        if not _SERVER_NAME_PATTERN.fullmatch(self.name):
            raise InputError(
                f"server name {self.name!r} must start with an ASCII letter or digit, and have at most "
                "63 letters, digits, dots, hyphens and underscores"
            )
        if problem := _find_host_problem(self.host):
            raise InputError(f"host {self.host!r} of {self.name} {problem}")

    @property
    def url(self) -> str:
        """The base URL, without a trailing slash."""
        return f"https://{format_address(self.host, self.port)}"


class CoordinatorConfig(ServerConfig, frozen=True, kw_only=True):
    """One `[[coordinators]]` table: a replica and its etcd member."""

    etcd_client_port: Port = 2379
    etcd_peer_port: Port = 2380


class AggregatorConfig(ServerConfig, frozen=True, kw_only=True):
    """One `[[aggregators]]` table. Without a `parent` aggregator, it is a child of the coordinators."""

    parent: str | None = None


class RunConfig(msgspec.Struct, frozen=True, kw_only=True):
    """Everything that the nodes of a run share.

    A bank's copy does not name the other banks: `banks` is empty, and the defaults of `rounds` are resolved.
    """

    format_version: Literal[1] = 1
    banks: tuple[str, ...] = ()
    schema: Schema
    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    rounds: RoundSettings = msgspec.field(default_factory=RoundSettings)
    budget: BudgetSettings = msgspec.field(default_factory=BudgetSettings)
    retention: RetentionSettings = msgspec.field(default_factory=RetentionSettings)
    coordinators: tuple[CoordinatorConfig, ...]
    aggregators: tuple[AggregatorConfig, ...]

    def __post_init__(self) -> None:
        if len(self.coordinators) % 2 == 0:
            raise InputError(
                f"there are {len(self.coordinators)} coordinators, expected an odd number: "
                "3 or 5, or 1 without fault tolerance"
            )
        if not self.aggregators:
            raise InputError("there must be at least one aggregator")
        for name in self.banks:
            validate_bank_name(name)
        names = [OPERATOR_NAME, *self.banks, *(server.name for server in self.servers)]
        _check_unique(names, f"name {{!r}} is used twice; banks, servers and {OPERATOR_NAME!r} must differ")
        _check_unique(self._list_addresses(), "address {} is used twice")
        self._check_parents()

    @property
    def servers(self) -> tuple[ServerConfig, ...]:
        """The coordinators, then the aggregators."""
        return (*self.coordinators, *self.aggregators)

    @property
    def parents(self) -> dict[str, str | None]:
        """The parent of each aggregator."""
        return {aggregator.name: aggregator.parent for aggregator in self.aggregators}

    @property
    def aggregator_urls(self) -> dict[str, str]:
        """The base URL of each aggregator."""
        return {aggregator.name: aggregator.url for aggregator in self.aggregators}

    @property
    def leaf_aggregators(self) -> tuple[AggregatorConfig, ...]:
        """The aggregators without children, to which the banks connect."""
        parents = {aggregator.parent for aggregator in self.aggregators}
        return tuple(aggregator for aggregator in self.aggregators if aggregator.name not in parents)

    def get_policy(self) -> Policy:
        """Return the settings with every default resolved."""
        return resolve_policy(
            self.rounds,
            self.budget,
            job=compute_job_digest(self.training, self.schema),
            bank_count=len(self.banks) or self.rounds.cohort_size or 0,
        )

    def get_server(self, name: str) -> ServerConfig:
        """Return the coordinator or aggregator called `name`."""
        for server in self.servers:
            if server.name == name:
                return server
        raise InputError(f"{RUN_FILE_NAME} has no coordinator or aggregator named {name!r}")

    def _list_addresses(self) -> list[str]:
        addresses = [format_address(server.host, server.port) for server in self.servers]
        for replica in self.coordinators:
            ports = (replica.etcd_client_port, replica.etcd_peer_port)
            addresses.extend(format_address(replica.host, port) for port in ports)
        return addresses

    def _check_parents(self) -> None:
        parents = self.parents
        for name in parents:
            chain = [name]
            while (parent := parents[chain[-1]]) is not None:
                if parent not in parents:
                    raise InputError(f"parent {parent!r} of aggregator {chain[-1]} is not an aggregator")
                if parent in chain:
                    raise InputError(f"aggregator parents form a cycle: {' -> '.join([*chain, parent])}")
                chain.append(parent)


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
    category_key_path: str | None = None
    proxy: str | None = None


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


def load_run(path: Path) -> RunConfig:
    """Read the TOML file `path`, whose `schema` is a table or the relative path of a `schema.json`."""
    table = read_toml(path)
    if isinstance(table.get("schema"), str):
        table["schema"] = msgspec.to_builtins(load_schema(path.parent / Path(table["schema"]).expanduser()))
    return convert_table(table, RunConfig, path)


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
        category_key_path=resolve_path(settings.category_key_path),
        proxy=settings.proxy,
    )
    return msgspec.structs.replace(node, **{key: item for key, item in overrides.items() if item is not None})


def _check_unique(values: Iterable[Hashable], message_template: str) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise InputError(message_template.format(value))
