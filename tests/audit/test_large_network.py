"""The audit of a consortium that is large enough for the large network."""

import shutil

from fallowmere import api
from fallowmere.training.job import MIN_LARGE_BANK_COUNT
from tests.support.deployment import Deployment
from tests.support.tables import SCHEMA


async def test_round_zero_of_the_large_network_is_recomputed(tmp_path):
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(
            schema=SCHEMA,
            banks=tuple(f"bank-{index}" for index in range(MIN_LARGE_BANK_COUNT)),
            training=api.TrainingSettings(model="full"),
            retention=api.RetentionSettings(payloads=True),
        )
        deployment.start_servers()
        await deployment.wait_until(deployment.list_commits)
        await deployment.stop_process("coordinator-0")
        directory = tmp_path / "audited"
        (directory / "coordinators").mkdir(parents=True)
        (directory / "coordinators" / "coordinator-0").symlink_to(
            deployment.get_state_directory("coordinator-0")
        )
        shutil.copy(tmp_path / "run.toml", directory)
        assert api.audit_run(directory).promises[1].checked.get("recomputed initial states") == 1
