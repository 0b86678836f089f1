"""The paths of a local run, shared by the launcher that writes it and the tools that read it."""

from dataclasses import dataclass
from pathlib import Path

from fallowmere.config import RUN_FILE_NAME
from fallowmere.transport.identity import Role


@dataclass(frozen=True)
class RunLayout:
    """The paths in a RUN_DIR."""

    path: Path

    @property
    def config_path(self) -> Path:
        """The configuration with all addresses, as a deployment would have it."""
        return self.path / RUN_FILE_NAME

    @property
    def manifest_path(self) -> Path:
        """What the launcher needs to resume the run."""
        return self.path / "simulation.json"

    @property
    def summary_path(self) -> Path:
        """The result, which exists only while the run is finished."""
        return self.path / "summary.json"

    @property
    def predictions_directory(self) -> Path:
        """One Parquet file for each bank that has a test table."""
        return self.path / "predictions"

    @property
    def log_directory(self) -> Path:
        """The standard output and error of each process."""
        return self.path / "logs"

    @property
    def scoring_locks_directory(self) -> Path:
        """The lock files that limit how many banks score at once."""
        return self.path / ".locks"

    @property
    def witnesses_directory(self) -> Path:
        """The coordinators' witness files, while no process runs."""
        return self.path / ".witnesses"

    @property
    def faults_directory(self) -> Path:
        """The records of injected faults and of proxied traffic."""
        return self.path / "faults"

    def get_role_directory(self, role: Role) -> Path:
        """Return the parent of the state directories of all nodes with `role`."""
        return self.path / f"{role}s"

    def get_state_directory(self, role: Role, name: str) -> Path:
        """Return the state directory of the node `name`."""
        return self.get_role_directory(role) / name
