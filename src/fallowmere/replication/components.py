"""Connects the parts of the replication core to each other and to an `Environment`."""

from fallowmere.concurrency import Signal, open_task_group
from fallowmere.replication.election.campaign import Campaign
from fallowmere.replication.health import HealthMonitor
from fallowmere.replication.leadership import Leadership
from fallowmere.replication.peers import Peers
from fallowmere.replication.ports import Environment
from fallowmere.replication.recovery.supervisor import Supervisor
from fallowmere.replication.reports import Phase, ReplicaReport
from fallowmere.replication.service import PeerService
from fallowmere.replication.sync.archive_check import ArchiveCheck
from fallowmere.replication.sync.blobs import Blobs
from fallowmere.replication.sync.history import History
from fallowmere.replication.sync.snapshots import Snapshots
from fallowmere.replication.sync.values import Values


class ReplicaComponents:
    """The parts of a running replica. Each announces its changes on `signal`."""

    def __init__(self, environment: Environment, signal: Signal) -> None:
        self._environment = environment
        self._signal = signal
        self.peers = Peers(environment, signal)
        self.monitor = HealthMonitor(environment, self.peers, signal)
        self.history = History(environment, self.peers, signal)
        self.blobs = Blobs(self.history, self.peers, signal)
        self.values = Values(environment.storage, self.blobs, self.peers)
        self.archive_check = ArchiveCheck(self.history, self.blobs, self.peers)
        self.snapshots = Snapshots(environment, self.blobs, signal)
        self.supervisor = Supervisor(
            environment,
            self.history,
            self.blobs,
            self.values,
            self.archive_check,
            self.peers,
            signal,
            self.get_report,
        )
        self.campaign = Campaign(
            self.peers, self.monitor, self.supervisor.raft, signal, self.get_report, self._create_leadership
        )
        self.service = PeerService(
            self.history, self.blobs, self.values, self.peers, self.monitor, signal, self.get_report
        )

    async def run(self) -> None:
        """Run every background task until one fails."""
        async with open_task_group() as tasks:
            for coroutine in (
                self._environment.storage.raise_on_failure(),
                *(self.peers.poll_reports(name, self._is_idle) for name in self.peers.names),
                self.peers.detect_failures(),
                self.monitor.sample_health(self._is_leading),
                self.monitor.answer_probes(),
                self.supervisor.run(),
                self.supervisor.skip_idle_seeds(),
                self.campaign.run(),
                self.campaign.track_stability(),
                self.campaign.expire_aggregators(),
                self.history.follow_commits(),
                self.blobs.maintain_blobs(),
                self.blobs.scrub_blobs(),
                self.archive_check.repair_records(),
                self.snapshots.write_snapshots(),
            ):
                tasks.create_task(coroutine)

    def get_report(self) -> ReplicaReport:
        """Return this replica's current report."""
        storage = self._environment.storage
        state, tail, is_leading = storage.state, storage.log.tail, self._is_leading()
        return ReplicaReport(
            name=self._environment.name,
            replica_names=self.peers.replica_names,
            etcd_version=self._environment.etcd.version,
            phase=self.supervisor.phase,
            is_trusted=self.supervisor.is_trusted,
            is_forced=self.history.is_forced,
            is_damaged=self.supervisor.is_damaged,
            is_disk_stalled=storage.is_stalled,
            unjoinable_generation=self.supervisor.unjoinable_generation,
            followed_name=self.supervisor.find_followed_name(),
            lineage=storage.lineage,
            promised_generation=state.promised_generation,
            watermark=state.watermark,
            has_staged_write=state.has_staged_write,
            resident_digests=self.history.resident_digests,
            is_copy=self.history.is_copy,
            summary=state.summary,
            origin=self.history.origin,
            head_round=tail.index,
            head_digest=tail.digest,
            verified_head=self.history.verified_head,
            forked_names=self.history.list_forked_names(),
            epoch=self.history.position.epoch,
            resigned_epoch=self.campaign.resigned_epoch,
            is_leading=is_leading,
            sees_leader=is_leading or any(report.is_leading for report in self.peers.reports.values()),
            aggregator_distance=self.campaign.aggregator_distance,
            is_etcd_leader=self.supervisor.raft.is_leader,
            sees_etcd_leader=self.supervisor.raft.sees_leader,
            raft_term=self.supervisor.raft.term,
            is_stable=self.campaign.is_stable,
            successor=self.campaign.successor,
            health=self.monitor.health,
            probe_request=self.campaign.probe_request,
            probe_result=self.monitor.probe_result,
        )

    def _is_leading(self) -> bool:
        leadership = self.campaign.leadership
        return leadership is not None and leadership.loss_reason is None

    def _is_idle(self) -> bool:
        """Return whether no start, election or handover waits for fresh reports."""
        own = self.get_report()
        is_handover_near = any(
            item.probe_request or item.successor for item in (own, *self.peers.reports.values())
        )
        return (
            own.phase is Phase.SERVING and own.sees_leader and own.sees_etcd_leader and not is_handover_near
        )

    def _create_leadership(self) -> Leadership:
        name = self._environment.name
        client = self._environment.etcd.get_client(name)
        return Leadership(
            name, client, self.history, self.blobs, self.values, self.peers, self.monitor, self._signal
        )
