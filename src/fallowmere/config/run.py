"""`run.toml`: a deployment and the run that it begins with."""

from pathlib import Path
from typing import Annotated, Any

import msgspec

from fallowmere.config.deployment import DeploymentConfig
from fallowmere.data.schema import Schema, load_schema
from fallowmere.protocol.settings import Policy, RoundSettings, resolve_policy
from fallowmere.runs.approval import BUILTIN_MODELS
from fallowmere.runs.spec import (
    DEFAULT_RUN_NAME,
    Digest,
    RunName,
    RunSpec,
    compute_run_id,
    list_builtin_stages,
)
from fallowmere.toml_files import convert_table, read_toml
from fallowmere.training.settings import TrainingSettings, compute_job_digest

HexFingerprint = Annotated[str, msgspec.Meta(pattern=r"\A[0-9A-Fa-f]{8}\Z")]


class ProvisionedValues(msgspec.Struct, frozen=True, kw_only=True):
    """The table `[provisioned]` of a bundle: the parts of the spec that `provision` has determined.

    Attributes:
        masks_uploads: The run has the default algorithm and was first provisioned by a release that masks it.
            Only a custom model that is too large for masks can then have plain rounds.
    """

    parent_digest: Digest | None = None
    key_fingerprint: HexFingerprint | None = None
    masks_uploads: bool | None = None


class RunConfig(DeploymentConfig, frozen=True, kw_only=True):
    """Everything that the nodes of a run share. In a bank's copy, the defaults of `rounds` are resolved."""

    name: RunName = DEFAULT_RUN_NAME
    category_key_fingerprint: HexFingerprint | None = None
    schema: Schema
    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    rounds: RoundSettings = msgspec.field(default_factory=RoundSettings)
    provisioned: ProvisionedValues | None = None

    def get_spec(self) -> RunSpec:
        """Return the spec of the run. A bundle of an earlier release has no `provisioned` values."""
        provisioned = self.provisioned or ProvisionedValues()
        fingerprint = self.category_key_fingerprint or provisioned.key_fingerprint
        is_masked = provisioned.masks_uploads and self.training.model in BUILTIN_MODELS
        return RunSpec(
            id=compute_run_id(self.name, self.training, self.schema),
            name=self.name,
            training=self.training,
            schema=self.schema,
            rounds=self.rounds,
            stages=list_builtin_stages("masked" if is_masked else "plain"),
            parent_digest=provisioned.parent_digest,
            key_fingerprint=None if fingerprint is None else int(fingerprint, 16),
            is_key_declared=self.category_key_fingerprint is not None,
        )

    def get_policy(self) -> Policy:
        """Return the settings with every default resolved."""
        return resolve_policy(
            self.rounds,
            self.budget,
            job=compute_job_digest(self.training, self.schema),
            bank_count=len(self.banks) or self.rounds.cohort_size or 0,
        )


def read_run_table(path: Path) -> dict[str, Any]:
    """Parse the TOML file `path`, whose `schema` is a table or the relative path of a `schema.json`."""
    table = read_toml(path)
    if isinstance(table.get("schema"), str):
        table["schema"] = msgspec.to_builtins(load_schema(path.parent / Path(table["schema"]).expanduser()))
    return table


def load_run(path: Path) -> RunConfig:
    """Read and validate the file `path`."""
    return convert_table(read_run_table(path), RunConfig, path)
