"""One consortium with masked rounds and one with plain rounds, which the tests of a module share."""

import asyncio

import pytest

from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.training.settings import TrainingSettings
from tests.guards.consortium import BUDGET_BYTES, Bank, Consortium, OpenRound
from tests.support.deployment import Deployment

BANKS = tuple(f"bank-{index}" for index in range(120))
ALGORITHMS = {"masked": "default", "plain": "fedavg"}


@pytest.fixture(scope="module", params=ALGORITHMS)
def aggregation(request):
    return request.param


@pytest.fixture(scope="module")
def unused_banks(aggregation):
    """Each test has banks of its own, with an unspent budget and a valid certificate."""
    return iter(BANKS)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory, aggregation, unused_banks):
    async def start_consortium(deployment):
        await deployment.provision(
            banks=BANKS,
            training=TrainingSettings(algorithm=ALGORITHMS[aggregation]),
            rounds=RoundSettings(count=10**6, cohort_size=2, quorum=2),
            budget=BudgetSettings(limit_bytes=BUDGET_BYTES),
        )
        deployment.start_servers()
        await deployment.wait_until(deployment.list_commits)
        consortium = Consortium(deployment)
        await deployment.wait_until(lambda: deployment.list_events("leaf", "leader_followed"))
        await deployment.wait_until(lambda: deployment.list_events("root", "leader_followed"))
        # Round 1 sums histograms; the tests get the quantized rounds after it.
        async with (
            Bank(consortium, next(unused_banks)) as bank,
            Bank(consortium, next(unused_banks)) as witness,
        ):
            first_round = OpenRound(consortium, bank, witness)
            await first_round.collect_assignments()
            await first_round.retry_and_commit()
        assert consortium.get_head().layout.is_masked == (aggregation == "masked")
        return consortium

    with Deployment(tmp_path_factory.mktemp("guards"), coordinator_count=1) as deployment:
        yield asyncio.run(start_consortium(deployment))
        for name in deployment.processes:
            assert "Traceback" not in (deployment.get_bundle(name) / "output.log").read_text()


@pytest.fixture
async def open_round(consortium, unused_banks):
    async with Bank(consortium, next(unused_banks)) as bank, Bank(consortium, next(unused_banks)) as witness:
        result = OpenRound(consortium, bank, witness)
        await result.collect_assignments()
        yield result
