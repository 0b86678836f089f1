"""Real coordinator and aggregator processes, and banks whose every request a test controls."""

import asyncio
from contextlib import AsyncExitStack
from dataclasses import dataclass

import msgspec
import numpy as np
import pytest
from msgspec.structs import replace

from fallowmere.codec.integer_sum import IntegerSum
from fallowmere.codec.payload import encode_payload
from fallowmere.config import load_run
from fallowmere.hashing import compute_digest
from fallowmere.protocol.bank_messages import Assignment, Join, Offer, Receipt, Refused, Response
from fallowmere.protocol.refusals import RefusalError
from fallowmere.row_values import RowValues
from fallowmere.training.server import ServerTrainer
from fallowmere.training.state import ServerState
from fallowmere.transport.client import create_session
from fallowmere.transport.frames import receive_frame, send_frame, split_chunks
from fallowmere.transport.identity import Role
from fallowmere.transport.routes import SESSION_PATH
from fallowmere.transport.signatures import RoundVerifier
from tests.support.bundles import get_member_credentials

COORDINATOR = "coordinator-0"

_DECODER = msgspec.msgpack.Decoder(Response)


async def get_reason(request):
    """Return the reason for which the awaitable `request` is refused."""
    with pytest.raises(RefusalError) as caught:
        await request
    return caught.value.reason


class Consortium:
    """A running `Deployment` with one coordinator."""

    def __init__(self, deployment):
        self.deployment = deployment
        self.run = load_run(deployment.directory / "run.toml")
        self.policy = self.run.get_policy()
        self.trainer = ServerTrainer(self.run.training, self.run.schema, round_count=self.run.rounds.count)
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
        self._verifier = RoundVerifier(credentials, consortium.policy.job)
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

    async def send_message(self, message, server="leaf", job=None):
        """Send `message` unless it is None, after connecting and joining if there is no connection."""
        if server not in self._sockets:
            url = self._consortium.run.get_server(server).url + SESSION_PATH
            self._sockets[server] = await self._sessions[Role.AGGREGATOR].ws_connect(
                url, params={"job": job or self._consortium.policy.job}
            )
            join = Join(highest_round=0, is_caught_up=True)
            await send_frame(self._sockets[server], join)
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

    async def wait_for_assignment(self, server="leaf", job=None):
        await self.send_message(None, server, job)
        self.assignment = self._unread_assignments.pop(server, None) or await self.receive_message(
            Assignment, server
        )

    async def send_offer(self, payload, server="leaf", **changes):
        """Offer `payload` under the current assignment, with `changes` to the offer's fields."""
        base, grant = self._verifier.verify_proof(self.assignment.proof), self.assignment.grant
        offer = Offer(self.name, base.round + 1, base.state, grant, compute_digest(payload), len(payload))
        await self.send_message(replace(offer, attempt=self.assignment.attempt, **changes), server)

    async def upload_payload(self, payload, server="leaf", body=None, **changes):
        """Call `send_offer`, send `body` (by default `payload`), and return the receipt."""
        await self.send_offer(payload, server, **changes)
        for chunk in split_chunks(body or payload):
            await self.send_message(chunk, server)
        return await self.receive_message(Receipt, server)


def create_payload(layout, seed):
    """Return a valid payload of random values, with norms steady enough that no merge is skipped."""
    rng = np.random.default_rng(seed)
    upload = {}
    for segment in layout.segments:
        values = rng.uniform(0.009, 0.01, segment.value_count).astype(np.float32)
        if segment.row_capacity is not None:
            rows = values.reshape(-1, segment.row_width)[: segment.row_count]
            values = RowValues(np.arange(len(rows)), rows)
        upload[segment.name] = values
    return encode_payload(layout, upload, seed)


@dataclass
class OpenRound:
    """A round with a quorum of two, in which `bank` and `witness` hold grants. `payload` is valid."""

    consortium: Consortium
    bank: Bank
    witness: Bank

    def __post_init__(self):
        self.parent = self.consortium.get_head()
        self.payload = create_payload(self.parent.layout, seed=2 * self.parent.round)

    async def collect_assignments(self):
        await asyncio.gather(self.bank.wait_for_assignment(), self.witness.wait_for_assignment())

    async def retry_and_commit(self):
        """Upload `payload` over a new connection and under a new grant, then `commit`."""
        await self.bank.disconnect()
        await self.bank.wait_for_assignment()
        assert await self.bank.upload_payload(self.payload) == Receipt(is_duplicate=False)
        await self.commit()

    async def commit(self):
        """Complete the round, and assert that it is the merge of exactly `payload` and that of `witness`."""
        assert self.consortium.get_head() == self.parent
        payloads = {
            self.bank.name: self.payload,
            self.witness.name: create_payload(self.parent.layout, seed=2 * self.parent.round + 1),
        }
        await self.witness.upload_payload(payloads[self.witness.name])
        record = await self.consortium.wait_for_round(self.parent.round + 1)
        total = IntegerSum(self.parent.layout)
        for payload in payloads.values():
            total.add_payload(payload)
        expected = self.consortium.trainer.merge_round(self.consortium.expected_state, total, 2)
        self.consortium.expected_state.apply_result(expected)
        await asyncio.gather(self.bank.disconnect(), self.witness.disconnect())
        assert {entry.bank: entry.digest for entry in record.contributions} == {
            name: compute_digest(payload) for name, payload in payloads.items()
        }
        assert record.state == compute_digest(expected.state)
        # A skipped merge would give the same state whatever had been summed.
        assert record.is_applied
