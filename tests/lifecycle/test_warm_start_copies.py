"""Coordinators whose warm start file is not the one that round 0 read."""

import shutil
from contextlib import suppress
from pathlib import Path

import numpy as np
from safetensors.numpy import load_file, save_file

from fallowmere.files import write_atomically
from fallowmere.runs.spec import find_committed_spec
from fallowmere.training.descriptions import compute_warm_start_digest
from fallowmere.training.tensor_files import encode_tensor_file, read_tensor_file
from tests.support.consortium import Consortium


def is_checked(consortium, name, conflict_count=0):
    """Return whether `name` has accepted the run, or logged over `conflict_count` conflicts."""
    with suppress(FileNotFoundError):
        if (consortium.get_state_directory(name) / "warm-start.verified").read_bytes():
            return True
    return len(consortium.list_events(name, "stored_run_differs")) > conflict_count


async def test_overwritten_warm_start_deposes_only_a_coordinator_that_joins_after_the_end(
    consortium,
):
    await consortium.provision_run(2)
    await consortium.finish_run(*consortium.banks)
    await consortium.provision_run(2, warm_start=await consortium.export_warm_start())
    await consortium.stop_members(*consortium.servers)
    consortium.delete_state(*consortium.servers, *consortium.banks)
    await consortium.finish_run(*consortium.banks)
    coordinator = consortium.servers[0]
    verified_path = consortium.get_state_directory(coordinator) / "warm-start.verified"
    await consortium.wait_until(verified_path.exists)
    # A run of two rounds may deliver its parent bit for bit, so its export alone need not differ.
    path = Path(await consortium.export_warm_start())
    tensors, metadata = read_tensor_file(path)
    write_atomically(path, encode_tensor_file(tensors | {"unused": np.array([1])}, metadata))
    await consortium.stop_members(*consortium.servers)
    await consortium.finish_run(consortium.banks[0])

    await consortium.stop_members(*consortium.servers)
    verified_path.unlink()
    consortium.start_members(coordinator)
    await consortium.wait_until(lambda: "has other content" in consortium.read_output(coordinator))
    exit_code, status = await consortium.fetch_status()
    assert (exit_code, status["state"]) == (1, "no_leader")


async def test_other_copy_of_the_warm_start_never_stops_a_coordinator_from_training(consortium):
    await consortium.provision_run(2)
    await consortium.finish_run(*consortium.banks)
    path = Path(await consortium.export_warm_start())
    await consortium.provision_run(2, warm_start=str(path))
    await consortium.stop_members(*consortium.servers)
    consortium.delete_state(*consortium.servers, *consortium.banks)
    await consortium.finish_run(*consortium.banks)
    coordinator = consortium.servers[0]
    # Equal tensors after the end, and then other ones in an extended run.
    for round_count, tensors in ((2, load_file(path)), (4, {})):
        await consortium.stop_members(*consortium.servers)
        (consortium.get_state_directory(coordinator) / "warm-start.verified").unlink()
        save_file(tensors, path)
        await consortium.provision_run(round_count, warm_start=str(path))
        consortium.start_members(*consortium.servers, *consortium.banks)
        await consortium.wait_until(
            lambda: (
                consortium.list_events(coordinator, "stored_run_differs")
                or consortium.processes[consortium.banks[0]].poll() == 0
            )
        )
        assert not consortium.list_events(coordinator, "stored_run_differs")
        assert await consortium.wait_for_exit(*consortium.banks) == [0, 0, 0]
        assert consortium.list_commits()[-1].round == round_count


async def test_unfinished_run_stops_once_every_coordinator_is_emptied_for_another_warm_start(
    tmp_path, data_directory
):
    with Consortium(tmp_path, data_directory, coordinator_count=3) as consortium:
        first, *others = names = [replica.name for replica in consortium.coordinators]

        async def restart_coordinator(name, is_emptied=True):
            await consortium.wait_until(consortium.are_replicas_serving)
            await consortium.stop_members(name)
            if is_emptied:
                consortium.delete_state(name)
            conflict_count = len(consortium.list_events(name, "stored_run_differs"))
            consortium.start_members(name)
            await consortium.wait_until(lambda: is_checked(consortium, name, conflict_count))
            assert len(consortium.list_events(name, "stored_run_differs")) > conflict_count

        await consortium.provision_run(2)
        await consortium.finish_run(*consortium.banks)
        path = await consortium.export_warm_start()
        await consortium.provision_run(10**6, warm_start=path)
        await consortium.stop_members(*consortium.servers)
        consortium.delete_state(*consortium.servers, *consortium.banks)
        consortium.start_members(*consortium.servers)
        await consortium.wait_until(lambda: all(is_checked(consortium, name) for name in names))
        save_file({}, path)

        # One replaced disk does not stop the run.
        await restart_coordinator(first)
        consortium.start_members(*consortium.banks)
        await consortium.wait_until(lambda: len(consortium.list_commits()) > 2)
        await consortium.stop_members(*consortium.banks)
        for name in others:
            await restart_coordinator(name)
        await restart_coordinator(first, is_emptied=False)
        assert not any(consortium.list_events(name, "term_started") for name in names)
        exit_code, status = await consortium.fetch_status()
        assert (exit_code, status["state"]) == (1, "no_leader")
        assert "has other content" in status["explanation"]


async def test_majority_that_stored_round_zero_accepts_the_run_with_another_warm_start(
    tmp_path, data_directory, monkeypatch
):
    with Consortium(tmp_path, data_directory, coordinator_count=3) as consortium:
        await consortium.provision_run(2)
        await consortium.finish_run(*consortium.banks)
        path = await consortium.export_warm_start()
        await consortium.provision_run(2, warm_start="warm.safetensors")
        await consortium.stop_members(*consortium.servers)
        consortium.delete_state(*consortium.servers, *consortium.banks)
        names = [replica.name for replica in consortium.coordinators]
        tensors, metadata = read_tensor_file(Path(path))
        for index, name in enumerate(names):
            monkeypatch.chdir(consortium.get_bundle(name))
            content = encode_tensor_file(tensors | {"unused": np.array([index])}, metadata)
            (consortium.get_bundle(name) / "warm.safetensors").write_bytes(content)
            consortium.start_members(name)
        await consortium.wait_until(lambda: all(is_checked(consortium, name) for name in names))
        assert sum(not consortium.list_events(name, "stored_run_differs") for name in names) >= 2


async def test_run_begins_only_from_the_provisioned_file(consortium):
    await consortium.provision_run(3)
    await consortium.finish_run(*consortium.banks)
    path, coordinator = await consortium.export_warm_start(), consortium.servers[0]
    assert (await consortium.export_model(coordinator, "--round", 1))[0] == 0
    await consortium.stop_members(*consortium.servers)
    consortium.delete_state(*consortium.servers, *consortium.banks)
    await consortium.provision_run(3, warm_start=path)
    shutil.copy(consortium.directory / "export" / Path(path).name, path)
    consortium.start_members(coordinator)
    assert await consortium.wait_for_exit(coordinator) == [2]
    assert "has other content than when the run was provisioned" in consortium.read_output(coordinator)
    assert not consortium.list_commits()
    await consortium.provision_run(3, warm_start=path)
    await consortium.finish_run(*consortium.banks)
    assert find_committed_spec(consortium.list_commits()).parent_digest == compute_warm_start_digest(path)
