"""What a coordinator tells operators about itself."""

from collections.abc import Iterator

from msgspec import Struct
from prometheus_client import Metric
from prometheus_client.core import GaugeMetricFamily

from fallowmere.protocol.status import LeaderStatus, SchedulerStatus
from fallowmere.replication.replica import ReplicaStatus
from fallowmere.replication.reports import Phase
from fallowmere.runs.requests import ServiceStatus
from fallowmere.runs.status import RunStatus
from fallowmere.transport.telemetry import create_gauge


class CoordinatorStatus(Struct, frozen=True):
    """A replica's health, the open rounds if it leads, and the training metrics of its latest round.

    Attributes:
        leader: The open round of the provisioned run, unless that is paused, cancelled or failed.
        run_conflict: Why the stored run is not the configured one, if it is not.
        service: If it leads, the runs, the schedules, and each model with the versions in the catalog.
        scheduler: Set if and only if it leads.
        leaders: The open round of each other running run, by id.
        head_rounds: The latest committed round here of the first and of the latest runs, by id, oldest first.
    """

    replica: ReplicaStatus
    leader: LeaderStatus | None
    training_metrics: dict[str, float]
    run_conflict: str | None = None
    service: ServiceStatus | None = None
    scheduler: SchedulerStatus | None = None
    leaders: dict[str, LeaderStatus] = {}
    head_rounds: dict[str, int] = {}


def list_coordinator_metrics(status: CoordinatorStatus) -> Iterator[Metric]:
    """Yield `status` as Prometheus metrics."""
    replica, scheduler = status.replica, status.scheduler
    committed_round = next(reversed(status.head_rounds.values()), -1)
    yield create_gauge("committed_round", "The latest run's latest committed round here.", committed_round)
    yield create_gauge("replica_serving", "1 if the replica votes.", replica.report.phase is Phase.SERVING)
    yield create_gauge("replica_missing_blobs", "Retained blobs yet to fetch.", replica.missing_blob_count)
    yield create_gauge("replica_unverified", "Old records and blobs yet to verify.", replica.unverified_count)
    yield create_gauge("epoch", "The latest leader epoch.", replica.report.epoch)
    yield create_gauge("is_leader", "1 if the replica leads.", scheduler is not None)
    training = GaugeMetricFamily("fallowmere_training", "Metrics of the latest round.", labels=["name"])
    for name, value in status.training_metrics.items():
        training.add_metric([name], value)
    yield training
    if scheduler is None:
        return
    yield create_gauge("live_aggregators", "Aggregators that report.", len(scheduler.live_aggregators))
    yield create_gauge("budget_bytes", "Bytes that a bank may send in a window.", scheduler.budget_bytes)
    max_usage = max(scheduler.usage_by_bank.values(), default=0)
    yield create_gauge("max_budget_usage_bytes", "The busiest bank's bytes in the window.", max_usage)
    if status.service is not None:
        yield from _list_service_metrics(status.service)
    if leader := next(reversed(status.leaders.values()), status.leader):
        yield from _list_round_metrics(leader)


def _list_service_metrics(service: ServiceStatus) -> Iterator[Metric]:
    runs = GaugeMetricFamily("fallowmere_runs", "The listed runs by status.", labels=["status"])
    for run_status in RunStatus:
        runs.add_metric([run_status], sum(entry.status is run_status for entry in service.runs))
    yield runs
    times = GaugeMetricFamily(
        "fallowmere_current_version_time_seconds",
        "When each model's current version was committed.",
        labels=["name"],
    )
    for series in service.models:
        times.add_metric([series.name], series.get_version(series.promotions[-1]).time)
    yield times


def _list_round_metrics(leader: LeaderStatus) -> Iterator[Metric]:
    yield create_gauge("aborted_attempts", "Aborted attempts at the open round.", leader.attempt)
    yield create_gauge("quorum", "Contributions that a round needs.", leader.quorum)
    banks = GaugeMetricFamily("fallowmere_banks", "Banks by their part in the open round.", labels=["state"])
    banks.add_metric(["contributed"], leader.contributed_count)
    banks.add_metric(["working"], leader.working_count)
    banks.add_metric(["eligible"], leader.eligible_count)
    banks.add_metric(["over_budget"], leader.over_budget_count)
    yield banks
