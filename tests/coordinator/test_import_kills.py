"""A leader is killed while it stores the run of an earlier release as the first run of the service."""

import asyncio

import pytest

from fallowmere.api import Service
from tests.coordinator.service_deployment import FAULTY_PROGRAM, wait_for_kill, write_fault
from tests.lifecycle.stored_deployments import StoredDeployment


@pytest.mark.parametrize(
    ("stage", "moment"), [("mid_run", "before"), ("mid_run", "after"), ("finished", "after")]
)
async def test_run_is_imported_once_and_becomes_version_one(tmp_path, stage, moment):
    with StoredDeployment(tmp_path, "bf1bf5d", stage) as deployment:
        await deployment.restore_stage()
        stored_records, deployment.program = deployment.list_commits(), FAULTY_PROGRAM
        write_fault(deployment, moment, '"sequence":0')
        deployment.start_members(*deployment.servers, *deployment.banks)
        deployment.start_members(await wait_for_kill(deployment))
        service = Service(deployment.output_directory / "bundles" / "operator", timeout_seconds=120)
        await deployment.wait_until(lambda: deployment.list_commits()[-1].model)
        status, records = await asyncio.to_thread(service.list_runs), deployment.list_commits()
        assert records[: len(stored_records)] == stored_records
        assert not any(record.layout.is_masked for record in records)
        assert [(entry.status, entry.version) for entry in status.runs] == [("finished", 1)]
        assert [version.model_digest for version in status.models[0].versions] == [records[-1].model]
