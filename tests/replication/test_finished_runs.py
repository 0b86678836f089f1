"""`retention.finished_runs` deletes only old runs' states, and the service and the audit go on."""

from msgspec.structs import replace

from fallowmere.replication.state_chain import read_stored_blob
from tests.coordinator.service_deployment import ROUND_COUNT, ServiceDeployment, start_service
from tests.support.deployment import run_command


async def test_expired_run_keeps_a_usable_model_and_is_not_extended(tmp_path, monkeypatch):
    provision, finished_runs, round_count = ServiceDeployment.provision, 2, ROUND_COUNT

    async def provision_with_limit(self, *options, retention, rounds, **settings):
        retention = replace(retention, payloads=False, finished_runs=finished_runs)
        rounds = replace(rounds, count=round_count)
        await provision(self, *options, retention=retention, rounds=rounds, **settings)

    monkeypatch.setattr(ServiceDeployment, "provision", provision_with_limit)
    async with start_service(tmp_path) as deployment:
        oldest = deployment.list_commits()
        run = oldest[0].spec_id
        directories = [deployment.get_state_directory(server.name) for server in deployment.coordinators]

        def count_copies(digest):
            return sum(read_stored_blob(directory, digest) is not None for directory in directories)

        for _ in range(2):
            assert count_copies(oldest[0].state) >= 2
            assert await deployment.wait_for_end(await deployment.submit()) == "finished"
        await deployment.wait_until(lambda: not any(count_copies(record.state) for record in oldest[:-1]))
        assert count_copies(oldest[-1].model) == 3
        bundle = deployment.get_bundle(deployment.coordinators[0].name)
        exit_code, output = await run_command("export", bundle, "--run", run, "--output", tmp_path / "export")
        assert exit_code == 0, output

        await deployment.stop_servers()
        finished_runs, round_count = None, ROUND_COUNT + 2
        await deployment.provision_service()
        deployment.start_servers()
        assert await deployment.wait_for_end(await deployment.submit(parent_run=run)) == "finished"
        await deployment.kill_leader()
        assert await deployment.wait_for_end(await deployment.submit(parent=1)) == "finished"
        entry = await deployment.get_run(run)
        assert (entry.status, len(deployment.list_rounds(run))) == ("finished", len(oldest))
        assert "cannot be extended" in entry.failure
        await deployment.check_audit()
