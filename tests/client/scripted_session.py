"""A real session and real workers, on channels whose aggregator is a list of messages."""

import asyncio
from contextlib import AsyncExitStack, closing
from types import SimpleNamespace
from unittest import mock

import msgspec
from aiohttp import WSMsgType

from fallowmere.client.bank_run import get_provisioned_run
from fallowmere.client.channel import Channel
from fallowmere.client.meter import Meter
from fallowmere.client.session import Session
from fallowmere.client.worker import Worker
from fallowmere.config import load_node
from fallowmere.protocol.bank_messages import Charges, Chunk, Enroll, Request
from fallowmere.protocol.routing import SilenceEstimator
from fallowmere.provisioning.provision import get_bundle_directory, provision
from fallowmere.transport.revocation_proofs import RevocationProof
from fallowmere.transport.signatures import SignatureVerifier, SignedSpec, Signer
from tests.support.bundles import create_run, get_member_credentials

TIMEOUT_SECONDS = 30


class ScriptedChannel(Channel):
    """Answers the first `Enroll` with `responses`, in which bytes stand for a blob."""

    def __init__(self, *responses):
        self.requests, self._frames, self._responses = [], asyncio.Queue(), responses
        socket = SimpleNamespace(receive=self._frames.get, send_bytes=self._record, close=mock.AsyncMock())
        super().__init__("aggregator-0", socket, SilenceEstimator())

    def push(self, *responses):
        """Let `responses` arrive."""
        for response in responses:
            message = Chunk(memoryview(response), True) if isinstance(response, bytes) else response
            self._frames.put_nowait(
                SimpleNamespace(type=WSMsgType.BINARY, data=msgspec.msgpack.encode(message))
            )

    async def wait_for_request(self, request_type):
        """Return the first request of `request_type`."""
        await wait_until(lambda: any(isinstance(request, request_type) for request in self.requests))
        return next(request for request in self.requests if isinstance(request, request_type))

    async def _record(self, frame):
        self.requests.append(request := msgspec.msgpack.decode(frame, type=Request))
        if isinstance(request, Enroll):
            responses, self._responses = self._responses, ()
            self.push(*responses)


class ScriptedBank(AsyncExitStack):
    """The bank `bank-a` of a new deployment, with its state in `directory`."""

    def __init__(self, directory, **changes):
        super().__init__()
        provision(create_run(**changes), directory)
        self.directory = directory
        self.node = load_node(get_bundle_directory(directory, "bank-a"), state_directory=directory)
        self.run = get_provisioned_run(self.node)
        self.policy = self.run.get_policy()
        self.charges = Charges(())

    def get_signer(self, name="coordinator-0"):
        """Return the signer of the member `name`."""
        return Signer(get_member_credentials(self.directory, name))

    def sign_record(self, record, signer="coordinator-0", run=None):
        """Return the proof of `record` as a round of `run`, by default that of the bundle."""
        return self.get_signer(signer).sign_record(record, SignedSpec(run or self.run.id, None, False))

    def start_task(self, coroutine):
        """Run `coroutine` until this stack is closed."""
        task = asyncio.create_task(coroutine)
        self.push_async_callback(asyncio.wait, [task])
        self.callback(task.cancel)
        return task

    def start_session(self, *channels, stored_catalog=None):
        """Return a session that goes through `channels` as they fail."""
        queue = asyncio.Queue()
        meter = self.enter_context(closing(Meter(self.directory, self.policy)))
        for channel in channels:
            queue.put_nowait(channel)
            self.start_task(channel.read_messages())
        router = SimpleNamespace(wait_for_channel=queue.get)
        proof = RevocationProof(self.node.credentials, self.node.state_directory)
        self.session = Session(router, meter, SignatureVerifier(self.node.credentials), proof, stored_catalog)
        self.start_task(self.session.serve())
        return self.session

    def create_worker(self, progress=None, run=None, **options):
        """Return a worker that has no trainer."""
        run, column_check = run or self.run, SimpleNamespace(check_periodically=asyncio.Event().wait)
        return Worker(run, self.session, progress or run.load_progress(), None, column_check, **options)


async def wait_until(condition):
    """Return once `condition()` is true."""
    async with asyncio.timeout(TIMEOUT_SECONDS):
        while not condition():  # noqa: ASYNC110
            await asyncio.sleep(0.005)
