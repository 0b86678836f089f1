import pytest

from fallowmere.config import load_node
from tests.lifecycle.stored_deployments import STAGES, StoredDeployment
from tests.lifecycle.upgrade_steps import check_upgrade
from tests.support.deployment import run_command


@pytest.mark.parametrize("stage", STAGES["8a9433c"])
async def test_stored_deployment_resumes_admits_a_bank_and_passes_the_audit(tmp_path, stage):
    await check_upgrade(tmp_path, "8a9433c", stage)


async def test_undone_edit_in_the_first_provision_keeps_the_earlier_defaults(tmp_path):
    with StoredDeployment(tmp_path, "8a9433c", "mid_run") as deployment:
        await deployment.restore_stage()
        expected = load_node(deployment.get_bundle("bank-a")).run.training
        assert (expected.head, expected.local_steps) == ("global", 20)
        arguments, path = deployment.write_config(), tmp_path / "run.toml"
        path.write_text(path.read_text().replace("[training]", "[training]\nseed = 1"))
        assert "for a new run" in (await run_command(*arguments))[1]
        assert "now 40 MB" in (await run_command(*deployment.write_config()))[1]
        await deployment.provision_members()
        assert load_node(deployment.get_bundle("bank-a")).run.training == expected
