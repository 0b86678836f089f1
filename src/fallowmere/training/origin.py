"""Which run committed a model, and when."""

from datetime import UTC, datetime

import msgspec


class ModelOrigin(msgspec.Struct, frozen=True):
    """Taken from the run's committed spec and the round's commit record, never from a bundle.

    Attributes:
        parent_digest: The `tensor_digest` of the export that the run began from, if it is known.
        commit_time: The Unix time on the leader's clock.
    """

    run_id: str
    run_name: str
    parent_digest: str | None
    commit_time: float

    def to_metadata(self) -> dict[str, str]:
        """Return the entries for the metadata of an export."""
        return {
            "run_id": self.run_id,
            "run_name": self.run_name,
            "parent_digest": self.parent_digest or "",
            "committed_at": datetime.fromtimestamp(self.commit_time, UTC).isoformat(timespec="seconds"),
        }
