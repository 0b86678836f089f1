"""Finds a committed model and a bank's files, in a local run or through a node's bundle."""

from pathlib import Path

import msgspec

from fallowmere.client.bank_run import (
    BankRun,
    get_cache_directory,
    get_provisioned_run,
    get_run_directory,
    require_run,
)
from fallowmere.client.follower_state import read_follower_state
from fallowmere.client.latest_model import load_latest_model, load_version_model
from fallowmere.client.own_run import decrypt_bank_model
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.config import CATEGORY_KEY_FILE_NAME, NODE_FILE_NAME, NodeConfig, load_node, load_run
from fallowmere.errors import InputError
from fallowmere.privacy.keys import find_category_key
from fallowmere.provisioning.provision import get_bundle_directory
from fallowmere.runs.catalog import CatalogVersion
from fallowmere.serving.checkpoints import read_committed_model
from fallowmere.serving.local_bank import LocalBank
from fallowmere.training.blobs import SharedModel
from fallowmere.transport.identity import Role


class ModelLocation(msgspec.Struct, frozen=True):
    """The argument and the options with which `export` and `explain` name a model."""

    directory: Path
    bank_name: str | None
    run_id: str | None
    round_number: int | None
    data_directory: Path | None
    state_directory: Path | None


def load_model(location: ModelLocation) -> tuple[SharedModel, LocalBank | None]:
    """Return the model in a run directory or of a node's bundle, and the bank if `location` names one.

    The model's categories are decrypted, except at a coordinator.
    """
    if not (location.directory / NODE_FILE_NAME).exists():
        return _load_from_run(RunDirectory(location.directory), location)
    node = load_node(
        location.directory, state_directory=location.state_directory, data_directory=location.data_directory
    )
    return _load_from_node(node, location)


def _load_from_run(directory: RunDirectory, location: ModelLocation) -> tuple[SharedModel, LocalBank | None]:
    manifest = directory.read_manifest() if directory.manifest_path.exists() else None
    if manifest is None:
        raise InputError(f"{directory.path} is neither the RUN_DIR of a started run nor a node's bundle")
    run, name = load_run(directory.config_path), location.bank_name
    if name is not None and name not in run.banks:
        raise InputError(f"the run has no bank {name!r}; its first banks are {list(run.banks[:5])}")
    replicas = [directory.get_state_directory(Role.COORDINATOR, replica.name) for replica in run.coordinators]
    model = read_committed_model(run, replicas, location.round_number, location.run_id)
    key_path = get_bundle_directory(directory.path, name or run.banks[0]) / CATEGORY_KEY_FILE_NAME
    model = model.decrypt_vocabulary(find_category_key(key_path))
    if name is None:
        return model, None
    data_directory = location.data_directory or Path(manifest.data_directory) / name
    state_directory = location.state_directory or directory.get_state_directory(Role.CLIENT, name)
    if location.run_id is None or model.origin is None or model.origin.run_id == run.get_spec().id:
        return model, LocalBank(name, data_directory, state_directory)
    node = load_node(key_path.parent, state_directory=state_directory, data_directory=data_directory)
    run_directory = get_run_directory(node, model.origin.run_id)
    return model, LocalBank(
        name, data_directory, run_directory, get_cache_directory(node, model.header.schema)
    )


def _load_from_node(node: NodeConfig, location: ModelLocation) -> tuple[SharedModel, LocalBank | None]:
    description = f"{node.bundle_directory} is the bundle of {node.role} {node.name!r}"
    if location.bank_name not in (None, node.name):
        raise InputError(f"{description}, not of bank {location.bank_name!r}")
    if node.role is Role.COORDINATOR:
        arguments = node.run, [node.state_directory], location.round_number, location.run_id
        return read_committed_model(*arguments, refuses_retrained_run=True), None
    if node.role is not Role.CLIENT:
        raise InputError(f"{description}; only banks and coordinators store models")
    if node.data_directory is None:
        raise InputError(f"{description}, and names no data: pass --data")
    version = _find_current_version(node) if location.run_id is None else None
    run = _find_bank_run(node, version.run if version else location.run_id)
    if version and location.round_number in (None, version.round):
        model = decrypt_bank_model(node, load_version_model(run, version))
    else:
        model = decrypt_bank_model(node, load_latest_model(run, location.round_number))
    if location.round_number not in (None, model.header.round):
        raise InputError(
            f"a bank has only the latest round, {model.header.round}, not round {location.round_number}"
        )
    return model, LocalBank.from_run(run)


def _find_bank_run(node: NodeConfig, run_id: str | None) -> BankRun:
    """Return the run `run_id`, by default that of the bundle. The bank must have approved its model."""
    run = get_provisioned_run(node) if run_id is None else require_run(node, run_id)
    if not run.is_provisioned:
        run.check_approval(is_scoring_only=True)
    return run


def _find_current_version(node: NodeConfig) -> CatalogVersion | None:
    """Return the current version of the bundle's model, if a following client has seen one."""
    state, spec = read_follower_state(node.state_directory), node.run.get_spec()
    # After a start over, the state directory may still be that of the earlier deployment.
    if not (state and state.catalog and state.catalog.find_run(spec.id)):
        return None
    return next((model.current_version for model in state.catalog.models if model.name == spec.name), None)
