"""Coordinators whose warm start file is not the one that the run was provisioned with."""

import shutil
from pathlib import Path

from fallowmere.runs.spec import find_committed_spec
from fallowmere.training.descriptions import compute_warm_start_digest
from tests.support.consortium import Consortium


async def provision_warm_start(consortium):
    """Provision a run from the export of a finished one. Return that file, and an export of another round."""
    await consortium.provision_run(3)
    await consortium.finish_run(*consortium.banks)
    path = await consortium.export_warm_start()
    await consortium.wait_until(consortium.are_replicas_serving)
    exit_code, output = await consortium.export_model(consortium.servers[0], "--round", 1)
    assert exit_code == 0, output
    await consortium.stop_members(*consortium.servers)
    consortium.delete_state(*consortium.servers, *consortium.banks)
    await consortium.provision_run(3, warm_start=path)
    return path, consortium.directory / "export" / Path(path).name


async def test_run_begins_only_from_the_provisioned_file(consortium):
    path, other_path = await provision_warm_start(consortium)
    shutil.copy(other_path, path)
    coordinator = consortium.servers[0]
    consortium.start_members(coordinator)
    assert await consortium.wait_for_exit(coordinator) == [2]
    assert "has other content than when the run was provisioned" in consortium.read_output(coordinator)
    assert not consortium.list_commits()
    await consortium.provision_run(3, warm_start=path)
    await consortium.finish_run(*consortium.banks)
    assert find_committed_spec(consortium.list_commits()).parent_digest == compute_warm_start_digest(
        other_path
    )


async def test_overwritten_file_stops_neither_replaced_replicas_nor_an_extension(tmp_path, data_directory):
    with Consortium(tmp_path, data_directory, coordinator_count=3) as consortium:
        path, other_path = await provision_warm_start(consortium)
        expected_digest = compute_warm_start_digest(path)
        await consortium.finish_run(*consortium.banks)
        shutil.copy(other_path, path)
        await consortium.provision_run(5, warm_start=path)
        names = [replica.name for replica in consortium.coordinators]
        for name in names:
            await consortium.wait_until(consortium.are_replicas_serving)
            await consortium.stop_members(name)
            consortium.delete_state(name)
            consortium.start_members(name)
        await consortium.wait_until(consortium.are_replicas_serving)
        await consortium.stop_members(*consortium.servers)
        await consortium.finish_run(*consortium.banks)
        records = consortium.list_commits()
        assert (records[-1].round, find_committed_spec(records).parent_digest) == (5, expected_digest)
        assert not any(consortium.list_events(name, "stored_run_differs") for name in names)
