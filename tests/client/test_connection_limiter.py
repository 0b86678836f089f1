"""The order and the rate of a bank's connections before its catch-up."""

import asyncio
import math
import time
from contextlib import AsyncExitStack, closing, suppress

import pytest

from fallowmere.client import connection_limiter
from fallowmere.client.connection_limiter import ConnectionRateLimiter
from fallowmere.client.meter import Meter, get_start_reserve, open_client_meter
from fallowmere.errors import InputError
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.provisioning.provision import provision
from tests.client.test_unknown_usage import HANDSHAKE_BYTES, create_policy
from tests.support.bundles import create_run, get_member_credentials
from tests.support.deployment import run_command

# Its token bucket gains one connection in 40 minutes.
LIMIT_BYTES = 200_000


@pytest.fixture
def limiter(tmp_path):
    provision(create_run(), tmp_path)
    with open_client_meter(tmp_path, create_policy(LIMIT_BYTES)) as meter:
        yield ConnectionRateLimiter(meter, get_member_credentials(tmp_path, "bank-a"))


async def send_handshake(limiter, aggregator, refusal=None, timeout_seconds=1.0):
    """Return whether the limiter admits a connection within `timeout_seconds`."""
    async with AsyncExitStack() as stack:
        try:
            async with asyncio.timeout(timeout_seconds):
                await stack.enter_async_context(limiter.admit_connection(aggregator))
        except TimeoutError:
            return False
        await asyncio.sleep(0)
        limiter.count_bytes(aggregator, HANDSHAKE_BYTES)
        if refusal:
            raise RefusalError(refusal, "the certificate is not valid")
    return True


async def test_simultaneous_connections_fit_the_start_reserve(limiter):
    admissions = await asyncio.gather(*(send_handshake(limiter, f"leaf-{index}") for index in range(12)))
    assert 0 < sum(admissions) * HANDSHAKE_BYTES <= get_start_reserve(LIMIT_BYTES)


@pytest.mark.parametrize("reason", [Reason.CERTIFICATE_REVOKED, Reason.CERTIFICATE_EXPIRED])
async def test_refused_certificate_leaves_a_connection_to_its_replacement(limiter, tmp_path, reason):
    for index in range(6):
        with suppress(RefusalError):
            await send_handshake(limiter, f"leaf-{index}", reason)
    retry = asyncio.create_task(send_handshake(limiter, "leaf-0", timeout_seconds=None))
    exit_code, output = await run_command("provision", "renew", tmp_path, "bank-a")
    assert exit_code == 0, output
    assert await asyncio.wait_for(retry, 30)


@pytest.mark.parametrize("remedy", ["new certificate", "another aggregator"])
async def test_revocation_is_final_unless_it_is_remedied_in_time(tmp_path, monkeypatch, remedy):
    provision(create_run(), tmp_path)
    with closing(Meter(tmp_path, create_policy(10**9))) as meter:
        limiter = ConnectionRateLimiter(meter, get_member_credentials(tmp_path, "bank-a"))
        with pytest.raises(RefusalError):
            await send_handshake(limiter, "leaf-0", Reason.CERTIFICATE_REVOKED)
        limiter.check_revocation(disconnected_at=-math.inf)
        monkeypatch.setattr(connection_limiter, "REVOCATION_TIMEOUT_SECONDS", 0)
        with pytest.raises(InputError, match="certificate is revoked"):
            limiter.check_revocation(disconnected_at=-math.inf)
        limiter.check_revocation(disconnected_at=time.monotonic() + 60)
        if remedy == "new certificate":
            assert (await run_command("provision", "rekey", tmp_path, "bank-a"))[0] == 0
        else:
            assert await send_handshake(limiter, "leaf-1")
        limiter.check_revocation(disconnected_at=-math.inf)
