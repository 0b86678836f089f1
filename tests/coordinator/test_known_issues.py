"""Expected failures of the run service. Each asserts what a user would expect."""

import time
from unittest import mock

import pytest

from fallowmere.runs.catalog import decode_catalog
from tests.coordinator.test_run_service import MemoryDeployment
from tests.runs.states import create_service_with_version


async def start_history(history_id, keys=None):
    """Return the stored keys and the published catalog of a leader that starts with `keys`."""
    deployment = MemoryDeployment(create_service_with_version())
    deployment.keys, deployment.history_id = dict(keys or deployment.keys), history_id
    async with deployment.run_service() as service:
        return deployment.keys, decode_catalog(service.catalog)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="journal/bugs/banks-ignore-restored-catalog.md")
async def test_restored_catalog_supersedes_that_of_a_reboot_whose_clock_was_ahead():
    backup, _ = await start_history("first")
    with mock.patch("time.time", return_value=time.time() + 3600):
        _, lost_catalog = await start_history("rebooted", backup)
    _, restored_catalog = await start_history("restored", backup)
    assert restored_catalog.supersedes(lost_catalog)
