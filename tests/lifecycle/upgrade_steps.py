"""What an operator does after an upgrade, and what must hold then."""

import numpy as np
import pyarrow.parquet as pq

from tests.lifecycle.stored_deployments import StoredDeployment
from tests.support.deployment import run_command


async def assert_scores(deployment, export_directory, expected_path):
    path, table = (
        deployment.directory / "scores.parquet",
        deployment.data_directory / "bank-a" / "test.parquet",
    )
    exit_code, output = await run_command("predict", export_directory, table, "--output", path)
    assert exit_code == 0, output
    np.testing.assert_allclose(pq.read_table(path)["score"], pq.read_table(expected_path)["score"], rtol=1e-3)


def delete_stored_payloads(deployment):
    """The bits of a stored training round depend on the processor that wrote the fixture."""
    for entry in (entry for record in deployment.list_commits()[2:] for entry in record.contributions):
        (deployment.get_state_directory(entry.bank) / "payloads" / entry.digest).unlink()


async def check_upgrade(directory, commit, stage):
    """Finish the run with its old bundles, extend it with a new bank, and audit it."""
    with StoredDeployment(directory, commit, stage) as deployment:
        stored = await deployment.restore_stage()
        stored_records = deployment.list_commits()
        delete_stored_payloads(deployment)
        await deployment.finish_run(*deployment.banks)
        exit_code, output = await deployment.export_model("bank-a")
        assert f"Exported round {deployment.round_count} " in output, output
        if stage.startswith("finished"):
            for export_directory in (stored, directory / "export"):
                await assert_scores(deployment, export_directory, stored / "scores.parquet")

        await deployment.stop_members(*deployment.servers)
        deployment.banks += ("bank-c",)
        deployment.round_count += 3
        await deployment.provision_members()
        await deployment.finish_run("bank-a", "bank-c")
        records = deployment.list_commits()
        assert records[: len(stored_records)] == stored_records, "a stored record has changed"
        last = records[-1]
        assert (last.round, last.is_skipped) == (deployment.round_count, False), last
        assert {entry.bank for entry in last.contributions} == {"bank-a", "bank-c"}, last
        exit_code, output = await deployment.audit_run()
        assert exit_code == 0, output
