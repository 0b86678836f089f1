"""A changed list of coordinators cannot form a majority that lacks committed rounds."""

import asyncio
import shutil

from msgspec.structs import replace

from fallowmere.config import RUN_FILE_NAME, load_run
from fallowmere.coordinator.replica_set import REPLICA_SET_FILE_NAME
from fallowmere.toml_files import encode_toml
from tests.support.deployment import run_command


def edit_coordinators(cluster, name, coordinators):
    path = cluster.get_bundle(name) / RUN_FILE_NAME
    path.write_bytes(encode_toml(replace(load_run(path), coordinators=coordinators)))


async def test_lagging_replica_does_not_continue_as_the_only_coordinator(cluster):
    name = cluster.coordinator_names[0]
    await cluster.stop_process(name)
    await cluster.wait_for_rounds(3)
    edit_coordinators(cluster, name, cluster.coordinators[:1])
    cluster.start_members(name)
    assert await asyncio.to_thread(cluster.processes.pop(name).wait, 120) == 2
    assert "could lose committed rounds" in (cluster.get_bundle(name) / "output.log").read_text()


async def test_emptied_replica_with_another_list_does_not_join(cluster):
    first, second, third = cluster.coordinators
    await cluster.stop_process(first.name)
    await asyncio.to_thread(shutil.rmtree, cluster.get_state_directory(first.name))
    edit_coordinators(cluster, first.name, (first, second, replace(third, name="renamed")))
    cluster.start_members(first.name)
    await cluster.wait_until(
        lambda: any(
            f"{second.name} last answered with another list" in event["reason"]
            for event in cluster.list_events(first.name, "gate_waiting")
        )
    )
    first_round = len(cluster.list_commits())
    await cluster.wait_for_rounds(3)
    assert cluster.list_acknowledgers(first_round) == {second.name, third.name}


async def test_replicas_without_a_stored_set_do_not_continue_with_an_empty_one(cluster):
    first, second, third = cluster.coordinator_names
    await cluster.kill_members(first, second, third)
    for name in cluster.coordinator_names:
        (cluster.get_state_directory(name) / REPLICA_SET_FILE_NAME).unlink()
    backup_directory = cluster.get_state_directory(third).rename(cluster.directory / "backup")
    cluster.start_members(first, second, third)
    await cluster.wait_until(
        lambda: (
            all(
                any(
                    f"waiting for {third} to start" in event["reason"]
                    for event in cluster.list_events(name, "gate_waiting")
                )
                for name in (first, second)
            )
            and cluster.list_events(third, "gate_waiting")
        )
    )
    assert f"no intact {REPLICA_SET_FILE_NAME}" in (await run_command("status", cluster.output_directory))[1]
    assert not (cluster.get_state_directory(first) / REPLICA_SET_FILE_NAME).exists()

    await cluster.kill_members(third)
    await asyncio.to_thread(shutil.rmtree, cluster.get_state_directory(third))
    backup_directory.rename(cluster.get_state_directory(third))
    cluster.start_members(third)
    await cluster.wait_for_rounds(2)
