"""Compares a coordinator's `training.warm_start` file with the parent digest of a spec.

A run's id covers only the path of that file, which a later export may overwrite (journal/run-specs.md).
"""

from pathlib import Path

from fallowmere.errors import InputError
from fallowmere.files import write_atomically
from fallowmere.protocol.records import CommitRecord
from fallowmere.runs.spec import RunSpec
from fallowmere.training.descriptions import find_warm_start_digest

# Has the `run_id` for which the file was accepted. Empty until then, if peers supplied the run.
VERIFIED_RUN_FILE_NAME = "warm-start.verified"


def verify_parent_digest(spec: RunSpec) -> str | None:
    """Return the digest of the file that round 0 will read. Raise `InputError` if `spec` has another."""
    path = spec.training.warm_start
    digest = find_warm_start_digest(path) if path else None
    if digest and spec.parent_digest not in (None, digest):
        raise InputError(
            f"the file {path!r} of training.warm_start has other content than when the run was provisioned. "
            "Copy the operator's file to this coordinator, or run `fallowmere provision` again with this "
            "file and copy the bundles"
        )
    return digest


class FetchedParentCheck:
    """An emptied replica with another file at `path` may be meant for the next run, and must not lead.

    The majority that stored round 0 always leads, whatever its files have.
    """

    def __init__(self, state_directory: Path, path: str | None, has_records: bool) -> None:
        self._path = path
        self._verified_path = state_directory / VERIFIED_RUN_FILE_NAME
        if path and not has_records:
            write_atomically(self._verified_path, b"")

    def record_empty_history(self) -> None:
        """Declare that this replica has caught up before round 0."""
        self._verified_path.unlink(missing_ok=True)

    def describe_difference(self, head: CommitRecord, parent_digest: str | None, is_finished: bool) -> str:
        """Compare the file if this replica fetched the run of `head`, or first meets it after its end."""
        run_id = head.run_id.encode()
        verified_id = self._verified_path.read_bytes() if self._verified_path.exists() else None
        if not (self._path and parent_digest) or verified_id == run_id:
            return ""
        if is_finished or verified_id is not None:
            if (digest := find_warm_start_digest(self._path)) is None:
                return ""
            if digest != parent_digest:
                return (
                    f"the file {self._path!r} of training.warm_start has other content than when that run "
                    "began (that run no longer needs it, so you may also move it away and restart this "
                    "coordinator)"
                )
        write_atomically(self._verified_path, run_id)
        return ""
