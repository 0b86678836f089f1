"""Status, metrics, dashboard and report against a cluster that is started from its bundles."""

import asyncio
import json
import shutil
import signal

import aiohttp
import pytest
import pytest_asyncio
from playwright.async_api import async_playwright, expect
from prometheus_client.parser import text_string_to_metric_families

from fallowmere.config import load_node
from fallowmere.data.schema import load_schema
from fallowmere.monitoring.dashboard import serve_dashboard
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.transport.client import create_session, raise_for_refusal
from fallowmere.transport.identity import Role
from tests.support.deployment import Deployment, run_command

MARKUP_BANK = "<img src=x onerror=alert(1)>"
BANKS = ("north", MARKUP_BANK, "absent")
TIMEOUT_MILLISECONDS = 120_000

pytestmark = pytest.mark.asyncio(loop_scope="module")


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def deployment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("live")
    data_directory = directory / "data"
    await run_command("generate", data_directory, "--banks", 2)
    with Deployment(directory, coordinator_count=3) as deployment:
        await deployment.provision(
            banks=BANKS,
            schema=load_schema(data_directory / "schema.json"),
            rounds=RoundSettings(count=100_000, quorum=2),
            budget=BudgetSettings(window_seconds=20),
        )
        deployment.start_servers()
        for bank, bank_directory in zip(BANKS, sorted(data_directory.glob("bank-*")), strict=False):
            deployment.copy_bundle(bank)
            deployment.start_process("client", bank, "--data", bank_directory)
        await deployment.wait_until(lambda: len(deployment.list_commits()) > 5)
        await deployment.wait_until(deployment.are_replicas_serving)
        yield deployment


@pytest_asyncio.fixture(loop_scope="module")
async def page():
    executable_path = shutil.which("chromium")
    if executable_path is None:
        pytest.skip("chromium is not on PATH")
    async with async_playwright() as playwright:
        browser = await playwright.chromium.launch(executable_path=executable_path)
        yield await browser.new_page()
        await browser.close()


def load_bundle(deployment, name):
    return load_node(deployment.output_directory / "bundles" / name)


async def fetch_metrics(deployment, caller, role, server):
    node = load_bundle(deployment, caller)
    async with (
        create_session(node.credentials, role) as session,
        session.get(f"{node.run.get_server(server).url}/metrics") as response,
    ):
        await raise_for_refusal(response)
        families = text_string_to_metric_families(await response.text())
    return {
        (sample.name, *sample.labels.values()): sample.value
        for family in families
        for sample in family.samples
    }


async def fetch_status(deployment):
    exit_code, output = await run_command("status", deployment.output_directory, "--json")
    return exit_code, json.loads(output)


async def test_status_names_the_leader_and_each_server(deployment):
    exit_code, status = await fetch_status(deployment)
    assert exit_code == 0
    assert status["leader"]["round"] > 5
    assert set(status["leader"]["usage_by_bank"]) == {"north", MARKUP_BANK}
    assert [server["name"] for server in status["servers"]] == list(deployment.server_roles)

    _, table = await run_command("status", deployment.output_directory / "bundles" / "operator")
    assert "leader of epoch" in table
    assert table.count("follower") == 2


async def test_metrics_are_for_the_operator_only(deployment):
    with pytest.raises(RefusalError) as refusal:
        await fetch_metrics(deployment, "absent", Role.AGGREGATOR, "leaf")
    assert refusal.value.reason is Reason.WRONG_ROLE

    metrics = await fetch_metrics(deployment, "operator", Role.AGGREGATOR, "leaf")
    assert metrics["fallowmere_refusals_total", "wrong_role"] == 1
    root_metrics = await fetch_metrics(deployment, "operator", Role.AGGREGATOR, "root")
    assert sum(values["fallowmere_metered_bytes_total",] for values in (metrics, root_metrics)) > 10_000
    _, status = await fetch_status(deployment)
    metrics = await fetch_metrics(deployment, "operator", Role.COORDINATOR, status["leader_name"])
    assert metrics["fallowmere_is_leader",] == 1
    assert metrics["fallowmere_committed_round",] >= 5


async def test_dashboard_is_read_only_and_refuses_foreign_host_names(deployment):
    async with (
        serve_dashboard(load_bundle(deployment, "operator"), 0) as url,
        aiohttp.ClientSession() as session,
    ):
        async with session.get(url, headers={"Host": "example.org"}) as response:
            assert response.status == 403
        async with session.post(url) as response:
            assert response.status == 405


async def test_report_needs_no_other_file_and_keeps_names_as_text(deployment, page, tmp_path):
    report_path = tmp_path / "report.html"
    await run_command("report", deployment.output_directory, "--output", report_path)
    requested_urls = []
    page.on("request", lambda request: requested_urls.append(request.url))
    await page.goto(report_path.as_uri())
    assert requested_urls == [report_path.as_uri()]
    await expect(page.locator("section svg")).to_have_count(6)
    await expect(page.get_by_label("Banks", exact=True)).to_contain_text(MARKUP_BANK)
    await expect(page.locator("img")).to_have_count(0)


async def test_dashboard_follows_failures_and_says_what_is_missing(deployment, page):
    async with serve_dashboard(load_bundle(deployment, "operator"), 0) as url:
        await page.goto(url)
        await expect(page.get_by_label("Quality on held-out trusted rows")).to_contain_text(
            "average precision"
        )
        _, status = await fetch_status(deployment)
        leader_row = page.get_by_label("Servers").get_by_role("row").filter(has_text=status["leader_name"])
        await expect(leader_row).to_contain_text("leader of epoch")

        await asyncio.gather(
            deployment.stop_process(status["leader_name"], signal.SIGKILL), deployment.stop_process("north")
        )
        await expect(leader_row).to_contain_text("unhealthy", timeout=TIMEOUT_MILLISECONDS)
        await expect(page.get_by_role("status")).to_contain_text(
            "waiting for banks", timeout=TIMEOUT_MILLISECONDS
        )
