"""Builds what the leader needs to execute a stored run: its trainer, its committer and its round 0."""

import asyncio
from collections.abc import Callable, Mapping, Sequence
from dataclasses import dataclass
from functools import partial
from importlib.metadata import version

from msgspec.structs import replace

from fallowmere.config import NodeConfig
from fallowmere.coordinator.absent_banks import AbsenceCheck
from fallowmere.coordinator.committer import Committer
from fallowmere.coordinator.crash_guard import guard_trainer
from fallowmere.coordinator.keys import read_revoked_serials
from fallowmere.coordinator.masking.epoch_masking import EpochMasking
from fallowmere.coordinator.run_store import RunStore
from fallowmere.coordinator.stored_run import StoredRunCheck, draw_stream
from fallowmere.errors import FallowmereError
from fallowmere.hashing import Buffer
from fallowmere.protocol.records import CommitRecord, RunIdentity
from fallowmere.protocol.settings import Policy, RetentionSettings, count_rounds
from fallowmere.replication.leadership import Commit, Leadership
from fallowmere.replication.replica import Replica
from fallowmere.runs.budgets import check_histogram_size
from fallowmere.runs.entries import RunEntry
from fallowmere.runs.lifecycle import import_run, record_commit, resolve_parent
from fallowmere.runs.parents import adapt_parent, inherit_split
from fallowmere.runs.requests import SubmitRun
from fallowmere.runs.spec import RunSpec, decode_spec, encode_spec, resolve_run_policy
from fallowmere.runs.stages import resolve_stages
from fallowmere.runs.state import ServiceState
from fallowmere.runs.status import RunStatus
from fallowmere.runs.submissions import check_spec, inherit_key
from fallowmere.stages.states import TREE_STAGE, EncodingState
from fallowmere.training.descriptions import compute_tensor_digest
from fallowmere.training.job import create_learner, is_large_consortium
from fallowmere.training.server import ServerTrainer
from fallowmere.training.warm_start import check_parent_blob, read_parent

# Read at the start, because an upgrade may replace the files while this process runs.
RELEASE = version("fallowmere")


@dataclass(frozen=True)
class EpochResources:
    """What the runs of one epoch share. `plan_budget` returns the bytes for which a new run plans."""

    leadership: Leadership
    store: RunStore
    masking: EpochMasking
    plan_budget: Callable[[Policy], int]


class _StoreLog:
    """Commits round 0, and each round with a model, in one write with its effect on the `RunStore`."""

    def __init__(self, leadership: Leadership, store: RunStore, policy: Policy) -> None:
        self._policy = policy
        self.epoch = leadership.epoch
        self._leadership = leadership
        self._store = store

    async def commit_round(
        self,
        body: CommitRecord,
        blobs: Mapping[str, Buffer],
        puts: Mapping[str, bytes],
        deletes: Sequence[str],
    ) -> Commit:
        async def write_record(state_puts: Mapping[str, bytes], state_deletes: Sequence[str]) -> Commit:
            return await self._leadership.commit_round(
                body, blobs, {**puts, **state_puts}, [*deletes, *state_deletes]
            )

        if body.round > 0 and body.model is None:
            return await write_record({}, ())
        is_interim = not self._policy.is_final_round(body.round, body.metrics)
        return await self._store.write_change(partial(_apply_record, body, is_interim), write_record)


def _apply_record(record: CommitRecord, is_interim: bool, state: ServiceState) -> ServiceState:
    if not state.runs:
        return import_run(record.spec, record, RELEASE)
    return record_commit(state, record.spec_id, record, RELEASE, is_interim)


class RunFactory:
    """Outlives the epochs, so that the provisioned run's trainer is built once, when the process starts."""

    def __init__(self, node: NodeConfig, replica: Replica, stored_run: StoredRunCheck) -> None:
        self.stored_run = stored_run
        self._node = node
        self._replica = replica
        self._provisioned_trainer = self._create_trainer(resolve_stages(stored_run.spec))

    @property
    def retention(self) -> RetentionSettings:
        """The `[retention]` of this coordinator's bundle."""
        return self._node.run.retention

    def get_policy(self, spec: RunSpec) -> Policy:
        """Return the policy of `spec`. The provisioned run follows the `[rounds]` of the bundle."""
        if spec.id == self.stored_run.spec.id:
            return self.stored_run.policy
        return resolve_run_policy(spec, self._node.run.budget, len(self._node.run.banks))

    async def complete_submission(self, request: SubmitRun, state: ServiceState) -> RunSpec:
        """Return the spec of `request` with its stages, or raise `InputError`, also about its parent."""
        check_spec(request.spec, self._node.run.training.model)
        spec = await asyncio.to_thread(resolve_stages, request.spec)
        trainer = await asyncio.to_thread(self._create_trainer, spec)
        resolved = resolve_parent(state, spec, request.parent)[0]
        if request.parent_run and (stream := state.get_run(request.parent_run).stream) is not None:
            parent_round = self._replica.get_head_round(stream)
            resolved = replace(resolved, parent_run=request.parent_run, parent_round=parent_round)
        if (blob := await self._read_parent(resolved, state)) is not None:
            schema = await asyncio.to_thread(inherit_split, spec.schema, blob)
            blob = await asyncio.to_thread(adapt_parent, blob, schema)
            await asyncio.to_thread(check_parent_blob, blob, spec.training, schema)
        else:
            policy = self.get_policy(spec)
            await asyncio.to_thread(
                check_histogram_size,
                policy,
                len(spec.schema.numeric),
                lambda: trainer.create_initial_round(policy.budget_bytes).layout,
            )
        return spec

    async def create_committer(
        self, spec: RunSpec, identity: RunIdentity, epoch: EpochResources
    ) -> Committer:
        """Return a committer of the run `spec`, with no state loaded."""
        trainer = await self._get_trainer(spec)
        has_trees = any(stage.name == TREE_STAGE for stage in spec.stages)
        return Committer(
            self.get_policy(spec),
            trainer,
            self._replica,
            _StoreLog(epoch.leadership, epoch.store, self.get_policy(spec)),
            identity,
            epoch.masking,
            self.retention.payloads,
            lambda: has_trees and spec.name not in epoch.store.state.models,
            AbsenceCheck(
                spec.id,
                lambda: epoch.store.state,
                self._replica.get_record,
                partial(read_revoked_serials, epoch.leadership),
            ),
        )

    async def load_run(self, entry: RunEntry, epoch: EpochResources) -> tuple[Committer, CommitRecord]:
        """Return the committer and the head of `entry`, after committing its round 0 if it has none.

        Raises:
            RefusalError: No reachable replica has an intact copy of a blob at the moment.
        """
        state = epoch.store.state
        if entry.stream is None:
            committer, head = await self._begin_run(entry, epoch)
        else:
            identity = RunIdentity(entry.stream, entry.id, state.specs[entry.spec_digest])
            committer = await self.create_committer(state.get_spec(entry), identity, epoch)
            head = await epoch.leadership.read_head(entry.stream)
            if entry.status is RunStatus.FINISHED and entry.failure:
                # Its extension was refused.
                committer.policy = replace(
                    committer.policy, round_count=count_rounds(head.round, head.metrics)
                )
        if head.model is None or not committer.policy.is_final_round(head.round, head.metrics):
            await committer.load_state(head)
            if entry.sequence:
                self._check_census_key(entry.id, committer, epoch.store.state)
        return committer, head

    def _inherit_key(self, entry: RunEntry, state: ServiceState) -> RunSpec:
        """The key is that of the present bundle, which may be newer than a schedule."""
        # An entry of an earlier release lacks the bundle's key.
        if (fingerprint := entry.bundle_key_fingerprint) is None:
            fingerprint = self.stored_run.committed_key_fingerprint
        return inherit_key(state.get_spec(entry), self.stored_run.spec, fingerprint)

    def _check_census_key(self, run: str, committer: Committer, state: ServiceState) -> None:
        """Raise `FallowmereError` if the submitted `run` has yet to take its census under a replaced key."""
        entry = state.runs[run]
        expected = state.get_spec(entry).key_fingerprint
        present = self._inherit_key(entry, state).key_fingerprint
        if expected is None or present in (None, expected):
            return
        if committer.stage_name == EncodingState.__struct_config__.tag:
            raise FallowmereError(
                f"it began under the category key {expected:08x}, which {present:08x} replaced before its "
                "census. Submit it again; a schedule goes on with its next period"
            )

    async def _begin_run(self, entry: RunEntry, epoch: EpochResources) -> tuple[Committer, CommitRecord]:
        state = epoch.store.state
        spec = self._inherit_key(entry, state)
        baseline = await self._replica.get_blob(spec.baseline_model) if spec.baseline_model else None
        parent = await self._read_parent(spec, state)
        spec = replace(spec, schema=await asyncio.to_thread(inherit_split, spec.schema, parent or baseline))
        if parent is not None:
            spec = replace(spec, parent_digest=await asyncio.to_thread(_compute_export_digest, spec, parent))
            # If the banks have an undeclared key of their own, every parent's differs from the expected one.
            has_new_key = spec.is_key_declared or spec.key_fingerprint != await self._read_parent_key(
                entry, state
            )
            new_key_fingerprint = spec.key_fingerprint if has_new_key else None
            parent = await asyncio.to_thread(adapt_parent, parent, spec.schema, new_key_fingerprint)
        committer = await self.create_committer(
            spec, RunIdentity(draw_stream(), spec.id, encode_spec(spec)), epoch
        )
        return committer, await committer.commit_initial_round(
            epoch.plan_budget(committer.policy), parent=parent, baseline=baseline
        )

    async def _get_trainer(self, spec: RunSpec) -> ServerTrainer:
        if spec.id == self.stored_run.spec.id:
            self._provisioned_trainer.key_fingerprint = self.stored_run.committed_key_fingerprint
            return self._provisioned_trainer
        return await asyncio.to_thread(self._create_trainer, spec)

    async def _read_parent_key(self, entry: RunEntry, state: ServiceState) -> int | None:
        """Return the fingerprint with which the parent's run began. An imported run has not recorded it."""
        if entry.parent_run is not None:
            stream = state.get_run(entry.parent_run).stream
        else:
            assert entry.parent_version is not None
            stream = state.get_series(entry.name).get_version(entry.parent_version).stream
        assert stream is not None
        text = (await self._replica.get_record(stream, 0)).spec
        return decode_spec(text).key_fingerprint if text else None

    async def _read_parent(self, spec: RunSpec, state: ServiceState) -> Buffer | None:
        if spec.parent_run is None or spec.parent_round is None:
            return await self._replica.get_blob(spec.parent_model) if spec.parent_model else None
        entry = state.get_run(spec.parent_run)
        assert entry.stream is not None
        record = await self._replica.get_record(entry.stream, spec.parent_round)
        if record.model is not None:
            return await self._replica.get_blob(record.model)
        trainer = await self._get_trainer(state.get_spec(entry))
        chain = await self._replica.read_state_chain(entry.stream, spec.parent_round)
        return await asyncio.to_thread(lambda: trainer.export_model(trainer.load_state(chain)))

    def _create_trainer(self, spec: RunSpec) -> ServerTrainer:
        policy = self.get_policy(spec)
        is_large = is_large_consortium(policy.bank_count, policy.cohort_size, policy.budget_bytes)
        trainer = ServerTrainer(
            spec.training,
            spec.schema,
            create_learner(spec.training, spec.schema, is_large),
            round_count=policy.round_count,
            masked_stages=[stage.name for stage in spec.stages if stage.aggregation == "masked"],
            cohort_size=policy.cohort_size,
        )
        trainer.conversion_budget_bytes = policy.budget_bytes
        trainer.key_fingerprint = spec.key_fingerprint
        return guard_trainer(trainer, self._node.state_directory, spec.id)


def _compute_export_digest(spec: RunSpec, blob: Buffer) -> str:
    """Return the `tensor_digest` that a coordinator's export of the parent `blob` has."""
    parent = read_parent(spec.training, blob)
    assert parent is not None
    return compute_tensor_digest(parent.file.tensors)
