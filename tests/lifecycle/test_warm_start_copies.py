"""Coordinators whose warm start file is not the one that round 0 read."""

from pathlib import Path

from safetensors.numpy import load_file, save_file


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
    await consortium.export_warm_start()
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
