"""Each bad request gets a typed refusal from a real server, and the round commits as if it was not sent."""

import asyncio
from contextlib import suppress
from datetime import timedelta

import msgspec
import numpy as np
import pytest

from fallowmere.codec.payload import encode_abstention
from fallowmere.protocol.bank_messages import (
    BlobAnswer,
    BlobRequest,
    Chunk,
    Enroll,
    OutcomeAnswer,
    OutcomeRequest,
    Receipt,
    RunUnavailable,
)
from fallowmere.protocol.messages import SumRequest
from fallowmere.protocol.records import MAX_ENVELOPE_BYTES
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.provisioning.lifecycle import renew_certificates
from fallowmere.runs.spec import compute_spec_digest, decode_spec, encode_spec
from fallowmere.transport import routes
from fallowmere.transport.client import CONNECTION_ERRORS
from fallowmere.transport.revocation_requests import Revocation
from fallowmere.transport.routes import HELLO_PATH, REVOCATIONS_PATH
from fallowmere.transport.wire import VERSION_HEADER
from tests.guards.consortium import BUDGET_BYTES, COORDINATOR, Bank, Upload, fill_payload, get_reason
from tests.support.deployment import WAIT_TIMEOUT_SECONDS, run_command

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


@pytest.mark.parametrize("aggregation", ["plain"], indirect=True)
@pytest.mark.parametrize(("corrupt_payload", "reason"), INVALID_PAYLOADS.values(), ids=INVALID_PAYLOADS)
async def test_invalid_plain_payload(open_round, corrupt_payload, reason):
    upload = Upload(corrupt_payload(open_round.upload.payload, open_round.parent.layout))
    assert await get_reason(open_round.bank.upload_payload(upload)) is reason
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
        ({"run": "0" * 16}, Reason.WRONG_BASE),
        ({"run": "../status"}, Reason.MALFORMED),
        ({"envelope": b"\x91" * 5000}, Reason.MALFORMED),
        ({"envelope": bytes(MAX_ENVELOPE_BYTES + 1)}, Reason.MALFORMED),
    ],
    ids=[
        "wrong_digest",
        "wrong_type",
        "old_round",
        "wrong_base",
        "forged_grant",
        "short_body",
        "unknown_run",
        "invalid_run",
        "nested_envelope",
        "long_envelope",
    ],
)
async def test_invalid_offer(open_round, changes, reason):
    assert await get_reason(open_round.bank.upload_payload(open_round.upload, **changes)) is reason
    await open_round.retry_and_commit()


async def test_connection_lost_within_the_body(open_round):
    bank, deployment, payload = open_round.bank, open_round.consortium.deployment, open_round.upload.payload
    await bank.send_offer(open_round.upload)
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


async def test_malformed_message(open_round):
    bank = open_round.bank
    await bank.send_message(["Unknown"])
    assert await get_reason(bank.receive_message(Receipt)) is Reason.MALFORMED
    await open_round.retry_and_commit()


async def test_bank_gets_only_the_blobs_and_runs_of_the_catalog(open_round):
    bank, spec, unknown_run = open_round.bank, open_round.consortium.spec, "0" * 16
    await bank.send_message(BlobRequest(open_round.parent.state))
    assert "the catalog names no blob" in (await bank.receive_message(BlobAnswer)).error
    await bank.send_message(BlobRequest(compute_spec_digest(encode_spec(spec))))
    assert decode_spec(bytes((await bank.receive_message(Chunk)).content)) == spec
    await bank.send_message(Enroll(unknown_run))
    assert (await bank.receive_message(RunUnavailable)).run == unknown_run
    for run, round_number, has_proof in [
        (unknown_run, 0, False),
        (spec.id, 2**53, False),
        (spec.id, 0, True),
    ]:
        await bank.send_message(OutcomeRequest(run, round_number))
        assert bool((await bank.receive_message(OutcomeAnswer)).proof) == has_proof
    await open_round.retry_and_commit()


async def test_duplicate_is_absorbed_and_other_bytes_conflict(open_round):
    bank = open_round.bank
    assert await bank.upload_payload(open_round.upload) == Receipt(is_duplicate=False)
    assert await bank.upload_payload(open_round.upload) == Receipt(is_duplicate=True)
    other_upload = open_round.bank.create_upload(open_round.parent, seed=10**6)
    assert await get_reason(bank.upload_payload(other_upload)) is Reason.CONFLICT
    await open_round.commit()


async def test_identity_of_another_bank(open_round):
    bank, witness = open_round.bank, open_round.witness
    request = bank.upload_payload(open_round.upload, bank=witness.name, grant=witness.assignment.grant)
    assert await get_reason(request) is Reason.IDENTITY_MISMATCH
    await open_round.retry_and_commit()


async def test_bank_in_a_server_role(open_round):
    parent = open_round.parent
    sum_request = msgspec.msgpack.encode(SumRequest("leaf", parent.round + 1, (), (), parent.spec_id))
    for method, server, path, body in [
        ("POST", "leaf", routes.SUMS_PATH, sum_request),
        ("GET", "leaf", routes.STATUS_PATH, None),
        ("GET", COORDINATOR, routes.LINK_PATH, None),
        ("GET", COORDINATOR, f"{routes.BLOBS_PATH}/{parent.state}", None),
        ("GET", COORDINATOR, f"{routes.COMMITS_PATH}/{parent.spec_id}/0", None),
        ("GET", COORDINATOR, f"{routes.PROOFS_PATH}/{parent.spec_id}/0", None),
        ("GET", COORDINATOR, REVOCATIONS_PATH, None),
        ("POST", COORDINATOR, REVOCATIONS_PATH, msgspec.json.encode(Revocation((1,)))),
    ]:
        request = open_round.bank.send_request(method, server, path, data=body)
        assert await get_reason(request) is Reason.WRONG_ROLE, path
    request = open_round.bank.send_request("GET", "leaf", f"{routes.BLOBS_PATH}/{parent.state}")
    assert await get_reason(request) is Reason.WRONG_ROLE
    await open_round.retry_and_commit()


async def test_aggregator_may_ask_only_its_descendants_for_a_sum(open_round):
    sum_request = msgspec.msgpack.encode(
        SumRequest("root", open_round.parent.round + 1, (), (), open_round.parent.spec_id)
    )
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
        assert await get_reason(expired_bank.upload_payload(open_round.upload)) is Reason.CERTIFICATE_EXPIRED
    renew_certificates(consortium.deployment.output_directory, [name])
    await open_round.retry_and_commit()


async def test_reused_grant(open_round):
    bank, (invalid_upload, reason) = open_round.bank, open_round.create_invalid_upload()
    assert await get_reason(bank.upload_payload(invalid_upload)) is reason
    assert await get_reason(bank.upload_payload(open_round.upload)) is Reason.INVALID_GRANT
    await open_round.retry_and_commit()


async def test_upload_to_two_aggregators_at_once(open_round):
    other_upload = open_round.bank.create_upload(open_round.parent, seed=10**6)
    answers = await asyncio.gather(
        get_reason(open_round.bank.upload_payload(other_upload, "root")),
        open_round.bank.upload_payload(open_round.upload, "leaf"),
    )
    assert answers == [Reason.INVALID_GRANT, Receipt(is_duplicate=False)]
    await open_round.commit()


async def test_revoked_certificate(open_round, unused_banks):
    bank, deployment = open_round.bank, open_round.consortium.deployment
    # The leader would otherwise wait for this bank's grant until the attempt times out.
    assert await get_reason(bank.upload_payload(open_round.upload, digest="0" * 64)) is Reason.MALFORMED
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
    assert await get_reason(bank.upload_payload(open_round.upload)) is Reason.CERTIFICATE_REVOKED
    await open_round.replace_bank(next(unused_banks))


async def test_bank_that_ignores_its_budget(open_round, unused_banks):
    """The bank wastes every grant, at both aggregators in turn, and then keeps sending without one."""
    bank, (invalid_upload, invalid_reason) = open_round.bank, open_round.create_invalid_upload()
    server, admitted_bytes = "leaf", 0
    with suppress(TimeoutError):
        while admitted_bytes <= BUDGET_BYTES:
            assert await get_reason(bank.upload_payload(invalid_upload, server)) is invalid_reason
            admitted_bytes += len(invalid_upload.payload)
            await bank.disconnect(server)
            server = {"leaf": "root", "root": "leaf"}[server]
            # Before half of the budget is spent, a late grant is a stall of the machine.
            timeout_seconds = 5 if admitted_bytes > BUDGET_BYTES / 2 else WAIT_TIMEOUT_SECONDS
            await asyncio.wait_for(bank.wait_for_assignment(server), timeout_seconds)
    assert BUDGET_BYTES / 2 < admitted_bytes <= BUDGET_BYTES
    for _ in range(10_000):
        await bank.send_offer(open_round.upload)
        if (reason := await get_reason(bank.receive_message(Receipt))) is not Reason.INVALID_GRANT:
            break
    assert reason is Reason.BUDGET_EXCEEDED
    await open_round.replace_bank(next(unused_banks))
