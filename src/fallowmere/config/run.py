"""`run.toml`: a deployment and the run that it begins with."""

from pathlib import Path

import msgspec

from fallowmere.config.deployment import DeploymentConfig
from fallowmere.data.schema import Schema, load_schema
from fallowmere.protocol.settings import Policy, RoundSettings, resolve_policy
from fallowmere.toml_files import convert_table, read_toml
from fallowmere.training.settings import TrainingSettings, compute_job_digest


class RunConfig(DeploymentConfig, frozen=True, kw_only=True):
    """Everything that the nodes of a run share. In a bank's copy, the defaults of `rounds` are resolved."""

    schema: Schema
    training: TrainingSettings = msgspec.field(default_factory=TrainingSettings)
    rounds: RoundSettings = msgspec.field(default_factory=RoundSettings)

    def get_policy(self) -> Policy:
        """Return the settings with every default resolved."""
        return resolve_policy(
            self.rounds,
            self.budget,
            job=compute_job_digest(self.training, self.schema),
            bank_count=len(self.banks) or self.rounds.cohort_size or 0,
        )


def load_run(path: Path) -> RunConfig:
    """Read the TOML file `path`, whose `schema` is a table or the relative path of a `schema.json`."""
    table = read_toml(path)
    if isinstance(table.get("schema"), str):
        table["schema"] = msgspec.to_builtins(load_schema(path.parent / Path(table["schema"]).expanduser()))
    return convert_table(table, RunConfig, path)
