"""A bank's preflight checks are part of its budget."""

import json

from fallowmere.client.meter import EXPORT_METER_DIRECTORY_NAME, get_export_share, read_meter
from fallowmere.config import AggregatorConfig
from fallowmere.protocol.settings import BudgetSettings
from fallowmere.provisioning.provision import provision
from tests.provisioning.test_preflight import invoke_preflight, serve_hello
from tests.support.bundles import HOST, create_run
from tests.support.counting_proxy import CountingProxy

LIMIT_BYTES = 4_000_000


async def test_repeated_checks_are_metered_and_stay_within_their_share(tmp_path):
    provision(create_run(), tmp_path)
    state_directory = tmp_path / "state"
    async with serve_hello(tmp_path) as port, CountingProxy(port) as proxy:
        aggregators = (AggregatorConfig(name="aggregator-0", host=HOST, port=proxy.port),)
        provision(
            create_run(aggregators=aggregators, budget=BudgetSettings(limit_bytes=LIMIT_BYTES)), tmp_path
        )
        results = [
            await invoke_preflight(tmp_path, "--json", "--state-directory", state_directory)
            for _ in range(10)
        ]
        await proxy.wait_until_idle()
    metered_bytes = read_meter(state_directory / EXPORT_METER_DIRECTORY_NAME).total_bytes
    assert 0 < proxy.byte_count <= metered_bytes <= get_export_share(LIMIT_BYTES)
    assert (results[0].exit_code, results[-1].exit_code) == (0, 1)
    assert json.loads(results[-1].output)["findings"][-1]["code"] == "budget_exceeded"


async def test_check_without_a_usable_meter_names_the_option(tmp_path):
    provision(create_run(), tmp_path)
    (tmp_path / EXPORT_METER_DIRECTORY_NAME).touch()
    result = await invoke_preflight(tmp_path, "--state-directory", tmp_path)
    assert result.exit_code == 1
    assert "Pass the client's --state-directory" in result.output
