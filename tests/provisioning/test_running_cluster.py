"""The operator's and the banks' tasks of docs/operations.md, on one running cluster."""

import json
import signal

import msgspec
import pytest

from fallowmere.config import load_node
from fallowmere.data.files.layout import list_banks
from fallowmere.data.schema import load_schema
from fallowmere.generator import GeneratorSettings, generate_data
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.replication.etcd_client import create_etcd_session
from fallowmere.training.settings import TrainingSettings
from fallowmere.transport.client import CONNECTION_ERRORS
from tests.support.counting_proxy import CountingProxy
from tests.support.deployment import Deployment, run_command

PROXIED_BANK, KEY_HOLDER, LATE_BANK = BANKS = ("Crédit Zürich S.A.", "north&south+100%", "LATE.bank")
PROXY_LOGIN = "bank:proxy-secret"


async def list_preflight_failures(deployment, name):
    _, output = await run_command("preflight", deployment.get_bundle(name), "--json")
    return {finding["code"] for finding in json.loads(output)["findings"] if finding["status"] == "failed"}


async def check_etcd_admits_only_coordinators(deployment):
    coordinator = deployment.coordinators[0]
    etcd = load_node(deployment.get_bundle(coordinator.name)).etcd_credentials
    for port in (coordinator.etcd_client_port, coordinator.etcd_peer_port):
        url = f"https://{coordinator.host}:{port}/version"
        async with create_etcd_session(etcd) as session, session.get(url) as response:
            assert response.status == 200
        for name in (KEY_HOLDER, "leaf"):
            member = load_node(deployment.get_bundle(name)).credentials
            async with create_etcd_session(msgspec.structs.replace(member, ca_path=etcd.ca_path)) as session:
                with pytest.raises(CONNECTION_ERRORS):
                    await session.get(url)


def find_leader(deployment):
    terms = [
        (event["epoch"], server.name)
        for server in deployment.coordinators
        for event in deployment.list_events(server.name, "term_started")
    ]
    return max(terms)[1]


async def test_banks_join_reconnect_renew_and_are_revoked_during_a_run(tmp_path):
    data_directory = tmp_path / "data"
    generate_data(
        data_directory, GeneratorSettings(bank_count=3, min_rows=500, trusted_rows=300, test_frauds=1), 1
    )
    data = {name: data_directory / bank for name, bank in zip(BANKS, list_banks(data_directory), strict=True)}
    settings = {
        "schema": load_schema(data_directory / "schema.json"),
        "training": TrainingSettings(local_steps=1),
        "rounds": RoundSettings(count=10**6, cohort_size=2, quorum=2, timeout_seconds=10),
        "budget": BudgetSettings(limit_bytes=10**9),
    }
    with Deployment(tmp_path, coordinator_count=3) as deployment:
        key_directory = deployment.get_bundle(KEY_HOLDER)
        await run_command("provision", "request", KEY_HOLDER, "--output", key_directory)
        await deployment.provision("--requests", key_directory, banks=BANKS[:2], **settings)
        for name in BANKS[:2]:
            deployment.copy_bundle(name)
        proxy = CountingProxy(login=PROXY_LOGIN, port=deployment.reserve_port())
        with (deployment.get_bundle(PROXIED_BANK) / "node.toml").open("a") as file:
            file.write(f'proxy = "http://{PROXY_LOGIN}@127.0.0.1:{proxy.port}"\n')
        for name in BANKS[:2]:
            deployment.start_process("client", name, "--data", data[name])

        # The banks start before their proxy and the servers.
        await deployment.wait_until(lambda: len(deployment.list_events(PROXIED_BANK, "request_failed")) >= 3)
        assert await list_preflight_failures(deployment, PROXIED_BANK) == {"proxy_unreachable"}
        deployment.start_servers()
        async with proxy:
            await deployment.wait_for_contribution(PROXIED_BANK)
            for name in (*BANKS[:2], "leaf", "coordinator-0"):
                assert await list_preflight_failures(deployment, name) == set()
            await deployment.provision(banks=BANKS, **settings)
            deployment.copy_bundle(LATE_BANK)
            deployment.start_process("client", LATE_BANK, "--data", data[LATE_BANK])
            await deployment.wait_for_contribution(LATE_BANK)
        assert proxy.byte_count > 0
        await check_etcd_admits_only_coordinators(deployment)

        await renew_all_certificates(deployment)
        # The proxy comes back: the bank reconnects by itself, with its renewed certificate.
        async with proxy:
            await deployment.wait_for_contribution(PROXIED_BANK)
            assert await list_preflight_failures(deployment, "root") == set()
            for name in (PROXIED_BANK, "leaf", "coordinator-0"):
                assert deployment.list_events(name, "certificate_reloaded")
            await check_revocation(deployment, data[KEY_HOLDER])
            await check_readmission(deployment, data[KEY_HOLDER])

        for name in list(deployment.processes):
            assert await deployment.stop_process(name) == 0
    logs = [*tmp_path.glob("hosts/*/output.log"), *tmp_path.glob("hosts/*/state/events.jsonl")]
    for path in logs:
        assert "proxy-secret" not in path.read_text()
        assert "Traceback" not in path.read_text(), path.read_text()


async def renew_all_certificates(deployment):
    assert (await run_command("provision", "renew", deployment.output_directory))[0] == 0
    for name in deployment.processes:
        deployment.copy_bundle(name, "*.pem")


async def check_revocation(deployment, data_directory):
    """The revocation must outlive the leader and the aggregator, whose bundles do not list it."""

    def count_refusals():
        events = deployment.list_events("leaf", "request_refused")
        return sum(
            (event["peer"], event["reason"]) == (KEY_HOLDER, "certificate_revoked") for event in events
        )

    deployment.revoked_banks.add(KEY_HOLDER)
    exit_code, output = await run_command(
        "provision", "revoke", deployment.output_directory, KEY_HOLDER, "--timeout", 200
    )
    assert exit_code == 0, output
    await deployment.wait_until(count_refusals)
    first_round_without_bank = len(deployment.list_commits()) + 2
    await deployment.wait_until(deployment.processes[KEY_HOLDER].poll)
    assert await deployment.stop_process(KEY_HOLDER) == 2
    assert "certificate is revoked" in (deployment.get_bundle(KEY_HOLDER) / "output.log").read_text()

    await deployment.wait_until(deployment.are_replicas_serving)
    await deployment.stop_process(find_leader(deployment), signal.SIGKILL)
    await deployment.stop_process("leaf", signal.SIGKILL)
    refusal_count = count_refusals()
    deployment.start_process("aggregator", "leaf")
    deployment.start_process("client", KEY_HOLDER, "--data", data_directory)
    await deployment.wait_until(lambda: count_refusals() > refusal_count)
    await deployment.stop_process(KEY_HOLDER)
    for _ in range(2):
        await deployment.wait_for_contribution(LATE_BANK)
    assert await list_preflight_failures(deployment, KEY_HOLDER) == {"certificate_revoked"}
    records = deployment.list_commits()[first_round_without_bank:]
    assert {entry.bank for record in records for entry in record.contributions} == {PROXIED_BANK, LATE_BANK}


async def check_readmission(deployment, data_directory):
    assert (await run_command("provision", "rekey", deployment.output_directory, KEY_HOLDER))[0] == 0
    deployment.copy_bundle(KEY_HOLDER, "*.pem")
    deployment.revoked_banks.clear()
    deployment.start_process("client", KEY_HOLDER, "--data", data_directory)
    await deployment.wait_for_contribution(KEY_HOLDER)
