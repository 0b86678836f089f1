"""Starts a `Term` each time this replica becomes the leader."""

import asyncio
import random
import time

import aiohttp

from fallowmere.concurrency import Signal, wait_for_event
from fallowmere.config import RunConfig
from fallowmere.coordinator.committer import Committer
from fallowmere.coordinator.keys import read_ledger, read_revoked_serials
from fallowmere.coordinator.status import CoordinatorStatus
from fallowmere.coordinator.term import Term
from fallowmere.events import log_event
from fallowmere.protocol.leader import Leader
from fallowmere.protocol.refusals import RefusalError
from fallowmere.protocol.settings import Policy
from fallowmere.replication.leadership import Leadership, LeadershipLostError
from fallowmere.replication.replica import Replica
from fallowmere.training.server import ServerTrainer

TAKEOVER_RETRY_SECONDS = 1.0


class Election:
    """Holds the current term, if this replica leads."""

    def __init__(
        self,
        run: RunConfig,
        policy: Policy,
        replica: Replica,
        session: aiohttp.ClientSession,
    ) -> None:
        self.term: Term | None = None
        self._run = run
        self._policy = policy
        self._replica = replica
        self._session = session
        self._trainer = ServerTrainer(run.training, run.schema)
        self._term_starts = Signal()

    async def run(self) -> None:
        """Lead whenever elected, until cancelled."""
        while True:
            leadership = await self._replica.wait_for_leadership()
            try:
                self.term = await self._create_term(leadership)
                self._term_starts.notify()
                await self.term.run()
            except LeadershipLostError as error:
                log_event("term_ended", epoch=leadership.epoch, cause=str(error))
            except RefusalError as error:
                # No reachable replica has an intact copy of the latest state at the moment.
                log_event("takeover_failed", epoch=leadership.epoch, cause=str(error))
                await asyncio.sleep(TAKEOVER_RETRY_SECONDS)
            finally:
                self.term = None

    async def wait_for_term(self, timeout_seconds: float) -> Term | None:
        """Return the current term, or `None` if none starts within `timeout_seconds`."""
        if self.term is None:
            await wait_for_event(self._term_starts.next_change, timeout_seconds)
        return self.term

    def get_status(self) -> CoordinatorStatus:
        """Return this coordinator's health."""
        head = self._replica.head
        leader = self.term.leader.get_status(time.monotonic()) if self.term else None
        return CoordinatorStatus(self._replica.get_status(), leader, head.metrics if head else {})

    async def _create_term(self, leadership: Leadership) -> Term:
        committer = Committer(self._policy, self._trainer, self._replica, leadership)
        head = await committer.load_head()
        entries = await read_ledger(leadership)
        revoked_serials = await read_revoked_serials(leadership)
        # Replaying a long ledger would block the event loop.
        leader = await asyncio.to_thread(
            Leader,
            self._policy,
            epoch=leadership.epoch,
            head=head,
            entries=entries,
            parents=self._run.parents,
            rng=random.Random(),
            now=time.monotonic(),
        )
        leader.revoked_serials = frozenset(revoked_serials)
        log_event("term_started", epoch=leadership.epoch, round=leader.round)
        return Term(leader, leadership, committer, self._session, self._run.aggregator_urls)
