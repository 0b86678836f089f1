"""The requests that a coordinator answers for aggregators and operators."""

from functools import partial

import msgspec
from aiohttp import web

from fallowmere.coordinator.election import Election
from fallowmere.coordinator.epoch import EpochRunner
from fallowmere.coordinator.operator_requests import answer_request
from fallowmere.coordinator.revocations import RevocationRecovery
from fallowmere.coordinator.run_index import RunIndex
from fallowmere.coordinator.run_store import find_spec_text
from fallowmere.errors import InputError
from fallowmere.events import log_event
from fallowmere.protocol.messages import Report
from fallowmere.protocol.records import CommitRecord, encode_record
from fallowmere.protocol.refusals import ProtocolViolationError, Reason, RefusalError
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.replication.replica import Replica
from fallowmere.runs.catalog import decode_catalog
from fallowmere.runs.requests import MAX_REQUEST_BYTES, OperatorRequest, SubmitRun
from fallowmere.runs.state import UnknownIdError
from fallowmere.transport.guard import REVOCATION_WAIT_SECONDS
from fallowmere.transport.identity import Credentials, Role, load_certificate
from fallowmere.transport.link import (
    CLOSE_TIMEOUT_SECONDS,
    LINK_TIMEOUT_SECONDS,
    MAX_LINK_MESSAGE_BYTES,
    MAX_SETUP_TIMEOUT_SECONDS,
    WebSocket,
    exchange_messages,
    receive_message,
)
from fallowmere.transport.revocation_requests import Revocation
from fallowmere.transport.revocations import AUTHORITY_DELEGATE_NAME
from fallowmere.transport.routes import MAX_SERVER_MESSAGE_BYTES
from fallowmere.transport.server import get_peer, read_body, send_blob
from fallowmere.transport.signatures import read_revocations, read_signed_catalog


async def handle_link(election: Election, request: web.Request) -> web.StreamResponse:
    """Exchange reports and directives with an aggregator for as long as this replica leads."""
    peer = get_peer(request, Role.AGGREGATOR)
    runner = await election.wait_for_runner(LINK_TIMEOUT_SECONDS / 2)
    if runner is None:
        # Every follower answers this every few seconds, so it is not logged as a refusal.
        return web.Response(status=Reason.NOT_LEADER.http_status)
    socket = web.WebSocketResponse(
        timeout=CLOSE_TIMEOUT_SECONDS, compress=False, max_msg_size=MAX_LINK_MESSAGE_BYTES
    )
    await socket.prepare(request)
    await serve_link(runner, peer.name, peer.serial, socket)
    return socket


async def serve_link(runner: EpochRunner, aggregator: str, serial: int, socket: WebSocket) -> None:
    """Connect `runner` to `aggregator`, whose certificate has `serial`, until `socket` or the epoch ends."""
    link = None
    try:
        report = await receive_message(socket, Report, MAX_SETUP_TIMEOUT_SECONDS)
        link = runner.open_link(aggregator, serial)
        receive_report = partial(runner.receive_report, link)
        receive_report(report)
        await exchange_messages(
            socket,
            runner.changes,
            partial(runner.create_directive, link),
            Report,
            receive_report,
            on_progress=partial(runner.receive_partial_report, link),
        )
    except (ConnectionError, TimeoutError, RefusalError) as error:
        log_event("link_ended", aggregator=aggregator, error=repr(error))
    finally:
        if link is not None:
            runner.close_link(link)


async def handle_blob_request(
    election: Election, replica: Replica, request: web.Request
) -> web.StreamResponse:
    """Serve a blob of a committed round, or the text of a stored spec."""
    get_peer(request, Role.AGGREGATOR, Role.OPERATOR)
    digest = request.match_info["digest"]
    if replica.is_committed_blob(digest):
        return await send_blob(request, await replica.get_blob(digest))
    # The leader's own copy of the keys may not have its latest write yet.
    if election.service and digest in (specs := election.service.store.state.specs):
        return await send_blob(request, specs[digest].encode())
    if replica.head is None or (text := await find_spec_text(replica, digest)) is None:
        raise RefusalError(Reason.NOT_FOUND, f"no retained, committed round has blob {digest}")
    return await send_blob(request, text)


async def handle_commit_request(index: RunIndex, request: web.Request) -> web.Response:
    """Serve the record of a committed round."""
    get_peer(request, Role.AGGREGATOR, Role.OPERATOR)
    return web.json_response(body=encode_record(await _get_requested_record(index, request)))


async def handle_proof_request(index: RunIndex, request: web.Request) -> web.Response:
    """Sign the record of a committed round."""
    get_peer(request, Role.AGGREGATOR)
    record = await _get_requested_record(index, request)
    sign_record = await index.get_record_signer(request.match_info["run"])
    return web.Response(body=sign_record(record))


async def _get_requested_record(index: RunIndex, request: web.Request) -> CommitRecord:
    return await index.get_record(request.match_info["run"], int(request.match_info["round"]))


async def handle_operator_request(election: Election, replica: Replica, request: web.Request) -> web.Response:
    """Answer an `OperatorRequest` once it is durable."""
    peer = get_peer(request, Role.OPERATOR)
    body = await read_body(request, MAX_REQUEST_BYTES)
    try:
        decoded: OperatorRequest = msgspec.json.decode(body, type=OperatorRequest)
    except (msgspec.DecodeError, UnicodeError, RecursionError, InputError) as error:
        raise RefusalError(Reason.MALFORMED, f"invalid request: {error}") from error
    if (service := election.service) is None:
        leader = replica.leader_name or "not known"
        raise RefusalError(Reason.NOT_LEADER, f"{election.node.name} does not lead; the leader is {leader}")
    # A deposed leader would answer from a stale state, and may have missed the revocation of `peer`.
    if not await replica.wait_for_majority(REVOCATION_WAIT_SECONDS) or election.service is not service:
        raise RefusalError(Reason.UNAVAILABLE, f"{election.node.name} cannot confirm that it still leads")
    if peer.serial in election.node.revocations:
        raise RefusalError(
            Reason.CERTIFICATE_REVOKED, f"certificate {peer.serial:x} of {peer.name} is revoked"
        )
    try:
        status = await answer_request(service, election.factory, decoded)
    except LeadershipLostError as error:
        raise RefusalError(Reason.NOT_LEADER, str(error)) from error
    except UnknownIdError as error:
        raise RefusalError(Reason.NOT_FOUND, str(error)) from error
    except InputError as error:
        reason = Reason.MALFORMED if isinstance(decoded, SubmitRun) else Reason.CONFLICT
        raise RefusalError(reason, str(error)) from error
    return web.json_response(body=msgspec.json.encode(status))


async def handle_revocation(
    election: Election, replica: Replica, recovery: RevocationRecovery, request: web.Request
) -> web.Response:
    """Answer once the revocation is durable."""
    peer = get_peer(request, Role.OPERATOR, Role.COORDINATOR, Role.AGGREGATOR)
    node = election.node
    body = await read_body(request, MAX_SERVER_MESSAGE_BYTES)
    if recovery.is_waiting and peer.name == AUTHORITY_DELEGATE_NAME:
        # Unlike the operator's own certificate, the delegate's cannot be one whose revocation was lost.
        recovery.accept_complete_list(_decode_serials(body, peer.role, node.credentials))
    if node.revocations.is_current:
        # A replica that is cut off may have missed the revocation of `peer`.
        is_current = await replica.wait_for_majority(REVOCATION_WAIT_SECONDS)
    else:
        # The request waits, so that it takes effect before this replica can lead.
        is_current = await node.revocations.wait_until_current(REVOCATION_WAIT_SECONDS)
    if peer.serial in node.revocations:
        raise RefusalError(
            Reason.CERTIFICATE_REVOKED, f"certificate {peer.serial:x} of {peer.name} is revoked"
        )
    if not is_current:
        raise RefusalError(
            Reason.UNAVAILABLE, f"{node.name} does not know yet whether {peer.name} is revoked"
        )
    serials = _decode_serials(body, peer.role, node.credentials)
    # A follower stops talking to a revoked leader, which would never tell it.
    node.revocations.add(serials)
    if election.runner is None:
        raise RefusalError(Reason.NOT_LEADER, "this coordinator is not the leader")
    try:
        # Servers repeat their revocations at each start, which must not unseal a round.
        if peer.role is Role.OPERATOR or not serials.issubset(election.runner.leader.revoked_serials):
            await election.runner.revoke_certificates(serials)
        if peer.role is Role.AGGREGATOR:
            await _supersede_catalog(election, bytes(body))
    except LeadershipLostError as error:
        raise RefusalError(Reason.NOT_LEADER, str(error)) from error
    return web.Response(status=web.HTTPNoContent.status_code)


async def handle_revocations_request(recovery: RevocationRecovery, request: web.Request) -> web.Response:
    """Answer with the revoked serial numbers that this replica knows."""
    get_peer(request, Role.OPERATOR, Role.COORDINATOR)
    return web.json_response(body=msgspec.json.encode(recovery.get_report()))


async def _supersede_catalog(election: Election, proof: bytes) -> None:
    """Take in the catalog `proof`, which a bank may have kept from a lost history."""
    credentials = election.node.credentials
    encoded = read_signed_catalog(proof, load_certificate(credentials.ca_path), credentials.revocations)
    if (service := election.service) is None:
        raise LeadershipLostError("this coordinator is no longer the leader")
    if encoded:
        await service.receive_catalog(decode_catalog(encoded))


def _decode_serials(body: bytearray, sender_role: Role, credentials: Credentials) -> frozenset[int]:
    """Return the serials in `body`. An aggregator can only return a proof that a coordinator has signed."""
    try:
        if sender_role is Role.AGGREGATOR:
            authority = load_certificate(credentials.ca_path)
            return read_revocations(bytes(body), authority, credentials.revocations)
        return frozenset(msgspec.json.decode(body, type=Revocation).serials)
    except ProtocolViolationError as error:
        raise RefusalError(Reason.WRONG_ROLE, f"an aggregator cannot revoke certificates: {error}") from error
    except msgspec.DecodeError as error:
        raise RefusalError(Reason.MALFORMED, f"invalid revocation: {error}") from error
