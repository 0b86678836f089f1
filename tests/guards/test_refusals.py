"""Each bad request gets a typed refusal from a real server, and the round commits as if it was not sent."""

import asyncio
from contextlib import suppress
from datetime import timedelta

import msgspec
import numpy as np
import pytest

from fallowmere.codec.layout import PAYLOAD_HEADER_SIZE
from fallowmere.codec.payload import encode_abstention
from fallowmere.protocol.bank_messages import Chunk, Receipt
from fallowmere.protocol.messages import SumRequest
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import BudgetSettings, RoundSettings
from fallowmere.provisioning.lifecycle import renew_certificates
from fallowmere.transport import routes
from fallowmere.transport.client import CONNECTION_ERRORS
from fallowmere.transport.revocation_requests import Revocation
from fallowmere.transport.routes import HELLO_PATH, REVOCATIONS_PATH
from fallowmere.transport.wire import VERSION_HEADER
from tests.guards.consortium import COORDINATOR, Bank, Consortium, OpenRound, create_payload, get_reason
from tests.support.deployment import Deployment, run_command

BANKS = tuple(f"bank-{index}" for index in range(80))
BUDGET_BYTES = 600_000


@pytest.fixture(scope="module")
def unused_banks():
    """Each test has banks of its own, with an unspent budget and a valid certificate."""
    return iter(BANKS)


@pytest.fixture(scope="module")
def consortium(tmp_path_factory, unused_banks):
    async def start_consortium(deployment):
        await deployment.provision(
            banks=BANKS,
            rounds=RoundSettings(count=10**6, cohort_size=2, quorum=2),
            budget=BudgetSettings(limit_bytes=BUDGET_BYTES),
        )
        deployment.start_servers()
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


async def replace_bank(open_round, name):
    """Commit the round with the bank `name` instead of the bank under test."""
    async with Bank(open_round.consortium, name) as open_round.bank:
        await open_round.retry_and_commit()


def fill_payload(payload, layout, value):
    """Overwrite the first segment with `value`, apart from its row indices."""
    segment = layout.segments[0]
    start, end = PAYLOAD_HEADER_SIZE + segment.index_size, PAYLOAD_HEADER_SIZE + segment.encoded_size
    return payload[:start] + np.full(end - start, value, np.float32).tobytes()[: end - start] + payload[end:]


INVALID_PAYLOADS = {
    "nan": (lambda payload, layout: fill_payload(payload, layout, np.nan), Reason.NON_FINITE),
    "infinite": (lambda payload, layout: fill_payload(payload, layout, np.inf), Reason.NON_FINITE),
    "huge": (lambda payload, layout: fill_payload(payload, layout, 1e12), Reason.NORM_EXCEEDED),
    "largest_float": (lambda payload, layout: fill_payload(payload, layout, 3e38), Reason.NORM_EXCEEDED),
    "abstention": (lambda _, layout: encode_abstention(layout), Reason.NON_FINITE),
    "too_long": (lambda payload, _: payload + b"\0", Reason.OVERSIZED),
    "too_short": (lambda payload, _: payload[:-1], Reason.TRUNCATED),
    "wrong_magic": (lambda payload, _: b"JUNK" + payload[4:], Reason.MALFORMED),
    "wrong_format_version": (lambda payload, _: payload[:4] + b"\x63" + payload[5:], Reason.MALFORMED),
}


@pytest.mark.parametrize(("corrupt_payload", "reason"), INVALID_PAYLOADS.values(), ids=INVALID_PAYLOADS)
async def test_invalid_payload(open_round, corrupt_payload, reason):
    assert (
        await get_reason(
            open_round.bank.upload_payload(corrupt_payload(open_round.payload, open_round.parent.layout))
        )
        is reason
    )
    await open_round.retry_and_commit()


@pytest.mark.parametrize(
    ("changes", "reason"),
    [
        ({"digest": "0" * 64}, Reason.MALFORMED),
        ({"round": "two"}, Reason.MALFORMED),
        ({"round": 1}, Reason.WRONG_BASE),
        ({"base": "0" * 64}, Reason.WRONG_BASE),
        ({"grant": 10**6}, Reason.INVALID_GRANT),
        ({"body": b"short"}, Reason.TRUNCATED),
    ],
    ids=["wrong_digest", "wrong_type", "old_round", "wrong_base", "forged_grant", "short_body"],
)
async def test_invalid_offer(open_round, changes, reason):
    assert await get_reason(open_round.bank.upload_payload(open_round.payload, **changes)) is reason
    await open_round.retry_and_commit()


async def test_connection_lost_within_the_body(open_round):
    bank, deployment, payload = open_round.bank, open_round.consortium.deployment, open_round.payload
    await bank.send_offer(payload)
    await bank.send_message(Chunk(memoryview(payload)[: len(payload) // 2], is_last=False))
    used_grant = bank.assignment.grant
    await open_round.retry_and_commit()
    assert bank.assignment.grant > used_grant
    assert [event["bank"] for event in deployment.list_events("leaf", "upload_accepted")].count(
        bank.name
    ) == 1


async def test_client_of_the_previous_protocol_is_told_to_upgrade(open_round):
    with pytest.raises(RefusalError, match=r"protocol_mismatch: .* version '1' .* same release"):
        await open_round.bank.send_request("POST", "leaf", "/v1/polls", headers={VERSION_HEADER: "1"})
    await open_round.retry_and_commit()


async def test_malformed_message_and_wrong_model(open_round):
    bank = open_round.bank
    await bank.send_message(["Unknown"])
    assert await get_reason(bank.receive_message(Receipt)) is Reason.MALFORMED
    assert await get_reason(bank.wait_for_assignment(job="0" * 64)) is Reason.MODEL_MISMATCH
    await open_round.retry_and_commit()


async def test_duplicate_is_absorbed_and_other_bytes_conflict(open_round):
    bank = open_round.bank
    assert await bank.upload_payload(open_round.payload) == Receipt(is_duplicate=False)
    assert await bank.upload_payload(open_round.payload) == Receipt(is_duplicate=True)
    other_payload = create_payload(open_round.parent.layout, seed=10**6)
    assert await get_reason(bank.upload_payload(other_payload)) is Reason.CONFLICT
    await open_round.commit()


async def test_identity_of_another_bank(open_round):
    bank, witness = open_round.bank, open_round.witness
    request = bank.upload_payload(open_round.payload, bank=witness.name, grant=witness.assignment.grant)
    assert await get_reason(request) is Reason.IDENTITY_MISMATCH
    await open_round.retry_and_commit()


async def test_bank_in_a_server_role(open_round):
    parent = open_round.parent
    sum_request = msgspec.msgpack.encode(SumRequest("leaf", parent.round + 1, (), ()))
    for method, server, path, body in [
        ("POST", "leaf", routes.SUMS_PATH, sum_request),
        ("GET", "leaf", routes.STATUS_PATH, None),
        ("GET", COORDINATOR, routes.LINK_PATH, None),
        ("GET", COORDINATOR, f"{routes.BLOBS_PATH}/{parent.state}", None),
        ("GET", COORDINATOR, f"{routes.COMMITS_PATH}/0", None),
        ("GET", COORDINATOR, REVOCATIONS_PATH, None),
        ("POST", COORDINATOR, REVOCATIONS_PATH, msgspec.json.encode(Revocation((1,)))),
    ]:
        request = open_round.bank.send_request(method, server, path, data=body)
        assert await get_reason(request) is Reason.WRONG_ROLE, path
    request = open_round.bank.send_request("GET", "leaf", f"{routes.BLOBS_PATH}/{parent.state}")
    assert await get_reason(request) is Reason.WRONG_ROLE
    await open_round.retry_and_commit()


async def test_aggregator_may_ask_only_its_descendants_for_a_sum(open_round):
    sum_request = msgspec.msgpack.encode(SumRequest("root", open_round.parent.round + 1, (), ()))
    async with Bank(open_round.consortium, "leaf") as aggregator:
        request = aggregator.send_request("POST", "root", routes.SUMS_PATH, data=sum_request)
        assert await get_reason(request) is Reason.WRONG_ROLE
    await open_round.retry_and_commit()


async def test_aggregator_cannot_revoke_a_certificate(open_round):
    async with Bank(open_round.consortium, "leaf") as aggregator:
        body = msgspec.json.encode(Revocation((1,)))
        request = aggregator.send_request("POST", COORDINATOR, REVOCATIONS_PATH, data=body)
        assert await get_reason(request) is Reason.WRONG_ROLE
    await open_round.retry_and_commit()


async def test_expired_certificate(open_round):
    consortium, name = open_round.consortium, open_round.bank.name
    renew_certificates(consortium.deployment.output_directory, [name], timedelta(hours=-1))
    async with Bank(consortium, name) as expired_bank:
        expired_bank.assignment = open_round.bank.assignment
        assert await get_reason(expired_bank.upload_payload(open_round.payload)) is Reason.CERTIFICATE_EXPIRED
    renew_certificates(consortium.deployment.output_directory, [name])
    await open_round.retry_and_commit()


async def test_reused_grant(open_round):
    bank = open_round.bank
    assert (
        await get_reason(
            bank.upload_payload(fill_payload(open_round.payload, open_round.parent.layout, np.nan))
        )
        is Reason.NON_FINITE
    )
    assert await get_reason(bank.upload_payload(open_round.payload)) is Reason.INVALID_GRANT
    await open_round.retry_and_commit()


async def test_upload_to_two_aggregators_at_once(open_round):
    other_payload = create_payload(open_round.parent.layout, seed=10**6)
    answers = await asyncio.gather(
        get_reason(open_round.bank.upload_payload(other_payload, "root")),
        open_round.bank.upload_payload(open_round.payload, "leaf"),
    )
    assert answers == [Reason.INVALID_GRANT, Receipt(is_duplicate=False)]
    await open_round.commit()


async def test_revoked_certificate(open_round, unused_banks):
    bank, deployment = open_round.bank, open_round.consortium.deployment
    # The leader would otherwise wait for this bank's grant until the attempt times out.
    assert await get_reason(bank.upload_payload(open_round.payload, digest="0" * 64)) is Reason.MALFORMED
    exit_code, output = await run_command("provision", "revoke", deployment.output_directory, bank.name)
    assert exit_code == 0, output
    with suppress(RefusalError):
        async with asyncio.timeout(60):
            while True:
                await bank.send_request("GET", "leaf", HELLO_PATH)
                await asyncio.sleep(0.1)
    with pytest.raises(CONNECTION_ERRORS):
        await bank.receive_message(Receipt)
    await bank.disconnect()
    assert await get_reason(bank.upload_payload(open_round.payload)) is Reason.CERTIFICATE_REVOKED
    await replace_bank(open_round, next(unused_banks))


async def test_bank_that_ignores_its_budget(open_round, unused_banks):
    """The bank wastes every grant, at both aggregators in turn, and then keeps sending without one."""
    bank, invalid_payload = (
        open_round.bank,
        fill_payload(open_round.payload, open_round.parent.layout, np.nan),
    )
    server, admitted_bytes = "leaf", 0
    with suppress(TimeoutError):
        while admitted_bytes <= BUDGET_BYTES:
            assert await get_reason(bank.upload_payload(invalid_payload, server)) is Reason.NON_FINITE
            admitted_bytes += len(invalid_payload)
            await bank.disconnect(server)
            server = {"leaf": "root", "root": "leaf"}[server]
            await asyncio.wait_for(bank.wait_for_assignment(server), 5)
    assert BUDGET_BYTES / 2 < admitted_bytes <= BUDGET_BYTES
    for _ in range(10_000):
        await bank.send_offer(open_round.payload)
        if (reason := await get_reason(bank.receive_message(Receipt))) is not Reason.INVALID_GRANT:
            break
    assert reason is Reason.BUDGET_EXCEEDED
    await replace_bank(open_round, next(unused_banks))
