"""The members of a deployment and their limits, which outlive its runs."""

import re
import unicodedata
from collections import Counter
from collections.abc import Hashable, Iterable
from typing import Literal

import msgspec

from fallowmere.config.addresses import Port, find_host_problem, format_address
from fallowmere.errors import InputError
from fallowmere.protocol.settings import BudgetSettings, RetentionSettings

RUN_FILE_NAME = "run.toml"
OPERATOR_NAME = "operator"
MAX_BANK_NAME_BYTES = 200
# Twice the largest consortium that has been measured.
MAX_BANK_COUNT = 20_000

_SERVER_NAME_PATTERN = re.compile(r"[A-Za-z0-9][A-Za-z0-9_.-]{0,62}")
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
        if problem := find_host_problem(self.host):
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


class DeploymentConfig(msgspec.Struct, frozen=True, kw_only=True):
    """The part of `run.toml` that holds for every run. In a bank's copy, `banks` is empty."""

    format_version: Literal[1] = 1
    banks: tuple[str, ...] = ()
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
        if len(self.banks) > MAX_BANK_COUNT:
            raise InputError(f"banks lists {len(self.banks)} banks; the limit is {MAX_BANK_COUNT}")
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


def _check_unique(values: Iterable[Hashable], message_template: str) -> None:
    for value, count in Counter(values).items():
        if count > 1:
            raise InputError(message_template.format(value))
