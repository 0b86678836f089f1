"""Checks that the run which the replicas store is the one that this coordinator is configured for."""

import asyncio
from contextlib import suppress

from msgspec.structs import replace
from safetensors import SafetensorError

from fallowmere.config import RUN_FILE_NAME, NodeConfig
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.files import write_atomically
from fallowmere.protocol.records import CommitRecord
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.settings import apply_version_one_cohort
from fallowmere.replication.commit_log import has_records
from fallowmere.replication.replica import Replica
from fallowmere.training.blobs import describe_model_differences
from fallowmere.training.descriptions import (
    WARM_START_DIGEST_KEY,
    compute_warm_start_digest,
    describe_differences,
    describe_settings,
)
from fallowmere.training.record_settings import describe_record_differences

# Has the id of the run whose warm start was accepted. Empty until then, if peers supplied the run.
VERIFIED_RUN_FILE_NAME = "warm-start.verified"
POLL_SECONDS = 0.2


class StoredRunCheck:
    """Must be created before `replica` runs.

    A coordinator that started on another run's state exits. One that started empty, and fetched that run from
    its peers, stays a follower: they need it to recover if the operator empties one of them next.

    Attributes:
        conflict: Why this coordinator must not lead, once that is known.
        policy: That of the bundle, with the default cohort size that the stored run began with.
    """

    def __init__(self, node: NodeConfig, replica: Replica) -> None:
        self.conflict: str | None = None
        self.policy = node.run.get_policy()
        self._node = node
        self._replica = replica
        self._had_records = has_records(node.state_directory)
        self._is_checked = False
        self._verified_path = node.state_directory / VERIFIED_RUN_FILE_NAME
        if node.run.training.warm_start and not self._had_records:
            write_atomically(self._verified_path, b"")

    async def check_when_serving(self) -> None:
        """Run `check_head` as soon as the replica has a committed round."""
        await self._replica.wait_for_catch_up()
        if self._replica.head is None:
            self._verified_path.unlink(missing_ok=True)
        while not self._is_checked:
            with suppress(RefusalError):
                await self.check_head(self._replica.head)
            await asyncio.sleep(POLL_SECONDS)

    async def check_head(self, head: CommitRecord | None) -> None:
        """Set `conflict`, or raise `InputError`, if the committed `head` belongs to another run."""
        if head is None or self._is_checked:
            return
        first_record, run = await self._replica.get_record(0), self._node.run
        if first_record.format_version == 1:
            self.policy = replace(
                run, rounds=apply_version_one_cohort(run.rounds, len(run.banks))
            ).get_policy()
        difference = await self._find_difference(first_record, head)
        if cause := difference or await asyncio.to_thread(self._compare_warm_start, first_record, head):
            self.conflict = (
                f"the stored run, at round {head.round}, has other settings than {RUN_FILE_NAME}: "
                f"{cause}. To resume it, restore them. To start the next run, stop all servers, empty "
                "their state directories, and only then start them"
            )
            log_event("stored_run_differs", cause=self.conflict)
            if difference and self._had_records:
                raise InputError(f"{self._node.state_directory}: {self.conflict}")
        self._is_checked = True

    async def _find_difference(self, first_record: CommitRecord, head: CommitRecord) -> str:
        training, schema = self._node.run.training, self._node.run.schema
        if first_record.settings:
            return describe_differences(first_record.settings, describe_settings(training, schema))
        # Records before format version 3 have only a digest of the settings, without `warm_start`.
        if head.model:
            return describe_model_differences(await self._replica.get_blob(head.model), training, schema)
        return describe_record_differences(first_record, head.job, training, schema)

    def _compare_warm_start(self, first_record: CommitRecord, head: CommitRecord) -> str:
        """Compare the file only if this state directory has fetched the run, or first meets it after its end.

        An emptied replica with another file may be meant for the next run. The majority that stored round 0
        always leads, whatever its files have: only that round needs one, and a later export may overwrite it.
        """
        path, expected = self._node.run.training.warm_start, first_record.settings.get(WARM_START_DIGEST_KEY)
        run_id = head.run_id.encode()
        verified_id = self._verified_path.read_bytes() if self._verified_path.exists() else None
        if not (path and expected) or verified_id == run_id:
            return ""
        is_finished = head.model is not None and self.policy.is_final_round(head.round, head.metrics)
        with suppress(OSError, SafetensorError):
            if (is_finished or verified_id is not None) and compute_warm_start_digest(path) != expected:
                return (
                    f"the file {path!r} of training.warm_start has other content than when that run began "
                    "(that run no longer needs it, so you may also move it away and restart this coordinator)"
                )
            write_atomically(self._verified_path, run_id)
        return ""
