"""Checks that the first run which the replicas store is the one that this coordinator is configured for."""

import asyncio
import secrets
from contextlib import suppress

from msgspec.structs import replace

from fallowmere.config import RUN_FILE_NAME, NodeConfig
from fallowmere.coordinator.migration import describe_imported_differences, import_policy
from fallowmere.coordinator.parent_model import FetchedParentCheck, verify_parent_digest
from fallowmere.coordinator.run_store import read_state
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.protocol.records import CommitRecord, RunIdentity
from fallowmere.protocol.refusals import RefusalError
from fallowmere.replication.commit_log import has_records
from fallowmere.replication.replica import Replica
from fallowmere.runs.migration import read_parent_digest
from fallowmere.runs.spec import RunSpec, decode_spec, describe_spec_differences, encode_spec
from fallowmere.runs.stages import resolve_stages
from fallowmere.runs.state import ServiceState

POLL_SECONDS = 0.2


def draw_stream() -> str:
    """Return the `CommitRecord.run_id` of a new execution."""
    return secrets.token_hex(16)


def describe_entry_differences(state: ServiceState, spec: RunSpec) -> str:
    """Return how the first run of `state` differs from `spec`, or ``""``. It may have no run yet."""
    entry = next(iter(state.runs.values()), None)
    return describe_spec_differences(state.get_spec(entry), spec) if entry else ""


def describe_conflict(head: CommitRecord, cause: str) -> str:
    """Return what to do if the stored run with `head` differs from the bundle's by `cause`."""
    return (
        f"the stored run, at round {head.round}, has other settings than {RUN_FILE_NAME}: "
        f"{cause}. To resume it, restore them. `fallowmere run submit` then adds a run. To start the "
        "next run in place of it, stop all servers, empty their state directories, and only then "
        "start them"
    )


class StoredRunCheck:
    """Must be created before `replica` runs.

    A coordinator that started on another run's state exits. One that started empty, and fetched that run from
    its peers, stays a follower: they need it to recover if the operator empties one of them next.

    Attributes:
        conflict: Why this coordinator must not lead, once that is known.
        is_confirmed: Whether the stored run is known to be that of `spec`.
        spec: That of the bundle. Once the run is confirmed or begun, it has the committed parent digest.
        committed_key_fingerprint: The merge uses it and not the bundle's, so that the audit can repeat it.
        policy: That of the bundle, with the default cohort size that the stored run began with.
    """

    def __init__(self, node: NodeConfig, replica: Replica) -> None:
        self.conflict: str | None = None
        self.is_confirmed = False
        self.spec = node.run.get_spec()
        self.committed_key_fingerprint = self.spec.key_fingerprint
        self.policy = node.run.get_policy()
        self._node = node
        self._replica = replica
        self._had_records = has_records(node.state_directory)
        self._parent_check = FetchedParentCheck(
            node.state_directory, node.run.training.warm_start, self._had_records
        )

    @property
    def stream(self) -> str | None:
        """The stream of the provisioned run, which is the first in the log."""
        return next(iter(self._replica.list_streams()), None)

    async def check_when_serving(self) -> None:
        """Run `check_head` as soon as the replica has a committed round."""
        await self._replica.wait_for_catch_up()
        if self._replica.head is None:
            self._parent_check.record_empty_history()
        while not (self.is_confirmed or self.conflict):
            with suppress(RefusalError):
                await self.check_first_run()
            await asyncio.sleep(POLL_SECONDS)

    async def check_first_run(self) -> None:
        """Run `check_head` on the latest record of `stream`, if there is one."""
        if self.stream is not None and not (self.is_confirmed or self.conflict):
            await self.check_head(await self._replica.read_head(self.stream))

    async def check_head(self, head: CommitRecord | None) -> None:
        """Set `conflict`, or raise `InputError`, if the committed `head` belongs to another run."""
        if head is None or self.is_confirmed or self.conflict:
            return
        first_record = await self._replica.get_record(head.run_id, 0)
        self.policy = import_policy(self._node.run, first_record)
        if head.spec_id:
            stored_spec = decode_spec(await self._read_spec(head))
            differences = describe_spec_differences(stored_spec, self.spec)
            parent_digest, self.committed_key_fingerprint = (
                stored_spec.parent_digest,
                stored_spec.key_fingerprint,
            )
        else:
            differences = await describe_imported_differences(self._replica, first_record, head, self.spec)
            # The records of an earlier release have no name, but the entry that has imported them has one.
            differences = differences or describe_entry_differences(
                await read_state(self._replica), self.spec
            )
            parent_digest = read_parent_digest(first_record)
        is_finished = head.model is not None and self.policy.is_final_round(head.round, head.metrics)
        cause = differences or await asyncio.to_thread(
            self._parent_check.describe_difference, head, parent_digest, is_finished
        )
        if not cause:
            self.is_confirmed, self.spec = True, replace(self.spec, parent_digest=parent_digest)
        else:
            self.conflict = describe_conflict(head, cause)
            log_event("stored_run_differs", cause=self.conflict)
            if differences and self._had_records:
                raise InputError(f"{self._node.state_directory}: {self.conflict}")

    async def create_identity(self, head: CommitRecord | None) -> RunIdentity:
        """Return what the next record after `head` stores. Raise `InputError` for another parent model."""
        if head is not None and head.spec_id:
            return RunIdentity(head.run_id, head.spec_id, await self._read_spec(head))
        if head is None:
            parent_digest = await asyncio.to_thread(verify_parent_digest, self._node.run.get_spec())
            self.spec = resolve_stages(replace(self.spec, parent_digest=parent_digest))
        return RunIdentity(head.run_id if head else draw_stream(), self.spec.id, encode_spec(self.spec))

    async def _read_spec(self, head: CommitRecord) -> str:
        """Bisect for the first record with a `spec_id`, which is round 0 unless the run was imported."""
        first_record = await self._replica.get_record(head.run_id, 0)
        lowest_round, record = 1, first_record if first_record.spec else head
        while not record.spec:
            middle = await self._replica.get_record(head.run_id, (lowest_round + record.round) // 2)
            if middle.spec_id:
                record = middle
            else:
                lowest_round = middle.round + 1
        return str(record.spec)
