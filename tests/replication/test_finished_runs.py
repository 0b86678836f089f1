"""`retention.finished_runs` deletes only old runs' states, and the service and the audit go on."""

from msgspec.structs import replace

from fallowmere.replication.state_chain import read_stored_blob
from tests.coordinator.service_deployment import ServiceDeployment, start_service


async def test_states_of_an_old_run_are_deleted_and_its_model_stays_usable(tmp_path, monkeypatch):
    provision = ServiceDeployment.provision

    async def provision_with_limit(self, *options, retention, **settings):
        await provision(
            self, *options, retention=replace(retention, payloads=False, finished_runs=2), **settings
        )

    monkeypatch.setattr(ServiceDeployment, "provision", provision_with_limit)
    async with start_service(tmp_path) as deployment:
        oldest = deployment.list_commits()
        directories = [deployment.get_state_directory(server.name) for server in deployment.coordinators]

        def count_copies(digest):
            return sum(read_stored_blob(directory, digest) is not None for directory in directories)

        for _ in range(2):
            assert count_copies(oldest[0].state) >= 2
            assert await deployment.wait_for_end(await deployment.submit()) == "finished"
        await deployment.wait_until(lambda: not any(count_copies(record.state) for record in oldest[:-1]))
        assert count_copies(oldest[-1].model) == 3
        await deployment.kill_leader()
        assert await deployment.wait_for_end(await deployment.submit(parent=1)) == "finished"
        await deployment.check_audit()
