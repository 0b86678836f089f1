"""How a local run reports its progress."""

from fallowmere.protocol.records import CommitRecord


class ProgressListener:
    """Ignores everything. Subclass it to follow a run; its methods must not block."""

    def report_message(self, message: str) -> None:
        """Receive one line on a stage of the run, or on a crashed process."""

    def report_commit(self, record: CommitRecord, round_count: int | None) -> None:
        """Receive each committed round, out of `round_count`, which is None if the run stops by itself."""
