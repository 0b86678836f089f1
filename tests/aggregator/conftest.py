from contextlib import AsyncExitStack

import pytest

from tests.support.proxied_deployment import ProxiedDeployment


@pytest.fixture
async def stack():
    async with AsyncExitStack() as stack:
        yield stack


@pytest.fixture
def coordinator_count():
    return 1


@pytest.fixture
def deployment(tmp_path, coordinator_count):
    with ProxiedDeployment(tmp_path, coordinator_count) as deployment:
        yield deployment
