"""What an aggregator tells operators about itself."""

from collections.abc import Iterator

from msgspec import Struct
from prometheus_client import Metric
from prometheus_client.core import CounterMetricFamily

from fallowmere.transport.telemetry import create_gauge


class AggregatorStatus(Struct, frozen=True, kw_only=True):
    """An aggregator's health.

    Attributes:
        head_round: The latest committed round that it knows, or -1.
        leader_silence_seconds: The time since its latest directive, or since its start.
        metered_bytes: All bytes that banks have sent to this process.
        suspension: Why it sends its banks to other aggregators, if it does.
        banks_ahead: The highest round of each waiting bank that has seen a later one than `head_round`.
        declined_banks: The waiting banks that have no usable update for the open attempt.
        budget_waits: For each bank that has declined work for lack of budget, the seconds until it has room.
    """

    head_round: int
    leader_silence_seconds: float
    polling_bank_count: int
    metered_bytes: int
    suspension: str | None
    banks_ahead: dict[str, int] = {}
    declined_banks: list[str] = []
    budget_waits: dict[str, float] = {}


def list_aggregator_metrics(status: AggregatorStatus) -> Iterator[Metric]:
    """Yield `status` as Prometheus metrics."""
    yield create_gauge("committed_round", "The latest committed round known here.", status.head_round)
    yield create_gauge(
        "leader_silence_seconds", "Time since the last directive.", status.leader_silence_seconds
    )
    yield create_gauge("polling_banks", "Banks that wait for work.", status.polling_bank_count)
    yield create_gauge("is_suspended", "1 if banks are sent elsewhere.", status.suspension is not None)
    yield CounterMetricFamily("fallowmere_metered_bytes", "Bytes received from banks.", status.metered_bytes)
