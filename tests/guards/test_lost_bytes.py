"""Real servers, and banks whose uploads end early. `Charges` shows what a bank without a disk learns."""

import asyncio

import msgspec
import pytest

from fallowmere.protocol.bank_messages import Charges, Chunk, Join, Receipt, Response
from fallowmere.protocol.refusals import Reason
from fallowmere.protocol.settings import RoundSettings
from fallowmere.transport.client import create_session
from fallowmere.transport.frames import receive_frame, send_frame
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import SESSION_PATH
from tests.guards.consortium import Bank, Consortium, Upload, get_reason
from tests.support.bundles import get_member_credentials
from tests.support.deployment import Deployment

BANKS = ("bank-a", "bank-b")


@pytest.fixture
async def consortium(tmp_path):
    """The quorum needs both banks, and a grant expires after 5 s."""
    with Deployment(tmp_path, coordinator_count=1) as deployment:
        await deployment.provision(
            banks=BANKS, rounds=RoundSettings(count=10, quorum=2, timeout_seconds=5.0, staleness_limit=0)
        )
        deployment.start_servers()
        await deployment.wait_until(lambda: deployment.list_events("leaf", "leader_followed"))
        await deployment.wait_until(deployment.list_commits)
        yield Consortium(deployment)


async def fetch_usage(consortium, bank):
    credentials = get_member_credentials(consortium.deployment.output_directory, bank)
    url = f"{consortium.run.get_server('leaf').url}{SESSION_PATH}"
    async with create_session(credentials, Role.AGGREGATOR) as session, session.ws_connect(url) as socket:
        await send_frame(socket, Join())
        while not isinstance(
            message := await receive_frame(socket, msgspec.msgpack.Decoder(Response)), Charges
        ):
            pass
    return sum(byte_count for _, byte_count in message.charges)


@pytest.mark.parametrize(
    ("changes", "reasons"),
    [({"base": "0" * 64}, {Reason.WRONG_BASE}), ({}, {Reason.INVALID_GRANT, Reason.STALE})],
    ids=["refused_offer", "expired_grant"],
)
async def test_answered_upload_is_charged_in_full_until_its_last_byte_arrives(consortium, changes, reasons):
    payload = bytes(consortium.get_head().layout.payload_size)
    async with Bank(consortium, BANKS[0]) as bank, Bank(consortium, BANKS[1]) as witness:
        await asyncio.gather(bank.wait_for_assignment(), witness.wait_for_assignment())
        # Without a quorum of banks there is no further grant, whose charge would hide a missing one.
        await witness.disconnect()
        await asyncio.sleep(1)
        await bank.send_offer(Upload(payload), **changes)
        await bank.send_message(Chunk(memoryview(payload)[:10], is_last=False))
        assert await get_reason(bank.receive_message(Receipt)) in reasons
    await asyncio.sleep(2)
    assert await fetch_usage(consortium, BANKS[0]) > len(payload) > 10_000


async def test_process_whose_session_is_replaced_is_told_why(consortium):
    async with Bank(consortium, BANKS[0]) as first, Bank(consortium, BANKS[0]) as second:
        await first.send_message(None)
        await asyncio.sleep(1)
        await second.send_message(None)
        assert await get_reason(first.receive_message(Receipt)) is Reason.CONFLICT
