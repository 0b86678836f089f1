"""What a coordinator tells operators about itself."""

from collections.abc import Iterator

from msgspec import Struct
from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily

from fallowmere.protocol.status import LeaderStatus
from fallowmere.replication.replica import ReplicaStatus
from fallowmere.replication.reports import Phase
from fallowmere.runs.requests import ServiceStatus
from fallowmere.transport.telemetry import create_gauge


class CoordinatorStatus(Struct, frozen=True):
    """A replica's health, the open round if it leads, and the training metrics of its latest round.

    Attributes:
        run_conflict: Why the stored run is not the configured one, if it is not.
        service: If it leads, the runs, the schedules, and each model with the versions in the catalog.
    """

    replica: ReplicaStatus
    leader: LeaderStatus | None
    training_metrics: dict[str, float]
    run_conflict: str | None = None
    service: ServiceStatus | None = None


def list_coordinator_metrics(status: CoordinatorStatus) -> Iterator[Metric]:
    """Yield `status` as Prometheus metrics."""
    replica, leader = status.replica, status.leader
    yield create_gauge("committed_round", "The latest committed round known here.", replica.report.head_round)
    yield create_gauge("replica_serving", "1 if the replica votes.", replica.report.phase is Phase.SERVING)
    yield create_gauge("replica_missing_blobs", "Retained blobs yet to fetch.", replica.missing_blob_count)
    yield create_gauge("epoch", "The latest leader epoch.", replica.report.epoch)
    yield create_gauge("is_leader", "1 if the replica leads.", leader is not None)
    training = GaugeMetricFamily("fallowmere_training", "Metrics of the latest round.", labels=["name"])
    for name, value in status.training_metrics.items():
        training.add_metric([name], value)
    yield training
    if leader is None:
        return
    yield create_gauge("aborted_attempts", "Aborted attempts at the open round.", leader.attempt)
    yield create_gauge("live_aggregators", "Aggregators that report.", len(leader.live_aggregators))
    yield create_gauge("quorum", "Contributions that a round needs.", leader.quorum)
    yield create_gauge("budget_bytes", "Bytes that a bank may send in a window.", leader.budget_bytes)
    max_usage = max(leader.usage_by_bank.values(), default=0)
    yield create_gauge("max_budget_usage_bytes", "The busiest bank's bytes in the window.", max_usage)
    banks = GaugeMetricFamily("fallowmere_banks", "Banks by their part in the open round.", labels=["state"])
    banks.add_metric(["contributed"], leader.contributed_count)
    banks.add_metric(["working"], leader.working_count)
    banks.add_metric(["eligible"], leader.eligible_count)
    banks.add_metric(["over_budget"], leader.over_budget_count)
    yield banks
