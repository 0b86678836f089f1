import pytest


@pytest.fixture(autouse=True)
def equalize_cpu_probes(monkeypatch):
    """Replicas in the test's own process share one processor, so a difference between their probes is noise.

    Replicas in processes of their own keep the real probe.
    """

    async def run_cpu_probe(seconds):
        return seconds

    monkeypatch.setattr("fallowmere.replication.environment._run_cpu_probe", run_cpu_probe)
