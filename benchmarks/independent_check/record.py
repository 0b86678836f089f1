"""What a deployment leaves for the checks."""

import json
import tomllib
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from benchmarks.independent_check.deployment import AGGREGATORS, is_record_of
from benchmarks.independent_check.recorder import Event


@dataclass
class Record:
    """What the relay saw, and the lines of each replica's commit log at the end."""

    directory: Path
    real_banks: list[str]
    events: list[Event]
    logs: dict[str, list[str]]

    @cached_property
    def settings(self) -> dict:
        """The operator's `run.toml`."""
        return tomllib.loads((self.directory / "run.toml").read_text())

    @cached_property
    def chain(self) -> list[dict]:
        """The records of the longest commit log."""
        return [json.loads(line) for line in max(self.logs.values(), key=len)]

    @cached_property
    def runs(self) -> dict[str, "RunRecord"]:
        """The part of each run in the log, by its id. The provisioned run is the first."""
        return {
            run: RunRecord(
                self.directory,
                self.real_banks,
                [event for event in self.events if event.get("run", run) == run],
                self.logs,
                run,
            )
            for run in dict.fromkeys(commit["spec_id"] for commit in self.chain)
        }

    @cached_property
    def revoked_indices(self) -> dict[str, int]:
        """For each revoked member, the index of the latest record when `revoke` had returned."""
        return {event["node"]: event["index"] for event in self.select_events("revocation")}

    @cached_property
    def server_paths(self) -> list[Path]:
        """All plaintext that a server sent or received, and each server's files. A blob is listed once."""
        paths = [path for name in [*self.logs, *AGGREGATORS] for path in self.get_bundle(name).rglob("*")]
        files = {path.name if path.parent.name == "blobs" else path: path for path in paths if path.is_file()}
        return [*sorted((self.directory / "traffic").iterdir()), *files.values()]

    def get_bundle(self, name: str) -> Path:
        """Return the bundle of the member `name`."""
        return self.directory / "consortium" / "bundles" / name

    def select_events(self, kind: str, **fields) -> list[Event]:
        """Return the events of `kind` that have the values `fields`, oldest first."""
        return [event for event in self.events if event["kind"] == kind and fields.items() <= event.items()]

    def has_event_between(self, kind: str, node: str, first: Event, second: Event) -> bool:
        """Return whether `node` has an event of `kind` between the events `first` and `second`."""
        return any(
            first["time"] < item["time"] < second["time"] for item in self.select_events(kind, node=node)
        )

    def list_merges(self) -> list[tuple[dict, str, str]]:
        """Return the commit record, bank and digest of each contribution in the chain."""
        return [
            (commit, bank, digest) for commit in self.chain for bank, digest, _ in commit["contributions"]
        ]


@dataclass
class RunRecord(Record):
    """The events about `run` or about no run."""

    run: str

    @cached_property
    def chain(self) -> list[dict]:
        """The records of `run`, by round."""
        lines = max(self.logs.values(), key=len)
        return [json.loads(line) for line in lines if is_record_of(line, self.run)]

    @cached_property
    def spec(self) -> dict:
        """The committed spec."""
        return json.loads(self.chain[0]["spec"])
