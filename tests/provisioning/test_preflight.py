"""Each misconfiguration must get its own diagnosis."""

import asyncio
import json
import socket
import time
from datetime import timedelta

import pytest
from aiohttp import web

from fallowmere.config import AggregatorConfig, CoordinatorConfig, load_node
from fallowmere.errors import FallowmereError
from fallowmere.protocol.refusals import PROTOCOL_VERSION
from fallowmere.provisioning import lifecycle
from fallowmere.provisioning.preflight import run_preflight
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.training.settings import compute_job_digest
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import HELLO_PATH
from fallowmere.transport.server import add_hello_route, serve
from tests.support.bundles import HOST, create_run, get_member_credentials
from tests.support.commands import invoke_command
from tests.support.counting_proxy import CountingProxy

JOB = compute_job_digest(create_run().training, create_run().schema)


@pytest.fixture
def directory(tmp_path):
    provision(create_run(), tmp_path)
    return tmp_path


@pytest.fixture
def closed_port():
    with socket.socket() as bound_socket:
        bound_socket.bind((HOST, 0))
        yield bound_socket.getsockname()[1]


def serve_hello(directory, name="aggregator-0", **options):
    app = web.Application()
    add_hello_route(app, Role.AGGREGATOR, name, JOB)
    return serve(app, get_member_credentials(directory, name), HOST, 0, **options)


async def list_problems(directory, port, host=HOST, proxy=None, timeout_seconds=20):
    run = create_run(aggregators=(AggregatorConfig(name="aggregator-0", host=host, port=port),))
    node = load_node(get_bundle_directory(directory, "bank-a"), run=run, proxy=proxy)
    findings = await run_preflight(node, timeout_seconds)
    assert "secret" not in repr(findings)
    assert all(finding.advice for finding in findings if finding.status != "ok")
    return [finding.code for finding in findings if finding.status != "ok"]


def provision_aggregator(directory, port):
    provision(
        create_run(aggregators=(AggregatorConfig(name="aggregator-0", host=HOST, port=port),)), directory
    )


async def invoke_preflight(directory, *options):
    bundle_directory = get_bundle_directory(directory, "bank-a")
    return await asyncio.to_thread(invoke_command, "preflight", bundle_directory, *options)


async def test_table_escapes_control_characters_from_the_server(directory):
    app = web.Application()
    add_hello_route(app, Role.AGGREGATOR, "other\x1b[2J\nname", JOB)
    async with serve(app, get_member_credentials(directory, "aggregator-0"), HOST, 0) as port:
        provision_aggregator(directory, port)
        result = await invoke_preflight(directory)
    assert r"is other\x1b[2J\nname" in result.output


async def test_command_prints_a_table_or_json_and_sets_its_exit_code(directory):
    async with serve_hello(directory) as port:
        provision_aggregator(directory, port)
        result = await invoke_preflight(directory, "--json")
        assert (result.exit_code, json.loads(result.output)["passed"]) == (0, True)
        assert [row["code"] for row in json.loads(result.output)["findings"]] == [
            "certificate_valid",
            "category_key_valid",
            "connected",
        ]
        lifecycle.renew_certificates(directory, ["bank-a"], timedelta(hours=-1))
        result = await invoke_preflight(directory)
    assert result.exit_code == 1
    assert "aggregator-0  failed" in result.output


@pytest.mark.parametrize(
    ("name", "lifetime", "expected"),
    [
        ("bank-a", timedelta(days=3), ["certificate_expiring"]),
        ("bank-a", timedelta(hours=-1), ["certificate_expired", "certificate_expired"]),
        ("aggregator-0", timedelta(hours=-1), ["server_certificate_expired"]),
    ],
)
async def test_expiry(directory, name, lifetime, expected):
    lifecycle.renew_certificates(directory, [name], lifetime)
    async with serve_hello(directory) as port:
        assert await list_problems(directory, port) == expected


async def test_revoked_certificate(directory):
    lifecycle.revoke_members(directory, ["bank-a"])
    async with serve_hello(directory) as port:
        assert await list_problems(directory, port) == ["certificate_revoked"]


async def test_wrong_name_role_or_authority_of_the_server(directory):
    async with serve_hello(directory) as port:
        assert await list_problems(directory, port, host="localhost") == ["server_name_mismatch"]
    async with serve_hello(directory, "coordinator-0") as port:
        assert await list_problems(directory, port) == ["wrong_server_role"]
    provision(create_run(), directory / "other")
    async with serve_hello(directory / "other") as port:
        assert await list_problems(directory, port) == ["server_untrusted"]


@pytest.mark.parametrize(
    ("file_names", "source", "expected"),
    [
        (["key.pem"], "bundles/bank-b", ["credentials_unusable"]),
        (["key.pem", "certificate.pem"], "bundles/bank-b", ["identity_mismatch"]),
        (["key.pem", "certificate.pem"], "other/bundles/bank-a", ["wrong_authority", "connection_lost"]),
    ],
)
async def test_mixed_up_bundle(directory, file_names, source, expected):
    provision(create_run(), directory / "other")
    for file_name in file_names:
        (directory / source / file_name).replace(directory / "bundles" / "bank-a" / file_name)
    async with serve_hello(directory) as port:
        assert await list_problems(directory, port) == expected


async def test_other_versions_job_and_clock(directory):
    async def get_hello(request):
        hello = {"role": "aggregator", "name": "aggregator-9", "version": "9.0", "job": "other"}
        return web.json_response(
            hello | {"protocol_version": PROTOCOL_VERSION + 1, "time": time.time() + 600}
        )

    app = web.Application()
    app.router.add_get(HELLO_PATH, get_hello)
    async with serve(app, get_member_credentials(directory, "aggregator-0"), HOST, 0) as port:
        problems = await list_problems(directory, port)
    assert problems == ["wrong_server", "protocol_mismatch", "model_mismatch", "clock_skew"]


async def test_proxy(directory, closed_port):
    async with serve_hello(directory) as port, CountingProxy(login="bank:secret") as proxy:
        for login, proxy_port, expected in [
            ("bank:secret@", proxy.port, []),
            ("", proxy.port, ["proxy_authentication"]),
            ("bank:wrong-secret@", proxy.port, ["proxy_authentication"]),
            ("bank:secret@", closed_port, ["proxy_unreachable"]),
        ]:
            assert (
                await list_problems(directory, port, proxy=f"http://{login}{HOST}:{proxy_port}") == expected
            )


async def test_closed_silent_or_plaintext_port(directory, closed_port):
    assert await list_problems(directory, closed_port) == ["unreachable"]
    with socket.create_server((HOST, 0)) as silent_socket:
        assert await list_problems(directory, silent_socket.getsockname()[1], timeout_seconds=0.2) == [
            "timeout"
        ]

    async def answer_in_plaintext(reader, writer):
        writer.write(b"HTTP/1.1 400 Bad Request\r\n\r\n")
        await reader.read()
        writer.close()

    async with await asyncio.start_server(answer_in_plaintext, HOST, 0) as server:
        assert await list_problems(directory, server.sockets[0].getsockname()[1]) == ["tls_failed"]


def test_undelivered_revocation_is_an_error(tmp_path, closed_port):
    run = create_run(coordinators=(CoordinatorConfig(name="coordinator-0", host=HOST, port=closed_port),))
    provision(run, tmp_path / "undelivered")
    with pytest.raises(FallowmereError, match="Running servers may still accept"):
        lifecycle.publish_revocations(tmp_path / "undelivered", timeout_seconds=0)
