"""Starts a `RunService` and its `EpochRunner` each time this replica becomes the leader."""

import asyncio
import random
from functools import partial

import aiohttp

from fallowmere.concurrency import Signal, get_loop_time, wait_for_event
from fallowmere.config import NodeConfig
from fallowmere.coordinator.epoch import EpochRunner, create_leader
from fallowmere.coordinator.masking.service import KeyHolderService
from fallowmere.coordinator.operator_requests import summarize_service
from fallowmere.coordinator.run_factory import RunFactory
from fallowmere.coordinator.run_index import RunIndex
from fallowmere.coordinator.service import TAKEOVER_RETRY_SECONDS, RunService
from fallowmere.coordinator.status import CoordinatorStatus
from fallowmere.coordinator.stored_run import StoredRunCheck
from fallowmere.coordinator.sums import collect_total
from fallowmere.events import log_event
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.status import Phase
from fallowmere.replication.leadership import Leadership, LeadershipLostError
from fallowmere.replication.replica import Replica
from fallowmere.transport.signatures import Signer


class Election:
    """Holds the service of the current epoch, if this replica leads."""

    def __init__(
        self, node: NodeConfig, replica: Replica, session: aiohttp.ClientSession, key_holder: KeyHolderService
    ) -> None:
        self.node = node
        self.service: RunService | None = None
        self.stored_run = StoredRunCheck(node, replica)
        self.factory = RunFactory(node, replica, self.stored_run)
        self._signer = Signer(node.credentials)
        self.index = RunIndex(replica, self.stored_run, self._signer)
        self._replica = replica
        self._key_holder = key_holder
        self._fetch_total = partial(collect_total, session, node.run.aggregator_urls)
        self._epoch_starts = Signal()
        self._started_at = get_loop_time()

    @property
    def runner(self) -> EpochRunner | None:
        """The runner of the current epoch, once it has loaded its runs."""
        return self.service.runner if self.service else None

    async def run(self) -> None:
        """Lead whenever elected, until cancelled."""
        while True:
            leadership = await self._replica.wait_for_leadership()
            try:
                await self._lead_epoch(leadership)
            except LeadershipLostError as error:
                log_event("term_ended", epoch=leadership.epoch, cause=str(error))
            except RefusalError as error:
                # No reachable replica has an intact copy of a record or a blob at the moment.
                log_event("takeover_failed", epoch=leadership.epoch, cause=str(error))
                await asyncio.sleep(TAKEOVER_RETRY_SECONDS)
            finally:
                self.service = None

    async def wait_for_runner(self, timeout_seconds: float) -> EpochRunner | None:
        """Return the current runner, or `None` if no epoch starts here within `timeout_seconds`."""
        self._replica.observe_aggregator()
        if self.runner is None:
            await wait_for_event(self._epoch_starts.next_change, timeout_seconds)
        return self.runner

    async def get_status(self) -> CoordinatorStatus:
        """Return this coordinator's health. The rounds go on while the banks are described."""
        provisioned, scheduler, leaders = self.stored_run.spec.id, None, {}
        if runner := self.runner:
            runs = [
                run
                for run, machine in runner.leader.machines.items()
                if run == provisioned or machine.phase is not Phase.FINISHED
            ]
            scan = runner.leader.scan_status(runs, self.node.run.banks)
            while scan.scan_banks(get_loop_time()):  # noqa: ASYNC110 (it yields, and does not poll)
                await asyncio.sleep(0)
            if runner is self.runner:
                scheduler = scan.get_scheduler_status(get_loop_time())
                leaders = {run: scan.get_run_status(run, get_loop_time()) for run in runs}
        head = self._replica.head
        return CoordinatorStatus(
            replica=self._replica.get_status(),
            leader=leaders.pop(provisioned, None),
            training_metrics=head.metrics if head else {},
            run_conflict=self.stored_run.conflict,
            service=summarize_service(self.service) if self.service else None,
            scheduler=scheduler,
            leaders=leaders,
            head_rounds=self.index.list_head_rounds(),
        )

    async def _lead_epoch(self, leadership: Leadership) -> None:
        await self.stored_run.check_first_run()
        if self.stored_run.conflict:
            leadership.resign("the stored run is not the configured one")
            return
        async with self._key_holder.open_epoch(leadership) as masking:
            service = RunService(self.factory, self.index, self._replica, leadership, masking)
            await service.open_store()
            await self.stored_run.check_first_run()
            self.service = service
            await service.run(partial(self._create_runner, service, leadership), self._epoch_starts.notify)

    async def _create_runner(self, service: RunService, leadership: Leadership) -> EpochRunner:
        revocations = self.node.revocations
        leader = await create_leader(
            self.stored_run.policy,
            self.node.run.parents,
            leadership,
            revocations.serials,
            random.Random(),
            self.node.run.banks,
        )
        leader.observe_process_start(self._started_at)
        revocations.add(leader.revoked_serials)
        return EpochRunner(
            leader, leadership, self._fetch_total, lambda: self._signer.sign_catalog(service.catalog)
        )
