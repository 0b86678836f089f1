import asyncio

import pytest

from fallowmere.client.process import run_client
from fallowmere.config import load_node
from fallowmere.errors import InputError
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.training.settings import TrainingSettings
from tests.support.bundles import create_run
from tests.support.deployment import Deployment
from tests.support.tables import SCHEMA, create_table, write_bank


async def test_bad_data_stops_the_client_before_it_connects(tmp_path):
    provision(create_run(schema=SCHEMA), tmp_path / "consortium")
    write_bank(tmp_path / "data", train=create_table().drop_columns(SCHEMA.label))
    bundle_directory = get_bundle_directory(tmp_path / "consortium", "bank-a")
    node = load_node(bundle_directory, state_directory=tmp_path / "state", data_directory=tmp_path / "data")
    with pytest.raises(InputError, match=SCHEMA.label):
        await asyncio.wait_for(run_client(node), 60)


async def test_bank_fails_over_from_an_aggregator_with_another_job(tmp_path):
    write_bank(tmp_path / "data")
    settings = {"schema": SCHEMA, "banks": ("bank-a",)}
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(training=TrainingSettings(seed=1), **settings)
        deployment.copy_bundle("leaf")
        deployment.start_process("aggregator", "leaf")
        await deployment.provision(training=TrainingSettings(seed=2), **settings)
        deployment.copy_bundle("bank-a")
        deployment.start_process("client", "bank-a", "--data", tmp_path / "data")
        await deployment.wait_until(
            lambda: any(
                event["reason"] == "model_mismatch"
                for event in deployment.list_events("bank-a", "request_failed")
            )
        )
        for name in ("coordinator-0", "root"):
            deployment.copy_bundle(name)
            deployment.start_process(deployment.server_roles[name], name)
        await deployment.wait_until(lambda: any(record.contributions for record in deployment.list_commits()))
