"""What a run leaves for the checks."""

import json
from dataclasses import dataclass
from functools import cached_property
from pathlib import Path

from benchmarks.independent_check.deployment import AGGREGATORS, COORDINATORS
from benchmarks.independent_check.recorder import Event


@dataclass
class Record:
    """What the relay saw, and the lines of each replica's commit log at the end."""

    directory: Path
    real_banks: list[str]
    events: list[Event]
    logs: dict[str, list[str]]

    @cached_property
    def chain(self) -> list[dict]:
        """The records of the longest commit log."""
        return [json.loads(line) for line in max(self.logs.values(), key=len)]

    @cached_property
    def revoked_rounds(self) -> dict[str, int]:
        """For each revoked member, the latest committed round when `revoke` had returned."""
        return {event["node"]: event["round"] for event in self.select_events("revocation")}

    @cached_property
    def server_paths(self) -> list[Path]:
        """A file with all plaintext that banks sent, and each file of each server. A blob is listed once."""
        paths = [path for name in COORDINATORS + AGGREGATORS for path in self.get_bundle(name).rglob("*")]
        files = {path.name if path.parent.name == "blobs" else path: path for path in paths if path.is_file()}
        return [self.directory / "bank-plaintext.bin", *files.values()]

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
