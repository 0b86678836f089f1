"""Real processes, and a bank whose writes fail. `RLIMIT_FSIZE` stands in for a full disk."""

import asyncio
import resource
import subprocess

from fallowmere.client.storage import read_progress
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from tests.support.deployment import WAIT_TIMEOUT_SECONDS, Deployment
from tests.support.tables import SCHEMA, write_bank


async def test_client_with_a_full_disk_names_the_directory_and_resumes(tmp_path):
    write_bank(tmp_path / "data")
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(
            schema=SCHEMA,
            banks=("bank-a",),
            rounds=RoundSettings(count=10**6),
            budget=BudgetSettings(limit_bytes=10**9),
        )
        deployment.start_servers()
        deployment.copy_bundle("bank-a")
        options, state_directory = ("--data", tmp_path / "data"), deployment.get_state_directory("bank-a")
        # The limit does not apply to a pipe.
        process = await asyncio.create_subprocess_exec(
            *deployment.program, "client", deployment.get_bundle("bank-a"), *options, stderr=subprocess.PIPE
        )
        output = asyncio.create_task(process.stderr.read())
        try:
            await deployment.wait_until(lambda: len(deployment.list_commits()) > 3)
            resource.prlimit(process.pid, resource.RLIMIT_FSIZE, (0, 0))
            assert await asyncio.wait_for(process.wait(), WAIT_TIMEOUT_SECONDS) == 1
        finally:
            if process.returncode is None:
                process.kill()
        text = (await output).decode()
        assert "Traceback" not in text
        assert text.splitlines()[-1].startswith(f"Error: cannot write to {state_directory}: File too large")
        progress = read_progress(state_directory)
        assert progress.private_state is not None
        assert progress.highest_round >= deployment.list_events("bank-a", "outcome_received")[-1]["round"]
        deployment.start_process("client", "bank-a", *options)
        await deployment.wait_for_contribution("bank-a")
