"""The configuration of a deployment and its run (one TOML file), and of one process (a start-up bundle)."""

from fallowmere.config.addresses import format_address, parse_ip_address
from fallowmere.config.deployment import (
    MAX_BANK_NAME_BYTES,
    OPERATOR_NAME,
    RUN_FILE_NAME,
    AggregatorConfig,
    CoordinatorConfig,
    DeploymentConfig,
    ServerConfig,
    validate_bank_name,
)
from fallowmere.config.node import (
    CA_FILE_NAME,
    CATEGORY_KEY_FILE_NAME,
    CERTIFICATE_FILE_NAME,
    ETCD_CA_FILE_NAME,
    ETCD_CERTIFICATE_FILE_NAME,
    KEY_FILE_NAME,
    NODE_FILE_NAME,
    REVOCATIONS_FILE_NAME,
    NodeConfig,
    NodeSettings,
    get_credentials,
    get_etcd_credentials,
    load_node,
)
from fallowmere.config.run import ProvisionedValues, RunConfig, load_run

__all__ = [
    "CATEGORY_KEY_FILE_NAME",
    "CA_FILE_NAME",
    "CERTIFICATE_FILE_NAME",
    "ETCD_CA_FILE_NAME",
    "ETCD_CERTIFICATE_FILE_NAME",
    "KEY_FILE_NAME",
    "MAX_BANK_NAME_BYTES",
    "NODE_FILE_NAME",
    "OPERATOR_NAME",
    "REVOCATIONS_FILE_NAME",
    "RUN_FILE_NAME",
    "AggregatorConfig",
    "CoordinatorConfig",
    "DeploymentConfig",
    "NodeConfig",
    "NodeSettings",
    "ProvisionedValues",
    "RunConfig",
    "ServerConfig",
    "format_address",
    "get_credentials",
    "get_etcd_credentials",
    "load_node",
    "load_run",
    "parse_ip_address",
    "validate_bank_name",
]
