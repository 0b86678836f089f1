"""A second day at a deployment of real processes, through `run`, `model`, `status`, `report` and `export`."""

import asyncio
import json

from fallowmere.protocol.settings import RoundSettings
from tests.support.deployment import WAIT_TIMEOUT_SECONDS, Deployment, run_command
from tests.support.tables import SCHEMA, write_bank

BANKS = ("bank-a", "bank-b", "bank-c")


async def test_operator_retrains_pauses_cancels_and_rolls_back(tmp_path):
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(schema=SCHEMA, banks=BANKS, rounds=RoundSettings(count=3))
        deployment.start_servers()
        for bank in BANKS:
            deployment.copy_bundle(bank)
            deployment.start_process(
                "client", bank, "--data", write_bank(tmp_path / "data" / bank), "--follow"
            )
        operator = deployment.output_directory

        async def call(command, *arguments, exit_code=0):
            words = command.split()
            timeout = ["--timeout", "300"] if len(words) == 2 else []
            actual_code, output = await run_command(*words, operator, *arguments, *timeout)
            assert actual_code == exit_code, output
            return output

        async def call_json(command, *arguments):
            output = await call(command, *arguments, "--json")
            return json.loads(output[output.index("{") :])

        async def get_status(*arguments, min_round):
            """On a busy machine, one `status` may get no answer, or too few records, within its timeouts."""
            async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
                while True:
                    exit_code, output = await run_command("status", operator, *arguments, "--json")
                    status = json.loads(output[output.index("{") :]) if exit_code == 0 else {}
                    if status.get("leader_name") and status["committed_rounds"] >= min_round:
                        return status

        await deployment.wait_until(lambda: any(record.model for record in deployment.list_commits()))
        (short := tmp_path / "short.toml").write_text("[training]\nseed = 1\n[rounds]\ncount = 4")
        (endless := tmp_path / "endless.toml").write_text("[rounds]\ncount = 100000")
        assert "no version 9" in await call("run submit", short, "--parent", "9", exit_code=1)

        second = await call_json("run submit", short, "--parent", "current", "--wait")
        assert (second["status"], second["parent_version"], second["version"]) == ("finished", 1, 2)
        shown = await call_json("run show", second["id"][:6])
        assert (shown["spec"]["training"]["seed"], shown["model_version"]["round"]) == (1, 4)
        assert "seed = 1" in await call("run show")
        assert (await call_json("model promote", "2"))["current"] == 2
        assert (await call_json("model rollback"))["current"] == 1
        assert "no version 5" in await call("model rollback", "default", "5", exit_code=1)
        [model] = (await call_json("model list"))["models"]
        assert [version["is_current"] for version in model["versions"]] == [True, False]

        third = await call_json("run submit", endless, "--name", "challenger")
        await deployment.wait_until(lambda: any(record.round > 4 for record in deployment.list_commits()))
        status = await get_status(min_round=5)
        assert (status["run_id"], status["round_limit"]) == (third["id"], 100000)
        assert "is paused" in await call("run pause")
        assert (await get_status(min_round=5))["state"] == "paused"
        status = await get_status("--run", second["id"], min_round=4)
        assert (status["state"], status["committed_rounds"]) == ("finished", 4)
        await call("run resume", third["id"])
        await call("run cancel", third["id"])
        assert "cancelled" in await call("run resume", third["id"], exit_code=1)
        assert "no run or schedule is unfinished" in await call("run pause", exit_code=1)
        runs = (await call_json("run list"))["runs"]
        assert [run["status"] for run in runs] == ["finished", "finished", "cancelled"]

        await call("report", "--output", tmp_path / "report.html")
        for text in (await call("status"), (tmp_path / "report.html").read_text()):
            assert all(run["id"] in text for run in runs)
            assert "Cancelled after round" in text
        coordinator = deployment.get_bundle("coordinator-0")
        _, output = await run_command(
            "export", coordinator, "--run", second["id"], "--output", tmp_path / "model"
        )
        assert f"Exported round 4 of run {second['id']}" in output
        exit_code, output = await run_command("export", coordinator, "--output", tmp_path / "ambiguous")
        assert (exit_code, "name one with --run" in output) == (1, True), output

        schedule = await call_json("run submit", short, "--every", "24h")
        assert schedule["every_seconds"] == 86_400
        assert "1 d" in await call("run list")
        await deployment.stop_process("coordinator-0")
        assert "no leader answered" in (await run_command("run", "list", operator, "--timeout", "0.5"))[1]
