"""A deployment of bf1bf5d becomes a service with its old bundles, however often the upgrade is killed."""

import asyncio
import signal
import sys

from tests.lifecycle.interrupted_command import LAST_STEP
from tests.lifecycle.stored_deployments import STORED_ROUND_COUNT, StoredDeployment
from tests.lifecycle.upgrade_steps import delete_stored_payloads
from tests.support.deployment import WAIT_TIMEOUT_SECONDS, run_command


def start_member(deployment, name):
    if name in deployment.banks:
        deployment.start_process("client", name, "--data", deployment.data_directory / name, "--follow")
    else:
        deployment.start_members(name)


async def restart_until(deployment, condition):
    """Start each process again once it has killed itself. Any other end is a failure."""
    async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
        while not condition():
            for name, process in list(deployment.processes.items()):
                if process.poll() is not None:
                    assert process.returncode == -signal.SIGKILL, deployment.read_output(name)
                    start_member(deployment, name)
            await asyncio.sleep(0.05)


async def run_operator_command(deployment, *arguments):
    command = asyncio.create_task(run_command(*arguments, f"--timeout={WAIT_TIMEOUT_SECONDS}"))
    await restart_until(deployment, command.done)
    exit_code, output = command.result()
    assert exit_code == 0, output


def has_versions(deployment, number):
    links = (
        deployment.get_state_directory(bank) / "models" / "default" / "current" for bank in deployment.banks
    )
    return all(link.resolve().name.startswith(f"{number}-") for link in links)


async def test_run_is_finished_and_retrained_after_a_kill_at_each_step_of_the_migration(tmp_path):
    with StoredDeployment(tmp_path, "bf1bf5d", "mid_run") as deployment:
        await deployment.restore_stage()
        stored_records = deployment.list_commits()
        delete_stored_payloads(deployment)
        deployment.program = (sys.executable, "-m", "tests.lifecycle.interrupted_command")
        for name in (*deployment.servers, *deployment.banks):
            start_member(deployment, name)
        await restart_until(deployment, lambda: has_versions(deployment, 1))

        (path := tmp_path / "retrain.toml").write_text("[rounds]\ncount = 3\n")
        operator = deployment.output_directory / "bundles" / "operator"
        await run_operator_command(deployment, "run", "submit", operator, path, "--parent=current", "--wait")
        # The stored banks have too few frauds for a comparison.
        await run_operator_command(deployment, "model", "promote", operator)
        await restart_until(deployment, lambda: has_versions(deployment, 2))

        for name in (deployment.coordinators[0].name, deployment.banks[0]):
            assert (deployment.get_bundle(name) / "starts").stat().st_size > LAST_STEP
        records = deployment.list_commits()
        assert records[: len(stored_records)] == stored_records
        assert [record.round for record in records] == 2 * list(range(STORED_ROUND_COUNT + 1))
        assert all(record.seal for record in records[-STORED_ROUND_COUNT:])
        exit_code, output = await deployment.audit_run()
        assert exit_code == 0, output
