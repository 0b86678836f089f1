"""Provokes the refusals that are HTTP responses. These requests bypass the relay."""

import asyncio
from contextlib import suppress
from datetime import timedelta

import aiohttp

from benchmarks.independent_check.deployment import AGGREGATORS, Deployment
from benchmarks.independent_check.relay import SERVER_HOST, create_context
from fallowmere.provisioning.lifecycle import renew_certificates


async def probe_starting_aggregator(deployment: Deployment) -> None:
    """Ask an aggregator that has never reached a coordinator."""
    deployment.start_node(AGGREGATORS[0])
    async with asyncio.timeout(120):
        while True:
            with suppress(aiohttp.ClientConnectionError):
                return await _send_request(deployment, "unavailable", deployment.probe_bank, "session")
            await asyncio.sleep(0.2)


async def probe_running_servers(deployment: Deployment, leader: str) -> None:
    """Send one request for each refusal that needs no grant."""
    bank, commits = deployment.probe_bank, f"commits/{deployment.recorder.provisioned_run}"
    await _send_request(deployment, "protocol_mismatch", bank, "session", version="2")
    await _send_request(deployment, "wrong_role", bank, f"{commits}/0", leader)
    await _send_request(deployment, "wrong_role", bank, "revocations", leader, {"serials": [1]})
    await _send_request(deployment, "not_found", "operator", f"{commits}/999999", leader)
    await _send_request(deployment, "wrong_role", bank, "operator", leader, {"type": "ListRuns"})
    for follower in set(deployment.coordinators) - {leader}:
        await _send_request(deployment, "not_leader", "operator", "revocations", follower, {"serials": []})
    # The command line issues no certificate for less than a day.
    renew_certificates(deployment.bundles_directory.parent, [bank], timedelta(hours=-1))
    create_context.cache_clear()
    await _send_request(deployment, "certificate_expired", bank, "session")


async def _send_request(
    deployment: Deployment,
    expected: str,
    sender: str,
    path: str,
    server: str = AGGREGATORS[0],
    body: dict | None = None,
    version: str = "4",
) -> None:
    url = f"https://{SERVER_HOST}:{deployment.ports[server]}/v1/{path}"
    context = create_context(deployment.bundles_directory / sender)
    async with (
        aiohttp.ClientSession(headers={"Fallowmere-Version": version}) as session,
        session.request("POST" if body else "GET", url, json=body, ssl=context) as response,
    ):
        is_typed = response.content_type.endswith("refusal+json")
        reason = (await response.json())["reason"] if is_typed else "untyped"
        deployment.recorder.add_event("refusal", reason=reason, status=response.status, expected=expected)
