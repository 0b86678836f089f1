"""What an aggregator tells operators about itself."""

from collections.abc import Iterator

from msgspec import Struct
from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily, GaugeMetricFamily

from fallowmere.transport.telemetry import create_gauge


class CollectorStatus(Struct, frozen=True, kw_only=True):
    """One run at an aggregator.

    Attributes:
        head_round: The latest committed round that it knows, or -1.
        polling_bank_count: The banks that wait for work of this run.
        banks_ahead: The highest round of each waiting bank that has seen a later one than `head_round`.
        declined_banks: The waiting banks that have no usable update for the open attempt.
    """

    head_round: int
    polling_bank_count: int
    banks_ahead: dict[str, int] = {}
    declined_banks: list[str] = []


class AggregatorStatus(Struct, frozen=True, kw_only=True):
    """An aggregator's health.

    Attributes:
        has_directive: It has followed a directive since its start.
        head_round: The latest committed round of the run that advanced last, or -1.
        leader_silence_seconds: The time since its latest directive, or since its start.
        polling_bank_count: The banks that have joined, with or without a run.
        metered_bytes: All bytes that banks have sent to this process.
        suspension: Why it sends its banks to other aggregators, if it does.
        budget_waits: For each bank that has declined work for lack of budget, the seconds until it has room.
        runs: The running runs.
    """

    has_directive: bool
    head_round: int
    leader_silence_seconds: float
    polling_bank_count: int
    metered_bytes: int
    suspension: str | None
    budget_waits: dict[str, float] = {}
    runs: dict[str, CollectorStatus] = {}


def list_aggregator_metrics(status: AggregatorStatus) -> Iterator[Metric]:
    """Yield `status` as Prometheus metrics."""
    yield create_gauge("committed_round", "The latest committed round known here.", status.head_round)
    rounds = GaugeMetricFamily("fallowmere_run_round", "The latest round of a running run.", labels=["run"])
    for run, collector in status.runs.items():
        rounds.add_metric([run], collector.head_round)
    yield rounds
    yield create_gauge(
        "leader_silence_seconds", "Time since the last directive.", status.leader_silence_seconds
    )
    yield create_gauge("polling_banks", "Banks that wait for work.", status.polling_bank_count)
    yield create_gauge("is_suspended", "1 if banks are sent elsewhere.", status.suspension is not None)
    yield CounterMetricFamily("fallowmere_metered_bytes", "Bytes received from banks.", status.metered_bytes)
