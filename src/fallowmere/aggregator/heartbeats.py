"""How often a bank gets a heartbeat. Their total rate is bounded, because timers go before all sockets."""

import math

# A bank for which a round waits gets heartbeats this often, among up to this many such banks.
ACTIVE_HEARTBEAT_SECONDS = 0.4
ACTIVE_BANKS_PER_INTERVAL = 250
# The others share this rate.
IDLE_HEARTBEATS_PER_SECOND = 120
MAX_HEARTBEAT_SECONDS = 4.0
# With thousands of banks, even that interval would take a third of the event loop.
MAX_IDLE_HEARTBEATS_PER_SECOND = 300
MAX_CROWDED_HEARTBEAT_SECONDS = 15.0


def get_active_interval(active_count: int) -> float:
    """Return the seconds between heartbeats for each of `active_count` banks that rounds wait for."""
    multiple = max(math.ceil(active_count / ACTIVE_BANKS_PER_INTERVAL), 1)
    return min(multiple * ACTIVE_HEARTBEAT_SECONDS, MAX_HEARTBEAT_SECONDS)


def get_idle_interval(connection_count: int) -> float:
    """Return the seconds between heartbeats for an idle bank at an aggregator with `connection_count`."""
    shared_seconds = min(connection_count / IDLE_HEARTBEATS_PER_SECOND, MAX_HEARTBEAT_SECONDS)
    crowded_seconds = connection_count // MAX_IDLE_HEARTBEATS_PER_SECOND
    return min(max(ACTIVE_HEARTBEAT_SECONDS, shared_seconds, crowded_seconds), MAX_CROWDED_HEARTBEAT_SECONDS)
