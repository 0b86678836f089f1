import pytest

from tests.lifecycle.stored_deployments import STAGES
from tests.lifecycle.upgrade_steps import check_upgrade


@pytest.mark.parametrize("stage", STAGES["8a9433c"])
async def test_stored_deployment_resumes_admits_a_bank_and_passes_the_audit(tmp_path, stage):
    await check_upgrade(tmp_path, "8a9433c", stage)
