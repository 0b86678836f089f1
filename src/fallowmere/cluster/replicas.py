"""Whether the coordinator replicas of a local cluster serve, according to their event logs."""

import asyncio
import time
from collections.abc import Sequence
from pathlib import Path

from fallowmere.cluster.supervisor import NodeSupervisor
from fallowmere.errors import FallowmereError
from fallowmere.events import read_events
from fallowmere.replication.reports import Phase

POLL_INTERVAL_SECONDS = 0.1
SERVING_TIMEOUT_SECONDS = 120.0


def list_phases(state_directory: Path, start_time: float = 0.0) -> list[str]:
    """Return the phases logged in `state_directory` after the monotonic time `start_time`."""
    return [
        event["phase"]
        for event in read_events(state_directory)
        if event["event"] == "replica_phase" and event["monotonic"] > start_time
    ]


async def wait_until_serving(replicas: Sequence[NodeSupervisor]) -> None:
    """Return once the running process of each of `replicas` serves."""
    deadline = time.monotonic() + SERVING_TIMEOUT_SECONDS
    while names := await asyncio.to_thread(_list_unavailable, replicas):
        if time.monotonic() > deadline:
            raise FallowmereError(
                f"wait_for_replicas: {', '.join(names)} did not serve within {SERVING_TIMEOUT_SECONDS:g} s; "
                "an earlier fault of the schedule may still be active"
            )
        await asyncio.sleep(POLL_INTERVAL_SECONDS)


def _list_unavailable(replicas: Sequence[NodeSupervisor]) -> list[str]:
    return [
        replica.name
        for replica in replicas
        if replica.child is None
        or list_phases(replica.state_directory, replica.start_time)[-1:] != [Phase.SERVING]
    ]
