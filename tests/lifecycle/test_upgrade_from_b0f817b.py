import pytest

from tests.lifecycle.stored_deployments import REPLICATED_STAGES
from tests.lifecycle.upgrade_steps import check_upgrade


@pytest.mark.parametrize("stage", REPLICATED_STAGES["b0f817b"])
async def test_stored_deployment_resumes_admits_a_bank_and_passes_the_audit(tmp_path, stage):
    await check_upgrade(tmp_path, "b0f817b", stage)
