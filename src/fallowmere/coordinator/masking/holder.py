"""One replica's part in masked rounds. It acts only on the secret and the seal that its own disk has."""

import asyncio
from collections.abc import Callable
from functools import partial
from typing import NamedTuple, Protocol, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey
from msgspec.structs import replace

from fallowmere.coordinator.masking.messages import (
    ForwardedOpenings,
    HolderKeys,
    MaskAnswer,
    MaskRequest,
    OpeningAnswer,
    OpeningRequest,
    RoundReference,
    SealNotice,
)
from fallowmere.coordinator.masking.store import decode_seal, decode_secret, get_run_prefix
from fallowmere.coordinator.masking.worker import MaskWorker
from fallowmere.events import log_event
from fallowmere.masking.envelopes import EnvelopeError
from fallowmere.masking.keys import AnnouncedKey, CertifiedEnvelope, decode_envelope
from fallowmere.masking.mask_opener import OpeningTask
from fallowmere.masking.prepared_release import PreparedRelease
from fallowmere.masking.release import CaughtUp, ReleaseRule, RoundStored
from fallowmere.masking.seals import Release, ReleaseRefusal, ReleaseRequest, RoundSecret, Seal
from fallowmere.masking.seeds import list_requested_seeds
from fallowmere.masking.verification import KeyHolder, Opening, Rejection, create_openings
from fallowmere.protocol.messages import ForwardedEnvelopes
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.replica import Replica
from fallowmere.replication.writes import Entries
from fallowmere.transport.masking_keys import NodeKey

# How long a request waits for the leader's write to reach this disk. The leader repeats it.
STORAGE_TIMEOUT_SECONDS = 2.0
# Twice the number of runs that can be running.
MAX_HELD_ROUND_COUNT = 8
# The masks of smaller payloads are opened in the event loop, because a thread would wait for the GIL after
# each of its many short calls. An iteration opens one: closing a round takes several iterations.
MAX_INLINE_PAYLOAD_BYTES = 1_000_000
# From this quorum on, a round's openings take long enough to be worth a worker process.
MIN_WORKER_QUORUM = 10
# Each takes 0.5 ms. With one in each iteration, a busy event loop falls behind a large cohort.
MAX_CONSECUTIVE_SUBMISSION_COUNT = 8

_Value = TypeVar("_Value")


class BankKeyVerifier(Protocol):
    """The part of `KeyVerifier` that a holder needs."""

    def verify_bank_key(self, certified: CertifiedEnvelope) -> Ed25519PublicKey:
        """Return the key of the bank of `certified`, or raise `EnvelopeError`."""


class _Submission(NamedTuple):
    task: OpeningTask
    contents: asyncio.Future[list[bytes] | None]


class _HeldRound:
    """The seeds of one round. Its methods compute, and are called under `lock`.

    Attributes:
        latest_request: The leader's latest, which shows who leads.
        worker: Opens the masks, once it has prepared this round and until it fails.
        prepared: What the latest `prepare_release` has encrypted.
    """

    def __init__(self, secret: RoundSecret, key: X25519PrivateKey, verifier: BankKeyVerifier) -> None:
        self.secret = secret
        self.lock = asyncio.Lock()
        self.latest_request: OpeningRequest | None = None
        # An envelope may come from the leader and from an aggregator.
        self._openings: dict[tuple[bytes, int], list[Opening]] = {}
        self._submissions: dict[tuple[bytes, int], _Submission] = {}
        self.worker: MaskWorker | None = None
        self.prepared: PreparedRelease | None = None
        self._has_worker_totals = False
        self._stored_entries: Entries = {}
        self._stored_seal: Seal | None = None
        self._verifier = verifier
        self._bank_keys: dict[str, Ed25519PublicKey] = {}
        self._rule = ReleaseRule(key, self._bank_keys, secret.quorum)

    def find_seal(self, digest: bytes, entries: Entries) -> Seal | None:
        """Needs no `lock`. A stored seal is decoded and hashed once."""
        run_id = self.secret.context.run_id
        stored = {key: value for key, value in entries.items() if key.startswith(get_run_prefix(run_id))}
        if stored != self._stored_entries:
            self._stored_entries, self._stored_seal = stored, decode_seal(stored, run_id)
        return self._stored_seal if self._stored_seal and self._stored_seal.digest == digest else None

    def open_envelopes(self, request: OpeningRequest) -> OpeningAnswer:
        answer = OpeningAnswer([], [])
        for encoded in request.envelopes:
            key = encoded, request.leader_index
            result = self._openings.get(key) or self._open_envelope(*key)
            if isinstance(result, Rejection):
                answer.rejections.append(result)
            else:
                self._openings[key] = result
                answer.openings.extend(result)
        return answer

    def submit_envelope(self, encoded: bytes, leader_index: int) -> _Submission | Rejection | None:
        """Hand the masks of `encoded` to `worker`, unless it has them or this replica opens none."""
        assert self.worker is not None
        if (key := (encoded, leader_index)) not in self._submissions:
            if not isinstance(task := self._create_task(*key), OpeningTask):
                return task
            self._submissions[key] = _Submission(task, self.worker.open_masks(self.secret, task))
        return self._submissions[key]

    async def load_worker_totals(self) -> None:
        """Take over the worker's sums, once. A release corrects them, whichever masks they have."""
        if self.worker is None:
            return
        async with self.lock:
            if self.worker and not self._has_worker_totals:
                for index, state in (await self.worker.fetch_totals(self.secret)).items():
                    self._get_holder().opener.totals[index].load_state(state)
                self._has_worker_totals = True

    def release_masks(self, seal: Seal, request: ReleaseRequest, history_id: str) -> Release | ReleaseRefusal:
        try:
            for envelope, key in zip(seal.envelopes, seal.bank_keys, strict=True):
                self._bank_keys[envelope.bank] = self._verifier.verify_bank_key(
                    CertifiedEnvelope(envelope, key)
                )
        except EnvelopeError as error:
            return ReleaseRefusal(request.seal_digest, str(error))
        self._rule.handle_event(CaughtUp(history_id))
        self._rule.handle_event(RoundStored(self.secret, seal))
        answer = self._rule.handle_event(request)
        assert answer is not None
        return answer

    def prepare_release(self, seal: Seal, leader_index: int) -> bytes:
        holder = self._get_holder()
        indices = list_requested_seeds(holder.context.replica_count, holder.replica_index, leader_index)
        try:
            prepared = holder.prepare_sums(seal, indices)
        except EnvelopeError:
            # An envelope that it has not opened yet is left to the release.
            return b""
        if holder.replica_index == leader_index:
            return b""
        self.prepared = prepared
        return prepared.encrypt_sums()

    def prepare_openings(self) -> None:
        self._get_holder().opener.check.draw_sample()

    def _get_holder(self) -> KeyHolder:
        if self._rule.key_holder is None:
            self._rule.handle_event(RoundStored(self.secret, None))
        assert self._rule.key_holder is not None
        return self._rule.key_holder

    def _open_envelope(self, encoded: bytes, leader_index: int) -> list[Opening] | Rejection:
        task = self._create_task(encoded, leader_index)
        if isinstance(task, OpeningTask):
            return create_openings(task, self._get_holder().opener.open_masks(task))
        return task or []

    def _create_task(self, encoded: bytes, leader_index: int) -> OpeningTask | Rejection | None:
        holder, certified = self._get_holder(), decode_envelope(encoded)
        envelope = certified.envelope
        try:
            self._bank_keys[envelope.bank] = self._verifier.verify_bank_key(certified)
        except EnvelopeError as error:
            return Rejection(envelope.bank, str(error))
        is_excluded = envelope.ciphertexts[holder.replica_index : holder.replica_index + 1] == (b"",)
        # No follower opens the leader's seeds, so an envelope that excludes the leader is rejected.
        if is_excluded and holder.replica_index != leader_index:
            return None
        return holder.create_task(envelope, leader_index)


class LocalHolder:
    """Implements `HolderApi` for `replica`. `get_key` returns the key that its bundle has now."""

    def __init__(
        self, replica: Replica, get_key: Callable[[], NodeKey[X25519PrivateKey]], verifier: BankKeyVerifier
    ) -> None:
        self._replica = replica
        self._get_key = get_key
        self._verifier = verifier
        # A key that is replaced while this process runs still serves the rounds that began with it.
        self._private_keys: dict[bytes, X25519PrivateKey] = {}
        self._rounds: dict[str, _HeldRound] = {}
        self.worker = MaskWorker()
        self._load_key()

    async def get_keys(self) -> HolderKeys:
        """Return this holder's public keys."""
        return HolderKeys(self._load_key(), frozenset(self._private_keys))

    async def open_envelopes(self, request: OpeningRequest) -> OpeningAnswer:
        """Return this holder's part of the envelopes' checks. A request without any prepares for them."""
        held = await self._get_round(request.round)
        held.latest_request = request
        if not request.envelopes:
            if held.secret.quorum >= MIN_WORKER_QUORUM and await self.worker.open_round(held.secret):
                held.worker = self.worker
            else:
                await _compute_in_thread(held, held.prepare_openings)
        return await _open_envelopes(held, request)

    async def open_forwarded(self, forwarded: ForwardedEnvelopes) -> tuple[int, ForwardedOpenings] | None:
        """Return the leader's index and the openings for it, if it has asked for others of the open round.

        An envelope that fails is left to the leader's own request: it may belong to another round.
        """
        held = self._rounds.get(forwarded.run_id)
        if held is None or held.latest_request is None:
            return None
        request = replace(held.latest_request, envelopes=forwarded.envelopes)
        answer = await _open_envelopes(held, request)
        return request.leader_index, ForwardedOpenings(request.round.context_digest, answer.openings)

    async def prepare_release(self, notice: SealNotice) -> bytes:
        """Compute the mask sums of a seal that is not acknowledged yet. A follower returns them encrypted."""
        if (held := self._find_round(notice.round)) is None:
            return b""
        seal = await self._wait_for_value(partial(held.find_seal, notice.seal_digest), "seal")
        await held.load_worker_totals()
        return await _compute_in_thread(held, held.prepare_release, seal, notice.leader_index)

    async def release_masks(self, request: MaskRequest) -> MaskAnswer:
        """Return this holder's mask sums, after logging that it does."""
        reference, digest = request.round, request.release.seal_digest
        held = await self._get_round(reference)
        await held.load_worker_totals()
        # After a reboot, the mirrors then show whether the seal can have a sum.
        seal = await self._wait_for_value(partial(held.find_seal, digest), "seal", is_mirrored=True)
        history_id = self._replica.get_history_id()
        if held.secret.history_id != history_id:
            # A new history may have adopted it since this process loaded it.
            held.secret = await self._read_secret(reference)
        answer = await _compute_in_thread(held, held.release_masks, seal, request.release, history_id)
        fields = {"run": reference.run, "run_id": reference.run_id, "round": held.secret.context.round}
        if isinstance(answer, Release):
            log_event(
                "masks_released",
                **fields,
                context_digest=reference.context_digest.hex(),
                seal_digest=digest.hex(),
                bank_count=len(seal.envelopes),
            )
        else:
            log_event("release_refused", **fields, reason=answer.reason)
        # The seeds leave this process's memory. A repeated request decrypts them again.
        self.worker.close_round(held.secret)
        held.worker = None
        if self._rounds.get(reference.run_id) is held:
            del self._rounds[reference.run_id]
        if request.accepts_key and held.prepared and isinstance(answer, Release):
            return held.prepared.shorten_answer(answer)
        return answer

    def _load_key(self) -> AnnouncedKey:
        private_key, announcement = self._get_key()
        if announcement.public_key not in self._private_keys:
            self._private_keys[announcement.public_key] = private_key
            log_event("masking_key_loaded", public_key=announcement.public_key.hex())
        return announcement

    def _find_round(self, reference: RoundReference) -> _HeldRound | None:
        held = self._rounds.get(reference.run_id)
        return held if held and held.secret.context.digest == reference.context_digest else None

    async def _read_secret(self, reference: RoundReference) -> RoundSecret:
        def find_secret(entries: Entries) -> RoundSecret | None:
            secret = decode_secret(entries, reference.run_id)
            return secret if secret and secret.context.digest == reference.context_digest else None

        return await self._wait_for_value(find_secret, "secret")

    async def _get_round(self, reference: RoundReference) -> _HeldRound:
        if held := self._find_round(reference):
            return held
        secret = await self._read_secret(reference)
        # Another request may have loaded it meanwhile.
        if held := self._find_round(reference):
            return held
        keys = [self._private_keys[key] for key in secret.context.replica_keys if key in self._private_keys]
        if not keys:
            raise RefusalError(Reason.NOT_FOUND, f"this replica has no key of round {secret.context.round}")
        self._rounds.pop(reference.run_id, None)
        held = self._rounds[reference.run_id] = _HeldRound(secret, keys[0], self._verifier)
        if len(self._rounds) > MAX_HELD_ROUND_COUNT:
            del self._rounds[next(iter(self._rounds))]
        return held

    async def _wait_for_value(
        self, find_value: Callable[[Entries], _Value | None], description: str, is_mirrored: bool = False
    ) -> _Value:
        try:
            async with asyncio.timeout(STORAGE_TIMEOUT_SECONDS):
                return await self._replica.wait_for_value(find_value, is_mirrored)
        except TimeoutError:
            raise RefusalError(Reason.UNAVAILABLE, f"this replica lacks the round's {description}") from None


async def _open_envelopes(held: _HeldRound, request: OpeningRequest) -> OpeningAnswer:
    if held.worker and (worker_answer := await _open_in_worker(held, request)):
        return worker_answer
    if held.secret.context.layout.source.payload_size > MAX_INLINE_PAYLOAD_BYTES:
        return await _compute_in_thread(held, held.open_envelopes, request)
    answer = OpeningAnswer([], [])
    async with held.lock:
        for index, encoded in enumerate(request.envelopes):
            if index:
                await asyncio.sleep(0)
            part = held.open_envelopes(replace(request, envelopes=(encoded,)))
            answer.openings.extend(part.openings)
            answer.rejections.extend(part.rejections)
    return answer


async def _open_in_worker(held: _HeldRound, request: OpeningRequest) -> OpeningAnswer | None:
    """Return None if the worker fails or the round is released meanwhile."""
    answer, results = OpeningAnswer([], []), []
    async with held.lock:
        for index, encoded in enumerate(request.envelopes):
            if index and index % MAX_CONSECUTIVE_SUBMISSION_COUNT == 0:
                await asyncio.sleep(0)
            if held.worker is None:
                return None
            results.append(held.submit_envelope(encoded, request.leader_index))
    for result in results:
        if isinstance(result, Rejection):
            answer.rejections.append(result)
        elif result is not None:
            if (contents := await asyncio.shield(result.contents)) is None:
                held.worker = None
                return None
            answer.openings.extend(create_openings(result.task, contents))
    return answer


async def _compute_in_thread(held: _HeldRound, method: Callable[..., _Value], *arguments: object) -> _Value:
    """Call `method` under the lock of `held`, which a cancelled caller keeps until the thread has ended."""

    async def compute_locked() -> _Value:
        async with held.lock:
            return await asyncio.to_thread(method, *arguments)

    return await asyncio.shield(compute_locked())
