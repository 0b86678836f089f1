"""Status, metrics, dashboard and report against a cluster that is started from its bundles."""

import asyncio
import json
import re
import shutil
import signal

import aiohttp
import pytest
import pytest_asyncio
from playwright.async_api import expect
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


async def provision_run(deployment, round_count):
    await deployment.provision(
        banks=BANKS,
        schema=load_schema(deployment.directory / "data" / "schema.json"),
        rounds=RoundSettings(count=round_count, quorum=2),
        budget=BudgetSettings(window_seconds=20),
    )


def start_bank(deployment, bank):
    data_directories = sorted(deployment.directory.glob("data/bank-*"))
    deployment.copy_bundle(bank)
    deployment.start_process("client", bank, "--data", data_directories[BANKS.index(bank)])


@pytest_asyncio.fixture(scope="module", loop_scope="module")
async def deployment(tmp_path_factory):
    directory = tmp_path_factory.mktemp("live")
    data_directory = directory / "data"
    await run_command("generate", data_directory, "--banks", 2, "--trusted-rows", 10_000)
    with Deployment(directory, coordinator_count=3) as deployment:
        await provision_run(deployment, 100_000)
        deployment.start_servers()
        for bank in BANKS[:2]:
            start_bank(deployment, bank)
        await deployment.wait_until(lambda: len(deployment.list_commits()) > 5)
        await deployment.wait_until(deployment.are_replicas_serving)
        yield deployment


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
        serve_dashboard(deployment.output_directory, 0) as url,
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
    await expect(page.locator("section svg")).to_have_count(4)
    await expect(page.get_by_label("Banks", exact=True)).to_contain_text(MARKUP_BANK)
    await expect(page.locator("img")).to_have_count(0)


async def test_refusal_counts_survive_the_crash_of_an_aggregator(deployment):
    async def fetch_refusal_count():
        _, status = await fetch_status(deployment)
        return next(bank["refusals"] for bank in status["banks"] if bank["name"] == "north").get("wrong_role")

    with pytest.raises(RefusalError):
        await fetch_metrics(deployment, "north", Role.AGGREGATOR, "leaf")
    async with asyncio.timeout(TIMEOUT_MILLISECONDS / 1000):
        while not await fetch_refusal_count():
            continue
    link_count = len(deployment.list_events("leaf", "leader_followed"))
    await deployment.stop_process("leaf", signal.SIGKILL)
    assert await fetch_refusal_count() == 1
    deployment.start_process("aggregator", "leaf")
    await deployment.wait_until(lambda: len(deployment.list_events("leaf", "leader_followed")) > link_count)
    shutil.rmtree(load_bundle(deployment, "operator").state_directory)
    assert await fetch_refusal_count() == 1
    _, output = await run_command("status", deployment.output_directory, "--banks")
    assert re.search(r"north  refused: .*request not allowed for this certificate \(1\)", output)


async def test_dashboard_follows_failures_and_the_end_of_the_run(deployment, page):
    async def expect_text(locator, text):
        await expect(locator).to_contain_text(text, timeout=TIMEOUT_MILLISECONDS)
        await page.evaluate("scrollTo(0, 0)")
        await expect(locator).to_be_in_viewport()

    async def stop_servers():
        running_servers = deployment.server_roles.keys() & deployment.processes
        await asyncio.gather(*map(deployment.stop_process, running_servers))

    banner, alerts = page.get_by_role("status"), page.get_by_label("Server alerts")
    async with serve_dashboard(deployment.output_directory, 0) as url:
        await page.goto(url)
        await page.get_by_label("Search banks").fill("north")
        await expect_text(banner, "Training: round")
        await expect_text(page.get_by_label("Time left"), "about")
        await expect_text(page.get_by_label("Conclusion"), "for random scores")

        leader_name = (await fetch_status(deployment))[1]["leader_name"]
        await asyncio.gather(
            *(deployment.stop_process(name, signal.SIGKILL) for name in (leader_name, "north"))
        )
        await expect_text(alerts, f"Coordinator {leader_name} is down: it accepts no connection")
        await expect_text(banner, re.compile(r"Stalled for \d+.*: too few banks"))
        await expect_text(page.get_by_label("Missing banks"), "north")

        await stop_servers()
        await expect_text(banner, "No server answers")
        assert (await fetch_status(deployment))[0] == 1

        round_count = len(deployment.list_commits()) + 3
        await provision_run(deployment, round_count)
        deployment.start_servers()
        start_bank(deployment, "north")
        await expect_text(banner, f"Finished after {round_count:,} rounds")

        await expect(alerts).to_have_count(0)
        exit_code, status = await fetch_status(deployment)
        assert (exit_code, status["state"]) == (0, "finished")

        await stop_servers()
        dead_servers = page.get_by_label("Servers").get_by_text("down", exact=True)
        await expect(dead_servers).to_have_count(5, timeout=TIMEOUT_MILLISECONDS)
        await expect_text(banner, "No server answers")
        await expect(page.locator("#bank-rows tr:visible")).to_contain_text("north")
    exit_code, status = await fetch_status(deployment)
    assert (exit_code, status["state"], status["service"]) == (1, "unreachable", None)
