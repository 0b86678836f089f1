import asyncio
from unittest import mock

import pyarrow.compute as pc
import pytest

from fallowmere.client.meter import EXPORT_METER_DIRECTORY_NAME, read_meter
from fallowmere.client.process import _wait_for_final_model, run_client
from fallowmere.client.worker import RunUnavailableError
from fallowmere.config import load_node
from fallowmere.errors import InputError
from fallowmere.protocol.bank_messages import MAX_EAGER_PAYLOAD_BYTES
from fallowmere.protocol.settings import RoundSettings
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.runs.catalog import Catalog, CatalogRun
from fallowmere.runs.status import RunStatus
from fallowmere.serving.export import load_export
from fallowmere.training.settings import TrainingSettings
from tests.client.scripted_session import ScriptedBank
from tests.support.bundles import create_run
from tests.support.deployment import Deployment, run_command
from tests.support.tables import SCHEMA, create_table, replace_column, write_bank


async def test_bad_data_stops_the_client_before_it_connects(tmp_path):
    provision(create_run(schema=SCHEMA), tmp_path / "consortium")
    write_bank(tmp_path / "data", train=create_table().drop_columns(SCHEMA.label))
    bundle_directory = get_bundle_directory(tmp_path / "consortium", "bank-a")
    node = load_node(bundle_directory, state_directory=tmp_path / "state", data_directory=tmp_path / "data")
    with pytest.raises(InputError, match=SCHEMA.label):
        await asyncio.wait_for(run_client(node), 60)


async def test_client_waits_for_a_failed_run_and_exits_for_a_cancelled_one(tmp_path, monkeypatch):
    monkeypatch.setattr("fallowmere.client.process.Backoff", lambda _: mock.AsyncMock())
    run, session = ScriptedBank(tmp_path).run, mock.Mock()
    statuses = iter((RunStatus.FAILED, RunStatus.CANCELLED))

    async def run_rounds():
        entry = CatalogRun(id=run.id, name="default", status=next(statuses), spec_digest="", stream="")
        session.catalog = Catalog(runs=(entry,))
        raise RunUnavailableError

    with pytest.raises(InputError, match="is cancelled"):
        await _wait_for_final_model(mock.Mock(run=run, session=session, run_rounds=run_rounds))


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
        # No leader accepts that aggregator, so it serves nobody.
        await deployment.wait_until(
            lambda: any(
                event["reason"] == "unavailable"
                for event in deployment.list_events("bank-a", "request_failed")
            )
        )
        for name in ("coordinator-0", "root"):
            deployment.copy_bundle(name)
            deployment.start_process(deployment.server_roles[name], name)
        await deployment.wait_until(lambda: any(record.contributions for record in deployment.list_commits()))


async def test_bank_exports_during_a_run_and_is_told_of_a_column_that_disagrees(tmp_path):
    banks, table = ("bank-a", "bank-b", "bank-c"), create_table(2000, 100)
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(schema=SCHEMA, banks=banks, rounds=RoundSettings(count=10**6, quorum=3))
        deployment.start_servers()
        for bank, factor in zip(banks, (1e6, 1, 1), strict=True):
            scaled = replace_column(table, "amount", pc.multiply(table["amount"], factor).combine_chunks())
            deployment.copy_bundle(bank)
            deployment.start_process("client", bank, "--data", write_bank(tmp_path / bank, scaled, scaled))
        await deployment.wait_until(lambda: deployment.list_events("bank-a", "column_disagrees"))
        await deployment.stop_process("bank-a")
        assert "column 'amount'" in (deployment.get_bundle("bank-a") / "output.log").read_text()
        assert not deployment.list_events("bank-b", "column_disagrees")

        committed_round = deployment.list_commits()[-1].round
        exit_code, output = await run_command(
            "export",
            deployment.get_bundle("bank-b"),
            "--data",
            tmp_path / "bank-b",
            "--output",
            tmp_path / "model",
        )
        assert exit_code == 0, output
        assert load_export(tmp_path / "model").header.round >= committed_round > 1
        meter_directory = deployment.get_bundle("bank-b") / "state" / EXPORT_METER_DIRECTORY_NAME
        assert read_meter(meter_directory).total_bytes > 1000


async def test_payload_that_waits_for_admission_is_merged(tmp_path):
    training = TrainingSettings(algorithm="noop", model="full", upload_bits=8)
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(schema=SCHEMA, banks=("bank-a",), training=training)
        deployment.start_servers()
        deployment.copy_bundle("bank-a")
        deployment.start_process("client", "bank-a", "--data", write_bank(tmp_path / "data"))
        await deployment.wait_until(lambda: len(deployment.list_events("bank-a", "outcome_received")) > 1)
        upload = deployment.list_events("bank-a", "upload_answered")[1]
        assert upload["size"] > MAX_EAGER_PAYLOAD_BYTES
        assert deployment.list_commits()[upload["round"]].includes("bank-a", upload["digest"])
