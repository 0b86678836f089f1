import json
from types import SimpleNamespace

import pytest

from fallowmere.cluster import replicas
from fallowmere.errors import FallowmereError
from fallowmere.events import EVENT_FILE_NAME


def create_replica(directory, name, phases_by_time, is_running=True):
    state_directory = directory / name
    state_directory.mkdir()
    events = [
        {"event": "replica_phase", "monotonic": time, "phase": phase}
        for time, phase in phases_by_time.items()
    ]
    (state_directory / EVENT_FILE_NAME).write_text("\n".join(map(json.dumps, events)))
    child = object() if is_running else None
    return SimpleNamespace(name=name, state_directory=state_directory, child=child, start_time=10)


async def test_timeout_names_each_replica_whose_running_process_does_not_serve(tmp_path, monkeypatch):
    monkeypatch.setattr(replicas, "SERVING_TIMEOUT_SECONDS", 0)
    nodes = [
        create_replica(tmp_path, "serving", {11: "joining", 12: "serving"}),
        create_replica(tmp_path, "restarted", {9: "serving"}),
        create_replica(tmp_path, "stalled", {11: "serving", 12: "stalled"}),
        create_replica(tmp_path, "stopped", {11: "serving"}, is_running=False),
    ]
    await replicas.wait_until_serving(nodes[:1])
    with pytest.raises(FallowmereError, match=": restarted, stalled, stopped did not serve within 0 s"):
        await replicas.wait_until_serving(nodes)
