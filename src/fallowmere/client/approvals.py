"""The policy that applies to a run at a bank: `[approval]` in `node.toml`, and `approvals.toml`."""

import logging
from pathlib import Path
from typing import Literal, get_args

import msgspec
import tomli_w
from msgspec.structs import replace

from fallowmere.client.bundle_spec import is_committed_as_masked
from fallowmere.config import NODE_FILE_NAME, NodeConfig, NodeSettings
from fallowmere.errors import InputError
from fallowmere.files import FileSignature, read_file_signature, wait_for_lock, write_atomically
from fallowmere.runs.approval import (
    DEFAULT_MIN_BANK_COUNT,
    ApprovalPolicy,
    Exemption,
    list_columns_by_role,
    list_unmasked_stages,
)
from fallowmere.runs.spec import RunSpec
from fallowmere.runs.stages import resolve_stages
from fallowmere.stages.states import StageState
from fallowmere.toml_files import convert_table, read_toml

APPROVALS_FILE_NAME = "approvals.toml"

_INVALID_FILE_OBJECTION = f"the bank's {NODE_FILE_NAME} or {APPROVALS_FILE_NAME} is invalid"

_logger = logging.getLogger(__name__)


class Exemptions(msgspec.Struct, frozen=True, kw_only=True, forbid_unknown_fields=True, omit_defaults=True):
    """The content of `approvals.toml`: what the bank has approved in addition, by model name and run id."""

    format_version: Literal[1, 2] = 1
    names: dict[str, Exemption] = {}
    runs: dict[str, Exemption] = {}


class Approvals:
    """The approvals of the bank `node`, as its files have them at the construction.

    Raises:
        InputError: One of the files is invalid.
    """

    def __init__(self, node: NodeConfig) -> None:
        node_path = node.bundle_directory / NODE_FILE_NAME
        self._table = convert_table(read_toml(node_path), NodeSettings, node_path).approval
        self._bundle_spec = node.run.get_spec()
        self._masks_uploads = bool(node.run.provisioned and node.run.provisioned.masks_uploads)
        self._masks_uploads |= is_committed_as_masked(node)
        self.exemptions = _read_exemptions(node, has_table=self._table is not None)
        policy = self._table or ApprovalPolicy()
        self._policy = replace(
            policy,
            columns=list_columns_by_role(node.run.schema) | policy.columns,
            min_bank_count=policy.min_bank_count or min(DEFAULT_MIN_BANK_COUNT, node.run.get_policy().quorum),
        )
        for exemption in self.exemptions.names.values():
            self._policy = replace(self._policy, columns=self._policy.combine(exemption).columns)

    def get_policy(self, run_id: str, name: str) -> ApprovalPolicy:
        """Return the policy for the run `run_id` of the model `name`.

        Without an `[approval]` table, starting the client with a bundle approves that bundle's run.
        """
        policy = self._get_explicit_policy(run_id, name)
        if not self._is_approved_by_bundle(run_id):
            return policy
        exemption = policy.create_exemption(self._bundle_spec)
        if exemption.unmasked_stages or not self._masks_uploads:
            # The bundle's spec lists only the stages that every run has.
            stages = frozenset(state.__struct_config__.tag for state in get_args(StageState))
            exemption = replace(exemption, unmasked_stages=stages)
        return policy.combine(exemption)

    def requires_masks(self, spec: RunSpec, stage: str) -> bool:
        """Return whether the bundle's own run must mask `stage` although `get_policy` cannot know that.

        That depends on the size of a custom model, so this imports it. Call it only for an approved model.
        """
        return (
            self._masks_uploads
            and self._is_approved_by_bundle(spec.id)
            and stage not in self._get_explicit_policy(spec.id, spec.name).unmasked_stages
            and not list_unmasked_stages(resolve_stages(self._bundle_spec))
        )

    def list_objections(self, spec: RunSpec, is_scoring_only: bool = False) -> list[str]:
        """Return why the bank refuses the run of `spec` or, with `is_scoring_only`, its finished model."""
        policy = self.get_policy(spec.id, spec.name)
        if is_scoring_only:
            return policy.list_scoring_objections(spec.schema, spec.training.model)
        return policy.list_objections(spec)

    def _get_explicit_policy(self, run_id: str, name: str) -> ApprovalPolicy:
        policy = self._policy.combine(self.exemptions.names.get(name, Exemption()))
        return policy.combine(self.exemptions.runs.get(run_id, Exemption()))

    def _is_approved_by_bundle(self, run_id: str) -> bool:
        return self._table is None and run_id == self._bundle_spec.id


class ApprovalWatcher:
    """Follows the edits of a bank's approvals. While a file is invalid, it objects to every run.

    Raises:
        InputError: One of the files is invalid at the construction.
    """

    def __init__(self, node: NodeConfig) -> None:
        self._node = node
        self._signature = self._read_signature()
        self._approvals: Approvals | None = Approvals(node)

    def reload(self) -> bool:
        """Read the files if they have changed, and return whether they have."""
        if (signature := self._read_signature()) == self._signature:
            return False
        self._signature = signature
        try:
            self._approvals = Approvals(self._node)
        except InputError as error:
            self._approvals = None
            _logger.warning("this bank takes part in no run until this is corrected: %s", error)
        return True

    def list_objections(self, spec: RunSpec, is_scoring_only: bool = False) -> list[str]:
        """Return `Approvals.list_objections` as of the latest `reload`."""
        if self._approvals is None:
            return [_INVALID_FILE_OBJECTION]
        return self._approvals.list_objections(spec, is_scoring_only)

    def get_policy(self, spec: RunSpec) -> ApprovalPolicy:
        """Return `Approvals.get_policy` as of the latest `reload`, or raise `InputError`."""
        if (approvals := self._approvals) is None:
            raise InputError(_INVALID_FILE_OBJECTION)
        return approvals.get_policy(spec.id, spec.name)

    def _read_signature(self) -> list[FileSignature]:
        paths = self._node.bundle_directory / NODE_FILE_NAME, get_approvals_path(self._node)
        return list(map(read_file_signature, paths))


def get_approvals_path(node: NodeConfig) -> Path:
    """Return the file that `approve_run` writes. It is not in the bundle, which may be read-only."""
    return node.state_directory / APPROVALS_FILE_NAME


def approve_run(node: NodeConfig, spec: RunSpec) -> list[str]:
    """Allow what `spec` needs, also in later runs of its name, and return the objections that it had."""
    path = get_approvals_path(node)
    path.parent.mkdir(parents=True, exist_ok=True)
    with wait_for_lock(path.with_suffix(".lock")):
        approvals = Approvals(node)
        policy, stored = approvals.get_policy(spec.id, spec.name), approvals.exemptions
        if objections := policy.list_objections(spec):
            exemption = stored.names.get(spec.name, Exemption()).combine(policy.create_exemption(spec))
            stored = replace(stored, format_version=2, names=stored.names | {spec.name: exemption})
            table = msgspec.to_builtins(stored, order="deterministic")
            write_atomically(path, tomli_w.dumps(table).encode(), is_private=False)
    return objections


def _read_exemptions(node: NodeConfig, has_table: bool) -> Exemptions:
    """Read `approvals.toml`. `has_table` says whether `node.toml` has `[approval]`.

    The release that wrote version 1 made such a bank approve unmasked stages for its bundle's run, even if
    that was masked. They stay approved for that run alone.
    """
    path, spec = get_approvals_path(node), node.run.get_spec()
    stored = convert_table(read_toml(path), Exemptions, path) if path.exists() else Exemptions()
    exemption = stored.names.get(spec.name)
    if stored.format_version > 1 or not has_table or spec.training.algorithm != "default" or not exemption:
        return stored
    return replace(
        stored,
        names=stored.names | {spec.name: replace(exemption, unmasked_stages=frozenset())},
        runs=stored.runs | {spec.id: Exemption(unmasked_stages=exemption.unmasked_stages)},
    )
