"""Real coordinator and aggregator processes, and banks whose every request a test controls."""

import asyncio
from contextlib import AsyncExitStack
from dataclasses import dataclass
from typing import NamedTuple

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.layout import PAYLOAD_HEADER_SIZE
from fallowmere.codec.payload import encode_payload
from fallowmere.config import load_run
from fallowmere.hashing import compute_digest
from fallowmere.masking.envelopes import Masker
from fallowmere.masking.fixed_point import EncodedUpload, encode_upload
from fallowmere.masking.keys import create_context, encode_envelope
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.masked_sum import add_encoded_uploads
from fallowmere.masking.streams import KeyStream, hash_fields
from fallowmere.protocol.bank_messages import Assignment, Enroll, Join, Offer, Receipt, Refused, Response
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.row_values import RowValues
from fallowmere.runs.spec import find_committed_spec
from fallowmere.training.server import ServerTrainer
from fallowmere.training.state import ServerState
from fallowmere.transport.client import create_session
from fallowmere.transport.frames import receive_frame, send_frame, split_chunks
from fallowmere.transport.identity import Role
from fallowmere.transport.masking_keys import load_bank_key
from fallowmere.transport.routes import SESSION_PATH
from fallowmere.transport.signatures import SignatureVerifier
from tests.support.bundles import get_member_credentials

COORDINATOR = "coordinator-0"
BUDGET_BYTES = 600_000

_DECODER = msgspec.msgpack.Decoder(Response)


async def get_reason(request):
    """Return the reason for which the awaitable `request` is refused."""
    with pytest.raises(RefusalError) as caught:
        await request
    return caught.value.reason


class Upload(NamedTuple):
    """What a bank sends. In a masked round, `encoded` has its values without the mask."""

    payload: bytes
    envelope: bytes = b""
    encoded: EncodedUpload | None = None


class Consortium:
    """A running `Deployment` with one coordinator, which has committed round 0."""

    def __init__(self, deployment):
        self.deployment = deployment
        self.run = load_run(deployment.directory / "run.toml")
        self.policy = self.run.get_policy()
        self.spec = find_committed_spec(deployment.list_commits())
        self.trainer = ServerTrainer(
            self.run.training,
            self.run.schema,
            round_count=self.run.rounds.count,
            masked_stages=[stage.name for stage in self.spec.stages if stage.aggregation == "masked"],
            cohort_size=self.policy.cohort_size,
        )
        self.expected_state = ServerState()
        self.expected_state.apply_result(self.trainer.create_initial_round(self.policy.budget_bytes))

    def get_head(self):
        return self.deployment.list_commits()[-1]

    async def wait_for_round(self, round_number):
        await self.deployment.wait_until(lambda: len(self.deployment.list_commits()) > round_number)
        return self.deployment.list_commits()[round_number]


class Bank(AsyncExitStack):
    """Sends requests with the certificate of `name`, and applies none of the client's own checks."""

    def __init__(self, consortium, name):
        super().__init__()
        self.name = name
        self.assignment = None
        self._consortium = consortium
        credentials = get_member_credentials(consortium.deployment.output_directory, name)
        self._verifier = SignatureVerifier(credentials)
        self.key = load_bank_key(credentials)
        self._sockets, self._unread_assignments = {}, {}
        self._sessions = {
            role: create_session(credentials, role, raises_refusals=True)
            for role in (Role.AGGREGATOR, Role.COORDINATOR)
        }
        for session in self._sessions.values():
            self.push_async_callback(session.close)

    def open_request(self, method, server, path, **options):
        session = self._sessions[Role.COORDINATOR if server == COORDINATOR else Role.AGGREGATOR]
        return session.request(method, self._consortium.run.get_server(server).url + path, **options)

    async def send_request(self, method, server, path, **options):
        async with self.open_request(method, server, path, **options) as response:
            return await response.read()

    async def send_message(self, message, server="leaf"):
        """Send `message` unless it is None, after connecting and joining if there is no connection."""
        if server not in self._sockets:
            url = self._consortium.run.get_server(server).url + SESSION_PATH
            socket = self._sockets[server] = await self._sessions[Role.AGGREGATOR].ws_connect(url)
            await send_frame(socket, Join(has_charges=True))
            await send_frame(socket, Enroll(self._consortium.spec.id, is_caught_up=True))
        if message is not None:
            await send_frame(self._sockets[server], message)

    async def receive_message(self, message_type, server="leaf"):
        """Return the next message of `message_type`, or raise the refusal that precedes it."""
        while not isinstance(message := await receive_frame(self._sockets[server], _DECODER), message_type):
            if isinstance(message, Assignment):
                self._unread_assignments[server] = message
            elif isinstance(message, Refused):
                if not message.is_upload:
                    await self.disconnect(server)
                raise RefusalError(message.reason, message.detail)
        return message

    async def disconnect(self, server="leaf"):
        self._unread_assignments.pop(server, None)
        if socket := self._sockets.pop(server, None):
            await socket.close()

    async def wait_for_assignment(self, server="leaf"):
        await self.send_message(None, server)
        self.assignment = self._unread_assignments.pop(server, None) or await self.receive_message(
            Assignment, server
        )

    async def send_offer(self, upload, server="leaf", **changes):
        """Offer `upload` under the current assignment, with `changes` to the offer's fields."""
        run, grant, attempt = self.assignment.run, self.assignment.grant, self.assignment.attempt
        base, digest = self._verifier.verify_proof(self.assignment.proof, run), compute_digest(upload.payload)
        size = len(upload.payload)
        offer = Offer(
            self.name, run, base.round + 1, base.state, grant, digest, size, attempt, upload.envelope
        )
        await self.send_message(replace(offer, **changes), server)

    async def upload_payload(self, upload, server="leaf", body=None, **changes):
        """Call `send_offer`, send `body` (by default the payload), and return the receipt."""
        await self.send_offer(upload, server, **changes)
        for chunk in split_chunks(body or upload.payload):
            await self.send_message(chunk, server)
        return await self.receive_message(Receipt, server)

    def create_upload(self, parent, seed):
        """Return a valid upload for the round after `parent`, with norms too steady to skip a merge."""
        layout, rng, segments = parent.layout, np.random.default_rng(seed), {}
        for segment in layout.segments:
            values = rng.uniform(0.009, 0.01, segment.value_count).astype(np.float32)
            if segment.row_capacity is not None:
                rows = values.reshape(-1, segment.row_width)[: segment.row_count]
                values = RowValues(np.arange(len(rows)), rows)
            segments[segment.name] = values
        if not layout.is_masked:
            return Upload(encode_payload(layout, segments, seed))
        stream = KeyStream(hash_fields("test", seed), "bank")
        return self.mask_upload(parent, encode_upload(MaskedLayout(layout), segments, stream))

    def mask_upload(self, parent, encoded):
        """Return the upload of the integers `encoded`, whatever their norm."""
        secret = hash_fields("test", self.name)
        envelope, payload = self.create_masker().mask_encoded(get_context(parent), encoded, secret)
        return Upload(payload, encode_envelope(envelope, self.key.announcement), encoded)

    def create_masker(self, min_bank_count=1):
        return Masker(self.name, self.key.private_key, min_bank_count)


def get_context(parent):
    return create_context(parent.run_id, parent.round + 1, parent.layout, parent.masking)


def fill_payload(payload, layout, value):
    """Overwrite the first segment of a plain payload with `value`, apart from its row indices."""
    segment = layout.segments[0]
    start, end = PAYLOAD_HEADER_SIZE + segment.index_size, PAYLOAD_HEADER_SIZE + segment.encoded_size
    return payload[:start] + np.full(end - start, value, np.float32).tobytes()[: end - start] + payload[end:]


def add_uploads(layout, uploads):
    """Return the readable sum of `uploads`. It uses no mask, and so nothing that a server released."""
    if layout.is_masked:
        return add_encoded_uploads(layout, [upload.encoded for upload in uploads])
    total = IntegerSum(layout)
    for upload in uploads:
        total.add_payload(upload.payload)
    return total


@dataclass
class OpenRound:
    """A round with a quorum of two, in which `bank` and `witness` hold grants. `upload` is valid."""

    consortium: Consortium
    bank: Bank
    witness: Bank

    def __post_init__(self):
        self.parent = self.consortium.get_head()
        self.upload = self.bank.create_upload(self.parent, seed=2 * self.parent.round)

    def create_invalid_upload(self):
        """Return an upload that an aggregator refuses once it has read it, and the reason."""
        payload, layout = self.upload.payload, self.parent.layout
        if layout.is_masked:
            return self.upload._replace(payload=bytes([payload[0] ^ 1]) + payload[1:]), Reason.MALFORMED
        return Upload(fill_payload(payload, layout, np.nan)), Reason.NON_FINITE

    async def collect_assignments(self):
        await asyncio.gather(self.bank.wait_for_assignment(), self.witness.wait_for_assignment())

    async def replace_bank(self, name):
        """Commit the round with the bank `name` instead of the bank under test."""
        async with Bank(self.consortium, name) as self.bank:
            self.upload = self.bank.create_upload(self.parent, seed=2 * self.parent.round)
            await self.retry_and_commit()

    async def retry_and_commit(self):
        """Send `upload` over a new connection and under a new grant, then `commit`."""
        await self.bank.disconnect()
        await self.bank.wait_for_assignment()
        assert await self.bank.upload_payload(self.upload) == Receipt(is_duplicate=False)
        await self.commit()

    async def commit(self):
        """Complete the round, and assert that it is the merge of exactly `upload` and that of `witness`."""
        assert self.consortium.get_head() == self.parent
        uploads = {
            self.bank.name: self.upload,
            self.witness.name: self.witness.create_upload(self.parent, seed=2 * self.parent.round + 1),
        }
        await self.witness.upload_payload(uploads[self.witness.name])
        record = await self.consortium.wait_for_round(self.parent.round + 1)
        total = add_uploads(self.parent.layout, uploads.values())
        expected = self.consortium.trainer.merge_round(self.consortium.expected_state, total, 2)
        self.consortium.expected_state.apply_result(expected)
        await asyncio.gather(self.bank.disconnect(), self.witness.disconnect())
        assert {entry.bank: entry.digest for entry in record.contributions} == {
            name: compute_digest(upload.payload) for name, upload in uploads.items()
        }
        assert record.state == compute_digest(expected.state)
        # A skipped merge would give the same state whatever had been summed.
        assert record.is_applied
