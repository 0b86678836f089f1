import inspect

import pytest

from fallowmere.replication.reports import ProbeResult, Timings

TIMEOUTS_SECONDS = {
    "election.ranking.HUNG_WRITE_SECONDS": 5.0,
    "peers.MIN_LEADER_TIMEOUT_SECONDS": 10.0,
    "peers.MIN_FAILURE_TIMEOUT_SECONDS": 10.0,
    "peers.MAX_FAILURE_TIMEOUT_SECONDS": 10.0,
    "recovery.timeouts.STALL_SECONDS": 15.0,
}


@pytest.fixture(autouse=True)
def prevent_elections_under_load(request, monkeypatch):
    """Keep the machine's load from ending the epoch of a replica that runs in the test's own process.

    These replicas share one event loop and one disk, so a difference between their probes, or the silence of
    one, is scheduling noise. A refused connection and a hung write still end an epoch. tests/simulation has
    the real probes and timeouts in virtual time, and replicas in processes of their own keep both.
    """
    if not inspect.iscoroutinefunction(request.function):
        return

    async def run_probe(_monitor, probe_request, _timeout_seconds):
        return ProbeResult(probe_request, Timings())

    monkeypatch.setattr("fallowmere.replication.health.HealthMonitor.run_probe", run_probe)
    for name, seconds in TIMEOUTS_SECONDS.items():
        monkeypatch.setattr(f"fallowmere.replication.{name}", seconds)
