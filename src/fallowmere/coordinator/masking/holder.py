"""One replica's part in masked rounds. It acts only on the secret and the seal that its own disk has."""

import asyncio
from collections.abc import Callable
from typing import Protocol, TypeVar

from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fallowmere.coordinator.masking.messages import (
    HolderKeys,
    MaskRequest,
    OpeningAnswer,
    OpeningRequest,
    RoundReference,
)
from fallowmere.coordinator.masking.store import decode_seal, decode_secret
from fallowmere.events import log_event
from fallowmere.masking.envelopes import EnvelopeError
from fallowmere.masking.keys import AnnouncedKey, CertifiedEnvelope, decode_envelope
from fallowmere.masking.release import CaughtUp, ReleaseRule, RoundStored
from fallowmere.masking.seals import Release, ReleaseRefusal, ReleaseRequest, RoundSecret, Seal
from fallowmere.masking.verification import Rejection
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.replication.replica import Replica
from fallowmere.replication.writes import Entries
from fallowmere.transport.masking_keys import NodeKey

# How long a request waits for the leader's write to reach this disk. The leader repeats it.
STORAGE_TIMEOUT_SECONDS = 2.0
# Twice the number of runs that can be running.
MAX_HELD_ROUND_COUNT = 8

_Value = TypeVar("_Value")


class BankKeyVerifier(Protocol):
    """The part of `KeyVerifier` that a holder needs."""

    def verify_bank_key(self, certified: CertifiedEnvelope) -> Ed25519PublicKey:
        """Return the key of the bank of `certified`, or raise `EnvelopeError`."""


class _HeldRound:
    """The seeds of one round. Its methods compute, and are called in a thread under `lock`."""

    def __init__(self, secret: RoundSecret, key: X25519PrivateKey, verifier: BankKeyVerifier) -> None:
        self.secret = secret
        self.lock = asyncio.Lock()
        self._verifier = verifier
        self._bank_keys: dict[str, Ed25519PublicKey] = {}
        self._rule = ReleaseRule(key, self._bank_keys, secret.quorum)

    def open_envelopes(self, request: OpeningRequest) -> OpeningAnswer:
        if self._rule.key_holder is None:
            self._rule.handle_event(RoundStored(self.secret, None))
        holder, answer = self._rule.key_holder, OpeningAnswer([], [])
        assert holder is not None
        for certified in map(decode_envelope, request.envelopes):
            envelope = certified.envelope
            try:
                self._bank_keys[envelope.bank] = self._verifier.verify_bank_key(certified)
            except EnvelopeError as error:
                answer.rejections.append(Rejection(envelope.bank, str(error)))
                continue
            is_excluded = envelope.ciphertexts[holder.replica_index : holder.replica_index + 1] == (b"",)
            # No follower opens the leader's seeds, so an envelope that excludes the leader is rejected.
            if is_excluded and holder.replica_index != request.leader_index:
                continue
            if isinstance(result := holder.open_envelope(envelope, request.leader_index), Rejection):
                answer.rejections.append(result)
            else:
                answer.openings.extend(result)
        return answer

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
        self._load_key()

    async def get_keys(self) -> HolderKeys:
        """Return this holder's public keys."""
        return HolderKeys(self._load_key(), frozenset(self._private_keys))

    async def open_envelopes(self, request: OpeningRequest) -> OpeningAnswer:
        """Return this holder's part of the envelopes' checks."""
        return await _compute_in_thread(
            held := await self._get_round(request.round), held.open_envelopes, request
        )

    async def release_masks(self, request: MaskRequest) -> Release | ReleaseRefusal:
        """Return this holder's mask sums, after logging that it does."""
        reference, digest = request.round, request.release.seal_digest
        held = await self._get_round(reference)

        def find_seal(entries: Entries) -> Seal | None:
            seal = decode_seal(entries, reference.run_id)
            return seal if seal and seal.digest == digest else None

        seal = await self._wait_for_value(find_seal, "seal")
        history_id = self._replica.get_history_id()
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
        if self._rounds.get(reference.run_id) is held:
            del self._rounds[reference.run_id]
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

    async def _get_round(self, reference: RoundReference) -> _HeldRound:
        def find_secret(entries: Entries) -> RoundSecret | None:
            secret = decode_secret(entries, reference.run_id)
            return secret if secret and secret.context.digest == reference.context_digest else None

        if held := self._find_round(reference):
            return held
        secret = await self._wait_for_value(find_secret, "secret")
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
        self, find_value: Callable[[Entries], _Value | None], description: str
    ) -> _Value:
        try:
            async with asyncio.timeout(STORAGE_TIMEOUT_SECONDS):
                return await self._replica.wait_for_value(find_value)
        except TimeoutError:
            raise RefusalError(Reason.UNAVAILABLE, f"this replica lacks the round's {description}") from None


async def _compute_in_thread(held: _HeldRound, method: Callable[..., _Value], *arguments: object) -> _Value:
    """Call `method` under the lock of `held`, which a cancelled caller keeps until the thread has ended."""

    async def compute_locked() -> _Value:
        async with held.lock:
            return await asyncio.to_thread(method, *arguments)

    return await asyncio.shield(compute_locked())
