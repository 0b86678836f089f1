"""A bank's session with the deployment: one connection at a time, which all its runs share."""

from collections import deque
from collections.abc import AsyncIterator
from contextlib import asynccontextmanager, suppress
from dataclasses import dataclass
from typing import NoReturn, TypeVar

from fallowmere.client.channel import CHANNEL_ERRORS, Blobs, Channel, get_signed_blob
from fallowmere.client.meter import Meter
from fallowmere.client.router import Router, open_router
from fallowmere.concurrency import Signal, open_task_group
from fallowmere.config import NodeConfig
from fallowmere.errors import FallowmereError
from fallowmere.hashing import Buffer
from fallowmere.protocol import bank_messages as messages
from fallowmere.protocol.refusals import ProtocolViolationError, Reason, RefusalError
from fallowmere.runs.catalog import Catalog, decode_catalog
from fallowmere.transport.backoff import Backoff
from fallowmere.transport.revocation_proofs import RevocationProof
from fallowmere.transport.signatures import SignatureVerifier

# An aggregator that sends no byte of a blob or a proof for this long is left.
REQUEST_TIMEOUT_SECONDS = 120.0
MAX_BLOB_ATTEMPT_COUNT = 6

_Answer = TypeVar("_Answer", messages.BlobAnswer, messages.OutcomeAnswer)
_AnswerKey = str | tuple[str, int]


@dataclass(eq=False)
class _Request:
    message: messages.Request
    key: _AnswerKey
    answer: tuple[messages.Notice, Blobs] | None = None


class Enrollment:
    """The notices of one run on one `channel`.

    Attributes:
        skips_until_catch_up: Notices for an earlier enrollment on `channel` may still be on their way.
        has_open_assignment: An `Assignment` has arrived, and neither an upload nor a `Decline` was begun.
    """

    def __init__(self, run: str, channel: Channel, changes: Signal) -> None:
        self.channel = channel
        self.skips_until_catch_up = False
        self.has_open_assignment = False
        self._run = run
        self._changes = changes
        self._notices: deque[tuple[messages.RunNotice, Blobs]] = deque()

    def accepts_notice(self, notice: messages.RunNotice, channel: Channel) -> bool:
        """Return whether `notice`, which has arrived on `channel`, is for this enrollment."""
        is_first_answer = isinstance(notice, messages.CatchUp | messages.RunUnavailable)
        return channel is self.channel and (is_first_answer or not self.skips_until_catch_up)

    def add_notice(self, notice: messages.RunNotice, blobs: Blobs) -> None:
        """Queue `notice`. The channel is busy until the run asks for a notice after that one."""
        self.skips_until_catch_up = False
        self.has_open_assignment |= isinstance(notice, messages.Assignment)
        self._notices.append((notice, blobs))
        self.channel.set_busy(self._run, True)

    async def receive_notice(self) -> tuple[messages.RunNotice, Blobs]:
        """Return the next notice, and the blobs that preceded it by their digests."""
        self.channel.set_busy(self._run, bool(self._notices))
        await self._changes.wait_until(lambda: self.channel.error or self._notices)
        if self.channel.error:
            raise self.channel.error
        return self._notices.popleft()

    async def decline_assignment(
        self, budget_wait_seconds: float = 0.0, has_forbidden_payload: bool = False
    ) -> None:
        """Free the bank for other assignments."""
        self.has_open_assignment = False
        await self.channel.send_request(
            messages.Decline(self._run, budget_wait_seconds, has_forbidden_payload)
        )

    async def upload_payload(self, offer: messages.Offer, payload: bytes) -> messages.Receipt:
        """Answer the assignment as `Channel.upload_payload` does."""
        self.has_open_assignment = False
        return await self.channel.upload_payload(offer, payload)


class Session:
    """Joins each channel of `router`, and passes every notice to the run or the request that it is for.

    Attributes:
        catalog: The newest signed catalog, once an aggregator has sent one.
        signed_catalog: That catalog, or the stored one, as it was received.
        conflict_count: How often another process of this bank has taken over. That one sends bytes and
            payloads which this one does not know of, so every run must catch up again.
        usage_bytes: The bank's usage in the ledger, as of the latest `Charges`.
        changes: Announces each notice and each change of the channel.
    """

    def __init__(
        self,
        router: Router,
        meter: Meter,
        verifier: SignatureVerifier,
        revocation_proof: RevocationProof,
        stored_catalog: Catalog | None = None,
        signed_catalog: bytes = b"",
    ) -> None:
        self.meter = meter
        self.verifier = verifier
        self.catalog: Catalog | None = None
        self.signed_catalog = signed_catalog
        self.conflict_count = 0
        self.usage_bytes = 0
        self.changes = Signal()
        self._router = router
        self._revocation_proof = revocation_proof
        self._informed_channel: Channel | None = None
        self._returned_proofs: set[bytes] = set()
        self._stored_catalog = stored_catalog
        self._channel: Channel | None = None
        self._has_charges = False
        self._enrollments: dict[str, Enrollment] = {}
        # Those of the present channel, including the ones that have left it.
        self._enrolled_runs: set[str] = set()
        self._requests: set[_Request] = set()

    @property
    def run_count(self) -> int:
        """The number of runs in which the bank is enrolled."""
        return len(self._enrollments)

    async def serve(self) -> NoReturn:
        """Follow the notices, and outlast every failure of the network."""
        while True:
            channel = await self._router.wait_for_channel()
            try:
                await channel.send_request(messages.Join(self._has_charges))
                self._channel, self._enrolled_runs = channel, set()
                while True:
                    self.changes.notify()
                    await self._handle_notice(channel, *await channel.receive_notice())
            except CHANNEL_ERRORS as error:
                channel.fail(error)
            if isinstance(channel.error, RefusalError) and channel.error.reason is Reason.CONFLICT:
                self.conflict_count += 1
                self._has_charges = False
                self.meter.discard_usage()
            self.changes.notify()

    async def wait_for_channel(self) -> Channel:
        """Return the channel that the bank has joined, once there is one without an error."""
        await self.changes.wait_until(lambda: self._channel and not self._channel.error)
        assert self._channel is not None
        return self._channel

    @asynccontextmanager
    async def enroll(self, channel: Channel, request: messages.Enroll) -> AsyncIterator[Enrollment]:
        """Send `request`, and yield the notices of its run. An assignment that is left open is declined."""
        enrollment = self._enrollments[request.run] = Enrollment(request.run, channel, self.changes)
        enrollment.skips_until_catch_up = request.run in self._enrolled_runs and not request.is_caught_up
        self._enrolled_runs.add(request.run)
        try:
            await channel.send_request(request)
            yield enrollment
        except CHANNEL_ERRORS as error:
            # No `Decline` goes to an aggregator that has broken the protocol.
            is_fault_of_run = isinstance(error, ProtocolViolationError | RefusalError)
            channel.fail(error, request.run if is_fault_of_run else None)
            raise
        finally:
            del self._enrollments[request.run]
            channel.set_busy(request.run, False)
            if enrollment.has_open_assignment:
                with suppress(*CHANNEL_ERRORS):
                    await enrollment.decline_assignment()

    async def refuse_run(self, refusal: messages.RefuseRun) -> NoReturn:
        """Send `refusal` on this channel and on each later one."""
        while True:
            await self._send_refusal(await self.wait_for_channel(), refusal)

    async def fetch_blob(self, digest: str) -> Buffer:
        """Return the blob with a `digest` from the catalog, or raise `FallowmereError`."""
        # The catalog can be ahead of the replica from which the aggregator gets the blob.
        backoff = Backoff()
        for attempt in range(MAX_BLOB_ATTEMPT_COUNT):
            if attempt:
                await backoff.wait()
            answer, blobs = await self._request_answer(
                messages.BlobRequest(digest), digest, messages.BlobAnswer
            )
            if answer.error is None:
                return get_signed_blob(blobs, digest)
        raise FallowmereError(f"the aggregator has not sent the blob {digest}: {answer.error!r}")

    async def fetch_proof(self, run: str, round_number: int) -> bytes | None:
        """Return the proof of a round of `run`, or None if the leader has no such committed round."""
        request = messages.OutcomeRequest(run, round_number)
        answer, _ = await self._request_answer(request, (run, round_number), messages.OutcomeAnswer)
        return answer.proof

    async def _send_refusal(self, channel: Channel, refusal: messages.RefuseRun) -> None:
        try:
            await channel.send_request(refusal)
        except CHANNEL_ERRORS as error:
            channel.fail(error)
        await self.changes.wait_until(lambda: channel.error)

    async def _request_answer(
        self, message: messages.Request, key: _AnswerKey, answer_type: type[_Answer]
    ) -> tuple[_Answer, Blobs]:
        """Repeat `message` on each channel until it is answered."""
        self._requests.add(request := _Request(message, key))
        try:
            while request.answer is None:
                await self._try_request(await self.wait_for_channel(), request)
        finally:
            self._requests.remove(request)
        notice, blobs = request.answer
        assert isinstance(notice, answer_type)
        return notice, blobs

    async def _try_request(self, channel: Channel, request: _Request) -> None:
        try:
            await channel.send_request(request.message)
            while not await self.changes.wait_until(
                lambda: channel.error or request.answer, REQUEST_TIMEOUT_SECONDS
            ):
                if not channel.has_partial_notice:
                    raise TimeoutError(f"no answer to {type(request.message).__name__}")
        except CHANNEL_ERRORS as error:
            channel.fail(error)

    async def _receive_catalog(self, channel: Channel, signed_catalog: bytes) -> None:
        """Keep the newer catalog, and return to the servers what a restore has made them lose."""
        proofs = [self._revocation_proof.content] * self._revocation_proof.compare_catalog(signed_catalog)
        received = decode_catalog(self.verifier.verify_catalog(signed_catalog))
        if (held := self.catalog or self._stored_catalog) and held.supersedes(received):
            self.catalog = held
            # Only a leader knows which of two forks is live. It then raises its revision.
            proofs += [self.signed_catalog] * held.has_forked(received)
        else:
            proofs += [self.signed_catalog] * bool(held and received.may_have_lost_results(held))
            self.catalog, self.signed_catalog = received, signed_catalog
        if channel is not self._informed_channel:
            self._informed_channel, self._returned_proofs = channel, set()
        for proof in proofs:
            if proof and proof not in self._returned_proofs:
                self._returned_proofs.add(proof)
                await channel.send_request(messages.ReturnedRevocations(proof))

    async def _handle_notice(self, channel: Channel, notice: messages.Notice, blobs: Blobs) -> None:
        match notice:
            case messages.CatalogUpdate():
                await self._receive_catalog(channel, notice.signed_catalog)
            case messages.Charges():
                self.meter.catch_up(notice.charges)
                self._has_charges = True
                self.usage_bytes = sum(byte_count for _, byte_count in notice.charges)
            case messages.BlobAnswer() | messages.OutcomeAnswer():
                key = notice.digest if isinstance(notice, messages.BlobAnswer) else (notice.run, notice.round)
                for request in self._requests:
                    if request.key == key:
                        request.answer = notice, blobs
            case _ if not self._has_charges:
                raise ProtocolViolationError(f"{type(notice).__name__} was sent before Charges")
            case _ if (enrollment := self._enrollments.get(notice.run)) and enrollment.accepts_notice(
                notice, channel
            ):
                enrollment.add_notice(notice, blobs)
            case messages.Assignment():
                await channel.send_request(messages.Decline(notice.run))


@asynccontextmanager
async def open_session(
    node: NodeConfig, meter: Meter, stored_catalog: Catalog | None = None, signed_catalog: bytes = b""
) -> AsyncIterator[Session]:
    """Yield a session of the bank `node` that is connecting. On exit, all its connections are closed."""
    async with open_router(node, meter) as router, open_task_group() as group:
        proof = RevocationProof(node.credentials, node.state_directory)
        session = Session(
            router, meter, SignatureVerifier(node.credentials), proof, stored_catalog, signed_catalog
        )
        task = group.create_task(session.serve())
        yield session
        task.cancel()
