"""Starts an `EpochRunner` each time this replica becomes the leader."""

import asyncio
import random
from contextlib import suppress
from functools import partial

import aiohttp

from fallowmere.concurrency import Signal, get_loop_time, open_task_group, wait_for_event
from fallowmere.config import NodeConfig
from fallowmere.coordinator.committer import Committer
from fallowmere.coordinator.epoch import EpochRunner, create_leader
from fallowmere.coordinator.proofs import create_signer
from fallowmere.coordinator.status import CoordinatorStatus
from fallowmere.coordinator.stored_run import StoredRunCheck
from fallowmere.coordinator.sums import collect_total
from fallowmere.events import log_event
from fallowmere.protocol.leader import Leader
from fallowmere.protocol.records import RunIdentity
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.settings import Policy
from fallowmere.replication.leadership import Leadership, LeadershipLostError
from fallowmere.replication.replica import Replica
from fallowmere.training.server import ServerTrainer

TAKEOVER_RETRY_SECONDS = 1.0
# A new leader looks for each bank's last merged round in this many latest rounds.
MAX_SCANNED_ROUND_COUNT = 1000


class Election:
    """Holds the runner of the current epoch, if this replica leads."""

    def __init__(
        self, node: NodeConfig, policy: Policy, replica: Replica, session: aiohttp.ClientSession
    ) -> None:
        self.node = node
        self.runner: EpochRunner | None = None
        self.stored_run = StoredRunCheck(node, replica)
        self._policy = policy
        self._replica = replica
        self._fetch_total = partial(collect_total, session, node.run.aggregator_urls)
        self._trainer = ServerTrainer(node.run.training, node.run.schema, round_count=policy.round_count)
        self._trainer.conversion_budget_bytes = policy.budget_bytes
        self._epoch_starts = Signal()
        self._started_at = get_loop_time()

    async def run(self) -> None:
        """Lead whenever elected, until cancelled."""
        while True:
            leadership = await self._replica.wait_for_leadership()
            try:
                await self.stored_run.check_head(head := await leadership.read_head())
                if self.stored_run.conflict:
                    leadership.resign("the stored run is not the configured one")
                    continue
                self.runner = await self._create_runner(
                    leadership, await self.stored_run.create_identity(head)
                )
                self._epoch_starts.notify()
                async with open_task_group() as group:
                    group.create_task(self._load_last_merged_rounds(self.runner.leader))
                    await self.runner.run()
            except LeadershipLostError as error:
                log_event("term_ended", epoch=leadership.epoch, cause=str(error))
            except RefusalError as error:
                # No reachable replica has an intact copy of the latest state at the moment.
                log_event("takeover_failed", epoch=leadership.epoch, cause=str(error))
                await asyncio.sleep(TAKEOVER_RETRY_SECONDS)
            finally:
                self.runner = None

    async def wait_for_runner(self, timeout_seconds: float) -> EpochRunner | None:
        """Return the current runner, or `None` if no epoch starts here within `timeout_seconds`."""
        self._replica.observe_aggregator()
        if self.runner is None:
            await wait_for_event(self._epoch_starts.next_change, timeout_seconds)
        return self.runner

    def get_status(self) -> CoordinatorStatus:
        """Return this coordinator's health."""
        head = self._replica.head
        leader = self.runner.leader.get_status(get_loop_time(), self.node.run.banks) if self.runner else None
        metrics = head.metrics if head else {}
        return CoordinatorStatus(self._replica.get_status(), leader, metrics, self.stored_run.conflict)

    async def _create_runner(self, leadership: Leadership, identity: RunIdentity) -> EpochRunner:
        policy = self.stored_run.policy
        self._trainer.key_fingerprint = self.stored_run.committed_key_fingerprint
        committer = Committer(policy, self._trainer, self._replica, leadership, identity)
        revocations = self.node.revocations
        leader = await create_leader(
            policy, self.node.run.parents, leadership, committer, revocations.serials, random.Random()
        )
        leader.observe_process_start(self._started_at)
        revocations.add(leader.revoked_serials)
        # Event format 1 calls an epoch a term.
        log_event("term_started", epoch=leadership.epoch, round=leader.round)
        signer = create_signer(self.node, self.stored_run)
        return EpochRunner(leader, leadership, committer, self._fetch_total, signer.sign_record)

    async def _load_last_merged_rounds(self, leader: Leader) -> None:
        """Complete `leader.last_merged_rounds` from earlier epochs' records."""
        with suppress(RefusalError):
            for round_number in range(leader.head.round, 0, -1)[:MAX_SCANNED_ROUND_COUNT]:
                if len(leader.last_merged_rounds) >= self._policy.bank_count:
                    return
                record = await self._replica.get_record(round_number)
                for contribution in () if record.is_skipped else record.contributions:
                    leader.last_merged_rounds.setdefault(contribution.bank, round_number)
                await asyncio.sleep(0)
