"""The leader's side of one masked round: streams envelopes to the holders, seals, and collects the masks."""

import asyncio
from collections.abc import Awaitable, Callable, Sequence
from itertools import islice

from fallowmere.concurrency import Signal, open_task_group
from fallowmere.coordinator.masking.directory import HolderDirectory
from fallowmere.coordinator.masking.messages import (
    ForwardedOpenings,
    MaskRequest,
    OpeningRequest,
    RoundReference,
    SealNotice,
)
from fallowmere.events import log_event
from fallowmere.masking.abandonment import (
    HOLDER_TIMEOUT_SECONDS,
    HolderConditions,
    RoundConditions,
    find_abandonment,
)
from fallowmere.masking.envelopes import Envelope
from fallowmere.masking.keys import decode_envelope, decode_masking
from fallowmere.masking.masked_sum import MaskedSum
from fallowmere.masking.prepared_release import ReleaseKey, decrypt_release
from fallowmere.masking.sealing import (
    MergeTotal,
    ReleaseTimedOut,
    SealAcknowledged,
    Sealer,
    SealProposed,
    SkipRound,
    Started,
    WriteSeal,
)
from fallowmere.masking.seals import Release, ReleaseRefusal, ReleaseRequest, RoundSecret, Seal
from fallowmere.masking.verification import Opening, Rejection
from fallowmere.protocol.records import Contribution
from fallowmere.replication.reports import get_majority

# Requests overlap, so that an envelope does not wait for the round trip of the previous one.
MAX_OPEN_REQUEST_COUNT = 8
MAX_BATCH_ENVELOPE_COUNT = 32
# For payloads of this size, the holders draw the sample of the checks while the banks compute.
MIN_PREPARED_PAYLOAD_BYTES = 50_000
CONDITION_POLL_SECONDS = 0.25
NO_HOLDER_INDEX = -1

AnswerHandler = Callable[[Opening | Rejection], None]


class MaskedRound:
    """One round during one epoch. `write_seal` replicates a seal, and returns who has fsynced it.

    Attributes:
        stored_seal: The seal of an earlier leader. The round takes no uploads then; call `complete_seal`.
        seal: That one or this leader's, from before its write. Its masks may have been released.
        masking: The encoded `RoundMasking` of `secret`.
        abandonment: Why `secret` can get no sum, once that is known.
    """

    def __init__(
        self,
        run: str,
        secret: RoundSecret,
        masking: bytes,
        started: Started,
        quorum: int,
        directory: HolderDirectory,
        write_seal: Callable[[Seal], Awaitable[list[str]]],
        on_answer: AnswerHandler,
        get_conditions: Callable[[], RoundConditions],
    ) -> None:
        self.context, self.challenge = secret.context, secret.challenge
        self._reference = RoundReference(run, self.context.run_id, self.context.digest)
        self.masking, self.seal = masking, started.stored_seal
        self._secret, self._quorum = secret, quorum
        self._get_conditions, self._conditions = get_conditions, RoundConditions()
        self._holders = holders = decode_masking(masking).holders
        self._names = [holder.name for holder in holders]
        self._directory = directory
        self._write_seal = write_seal
        self._on_answer = on_answer
        capable_names = directory.list_capable_names(holders)
        is_holder = directory.own_name in capable_names
        self._leader_index = self._names.index(directory.own_name) if is_holder else NO_HOLDER_INDEX
        self._sealer = Sealer(secret, self._leader_index, quorum)
        action = self._sealer.handle_event(started)
        self.stored_seal = action.seal if isinstance(action, WriteSeal) else None
        self._queues: dict[str, dict[bytes, None]] = {name: {} for name in capable_names}
        # The holders that can open every envelope so far.
        self._common_names = set(capable_names)
        self._is_collecting = action is None
        self._written_seal: Seal | None = None
        self._ciphertexts: dict[str, bytes] = {}
        self._changes = Signal()
        self.abandonment = action if isinstance(action, SkipRound) else self._judge_round()

    @property
    def skip_reason(self) -> str | None:
        """The reason of `abandonment`."""
        return self.abandonment.reason if self.abandonment else None

    async def run(self) -> None:
        """Stream the envelopes and judge the round, until cancelled."""
        async with open_task_group() as tasks:
            tasks.create_task(self._watch_conditions())
            for name in self._queues:
                tasks.create_task(self._stream_envelopes(name, tasks))
                tasks.create_task(self._announce_seal(name))

    def admit_envelope(self, envelope: Envelope) -> Rejection | None:
        """Reject `envelope` if no majority could open both it and the earlier ones, as a release must."""
        omitted_names = self._common_names.intersection(
            name
            for name, ciphertext in zip(self._names, envelope.ciphertexts, strict=False)
            if not ciphertext
        )
        if omitted_names and len(self._common_names - omitted_names) < get_majority(len(self._names)):
            return Rejection(
                envelope.bank, f"its envelope has no seeds for {', '.join(sorted(omitted_names))}"
            )
        self._common_names -= omitted_names
        return None

    def check_envelope(self, encoded: bytes) -> None:
        """Ask every holder to open `encoded`, which `decode_envelope` accepts. Answers go to `on_answer`."""
        for queue in self._queues.values():
            queue[encoded] = None
        self._changes.notify()

    def receive_openings(self, forwarded: ForwardedOpenings) -> None:
        """Pass the `forwarded` openings to `on_answer`, if they are of this round."""
        if forwarded.context_digest == self.context.digest and self._is_collecting:
            for opening in forwarded.openings:
                self._on_answer(opening)

    async def wait_for_skip(self) -> None:
        """Return as soon as there is an `abandonment`."""
        await self._changes.wait_until(lambda: self.abandonment)

    async def seal_round(
        self,
        attempt: int,
        contributions: Sequence[Contribution],
        envelopes: Sequence[bytes],
        total: MaskedSum,
        serials: tuple[tuple[str, int], ...] = (),
    ) -> MergeTotal | SkipRound:
        """Replicate the round's one seal, and return its readable sum. `total` is that of `envelopes`."""
        if self.abandonment is not None:
            return self.abandonment
        certified = list(map(decode_envelope, envelopes))
        signed_envelopes, keys = (
            tuple(item.envelope for item in certified),
            tuple(item.key for item in certified),
        )
        action = self._sealer.handle_event(
            SealProposed(signed_envelopes, total, keys, attempt, tuple(contributions), serials)
        )
        if not isinstance(action, WriteSeal):
            raise ValueError(f"round {self.context.round} of run {self._reference.run} already has a seal")
        return await self._unmask_seal(action.seal)

    async def complete_seal(self) -> MergeTotal | SkipRound:
        """Return the readable sum of `stored_seal`."""
        if self.abandonment is not None:
            return self.abandonment
        assert self.stored_seal is not None
        return await self._unmask_seal(self.stored_seal)

    async def _unmask_seal(self, seal: Seal) -> MergeTotal | SkipRound:
        self._is_collecting = False
        self.seal = self._written_seal = seal
        self._changes.notify()
        names = await self._write_seal(seal)
        fields = {"run": self._reference.run, "round": self.context.round}
        log_event("seal_stored", **fields, seal_digest=seal.digest.hex(), replicas=names)
        indices = frozenset(index for index, name in enumerate(self._names) if name in names)
        request = self._sealer.handle_event(SealAcknowledged(indices))
        assert isinstance(request, ReleaseRequest)
        result = await self._collect_masks(request)
        if isinstance(result, MergeTotal):
            log_event("round_unmasked", **fields)
        return result

    async def _collect_masks(self, request: ReleaseRequest) -> MergeTotal | SkipRound:
        answers: list[Release | ReleaseRefusal] = []
        pending_names = set(self._queues)

        async def request_masks(name: str) -> None:
            answers.append(
                await self._fetch_release(name, MaskRequest(self._reference, request, accepts_key=True))
            )
            pending_names.remove(name)
            self._changes.notify()

        async with open_task_group() as group:
            tasks = [group.create_task(request_masks(name)) for name in self._queues]
            action = None
            while not isinstance(action, MergeTotal | SkipRound):
                await self._changes.wait_until(lambda: answers or self.abandonment, HOLDER_TIMEOUT_SECONDS)
                if answers:
                    action = self._sealer.handle_event(answers.pop())
                elif self.abandonment is not None:
                    action = self.abandonment
                elif pending_names.isdisjoint(self._list_available_names()):
                    action = self._sealer.handle_event(ReleaseTimedOut())
            for task in tasks:
                task.cancel()
        return action

    async def _fetch_release(self, name: str, request: MaskRequest) -> Release | ReleaseRefusal:
        answer = await self._directory.call_holder(name, lambda holder: holder.release_masks(request))
        if not isinstance(answer, ReleaseKey):
            return answer
        # The ciphertext has left before the key, but on another connection. If that broke, the repeated
        # preparation has another ciphertext or none.
        await self._changes.wait_until(lambda: name in self._ciphertexts)
        release = decrypt_release(self._ciphertexts[name], answer)
        return release or await self._fetch_release(name, MaskRequest(request.round, request.release))

    async def _stream_envelopes(self, name: str, tasks: asyncio.TaskGroup) -> None:
        queue, slots = self._queues[name], asyncio.Semaphore(MAX_OPEN_REQUEST_COUNT)

        async def request_openings(request: OpeningRequest) -> None:
            answer = await self._directory.call_holder(name, lambda holder: holder.open_envelopes(request))
            slots.release()
            results: list[Opening | Rejection] = [*answer.rejections, *answer.openings]
            for result in results if self._is_collecting else ():
                self._on_answer(result)

        if self._is_collecting and self.context.layout.payload_size >= MIN_PREPARED_PAYLOAD_BYTES:
            await slots.acquire()
            tasks.create_task(request_openings(OpeningRequest(self._reference, self._leader_index, ())))
        while True:
            await slots.acquire()
            await self._changes.wait_until(lambda: queue and self._is_collecting)
            batch = tuple(islice(queue, MAX_BATCH_ENVELOPE_COUNT))
            for encoded in batch:
                del queue[encoded]
            tasks.create_task(request_openings(OpeningRequest(self._reference, self._leader_index, batch)))

    async def _announce_seal(self, name: str) -> None:
        """Let `name` add and send its encrypted masks while the seal's acknowledgement is on its way."""
        while (seal := self._written_seal) is None:
            await self._changes.next_change.wait()
        notice = SealNotice(self._reference, self._leader_index, seal.digest)
        self._ciphertexts[name] = await self._directory.call_holder(
            name, lambda holder: holder.prepare_release(notice)
        )
        self._changes.notify()

    def _list_available_names(self) -> list[str]:
        capable_names = self._directory.list_capable_names(self._holders)
        return [name for name in capable_names if name in self._queues and self._directory.is_serving(name)]

    def _judge_round(self, outage_seconds: float = 0.0) -> SkipRound | None:
        # From the write of a seal on, a revocation waits for the commit.
        if self._written_seal is None:
            self._conditions = self._get_conditions()
        holders = HolderConditions(
            announced=self._holders,
            current=self._directory.list_holders(),
            capable_names=self._directory.list_capable_names(self._holders),
            outage_seconds=outage_seconds,
        )
        return find_abandonment(self._secret, self.seal, self._quorum, self._conditions, holders)

    def _has_holder_outage(self) -> bool:
        """Return whether too few of the round's holders can answer, although those of a new secret could."""
        directory = self._directory
        names = directory.list_capable_names(directory.list_holders())
        has_replicas = sum(map(directory.is_serving, names)) >= get_majority(len(directory.names))
        return has_replicas and len(self._list_available_names()) < get_majority(len(self._names))

    async def _watch_conditions(self) -> None:
        outage_seconds = 0.0
        while self.abandonment is None:
            await asyncio.sleep(CONDITION_POLL_SECONDS)
            # Counted in polls, so that a pause of this process is no outage of the holders.
            outage_seconds = outage_seconds + CONDITION_POLL_SECONDS if self._has_holder_outage() else 0.0
            self.abandonment = self._judge_round(outage_seconds)
        self._changes.notify()
