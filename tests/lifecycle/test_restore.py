"""The steps of docs/operations.md, "After a loss of rounds"."""

import asyncio
import shutil

from tests.support.deployment import WAIT_TIMEOUT_SECONDS


async def test_lost_rounds_are_reported_and_the_next_run_passes_the_audit(consortium, tmp_path):
    coordinator_state = consortium.get_state_directory(consortium.servers[0])
    for round_count in (3, 6):
        await consortium.provision_run(round_count)
        await consortium.finish_run(*consortium.banks)
        await consortium.stop_members(*consortium.servers)
        shutil.copytree(
            coordinator_state, tmp_path / f"backup-{round_count}", ignore=shutil.ignore_patterns("etcd")
        )
    shutil.rmtree(coordinator_state)
    shutil.copytree(tmp_path / "backup-3", coordinator_state)

    consortium.start_members(*consortium.servers, *consortium.banks)
    # The round that was open in the backup may have had a sum, so it is committed as skipped.
    message = "the coordinators are at round 4, but this bank has seen round 6"
    await consortium.wait_until(
        lambda: all(message in consortium.read_output(bank) for bank in consortium.banks)
    )
    status = {}
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while status.get("state") != "stalled":
            await asyncio.sleep(1)
            _, status = await consortium.fetch_status()
    assert "lost rounds" in status["progress"]
    assert "at round 4" in status["explanation"]
    assert "up to 6" in status["explanation"]
    assert {bank["state"] for bank in status["banks"]} == {"ahead"}

    await consortium.stop_members(*consortium.processes)
    await consortium.provision_run(3, seed=1, warm_start=await consortium.export_warm_start())
    consortium.delete_state(*consortium.servers, *consortium.banks)
    await consortium.finish_run(*consortium.banks)
    exit_code, output = await consortium.audit_run()
    assert exit_code == 0, output
