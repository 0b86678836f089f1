"""The check of each upload as it arrives: the servers' openings, and the leader's verdict."""

from collections.abc import Iterable, Sequence

import msgspec
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey

from fallowmere.hashing import Buffer
from fallowmere.masking.checks import NormCheck
from fallowmere.masking.envelopes import (
    BankKeys,
    Envelope,
    EnvelopeError,
    RoundContext,
    decrypt_seeds,
    hash_challenge,
    hash_payload,
    verify_envelope,
)
from fallowmere.masking.layout import MaskedPayload
from fallowmere.masking.mask_opener import MaskOpener, OpeningTask
from fallowmere.masking.prepared_release import PreparedRelease
from fallowmere.masking.seals import Release, Seal
from fallowmere.masking.seeds import list_requested_seeds

PAYLOAD_INDEX = -1
"""Stands for the masked payload among the indices of the seeds."""


class Opening(msgspec.Struct, frozen=True, array_like=True):
    """The check's opening of the sum of the shares `share_indices`, for the envelope `envelope_digest`."""

    bank: str
    envelope_digest: bytes
    share_indices: frozenset[int]
    content: bytes


class Rejection(msgspec.Struct, frozen=True):
    """`bank` is left out of the round."""

    bank: str
    reason: str


class Acceptance(msgspec.Struct, frozen=True):
    """The payload of `envelope` may be sealed."""

    envelope: Envelope


def create_openings(task: OpeningTask, contents: Sequence[bytes]) -> list[Opening]:
    """Return the openings of `task`, given the result of `MaskOpener.open_masks`."""
    pairs = zip(task.groups, contents, strict=True)
    return [Opening(task.bank, task.envelope_digest, frozenset(group), content) for group, content in pairs]


def create_check(context: RoundContext, challenge: bytes) -> NormCheck:
    """Return the round's check. Openings under a second challenge would reveal the short segments."""
    if hash_challenge(challenge) != context.challenge_digest:
        raise ValueError(f"challenge is not that of round {context.round} of run {context.run_id}")
    return NormCheck(context.layout, challenge)


class PayloadOpener:
    """An aggregator's part in the checks of one round. Its constructor takes milliseconds."""

    def __init__(self, context: RoundContext, challenge: bytes) -> None:
        self._context = context
        self._check = create_check(context, challenge)
        self._check.draw_sample()

    def open_payload(self, envelope: Envelope, payload: Buffer) -> tuple[MaskedPayload, Opening]:
        """Return `payload` parsed and its opening, or raise `PayloadError` or `EnvelopeError`."""
        parsed = self._context.layout.parse_payload(payload)
        if hash_payload(payload) != envelope.payload_digest:
            raise EnvelopeError(f"the envelope of {envelope.bank!r} is for another payload")
        digest, content = envelope.compute_digest(self._context), self._check.compute_opening(parsed.share)
        return parsed, Opening(envelope.bank, digest, frozenset({PAYLOAD_INDEX}), content)


class KeyHolder:
    """A replica's seeds of one round. It stores nothing: a new process decrypts the envelopes again."""

    def __init__(
        self, context: RoundContext, challenge: bytes, key: X25519PrivateKey, bank_keys: BankKeys
    ) -> None:
        if (public_key := key.public_key().public_bytes_raw()) not in context.replica_keys:
            raise ValueError(f"key is not among the replica_keys of round {context.round}")
        self.context = context
        self.replica_index = context.replica_keys.index(public_key)
        self.opener = MaskOpener(create_check(context, challenge), context.seed_count)
        self._key = key
        self._bank_keys = bank_keys
        self._seeds: dict[Envelope, dict[int, bytes]] = {}

    def open_envelope(self, envelope: Envelope, leader_index: int) -> list[Opening] | Rejection:
        """Return this replica's openings for the leader."""
        task = self.create_task(envelope, leader_index)
        return task if isinstance(task, Rejection) else create_openings(task, self.opener.open_masks(task))

    def create_task(self, envelope: Envelope, leader_index: int) -> OpeningTask | Rejection:
        """Verify and decrypt `envelope`, and return what remains to be done for `open_envelope`.

        A follower opens each seed by itself, because the leader takes them from whichever followers answer.
        """
        try:
            seeds = self._get_seeds(envelope)
        except EnvelopeError as error:
            return Rejection(envelope.bank, str(error))
        indices = list_requested_seeds(self.context.replica_count, self.replica_index, leader_index)
        groups = [indices] if self.replica_index == leader_index else [[index] for index in indices]
        digest = envelope.compute_digest(self.context)
        return OpeningTask(
            envelope.bank, digest, [{index: seeds[index] for index in group} for group in groups]
        )

    def prepare_sums(self, seal: Seal, seed_indices: Iterable[int]) -> PreparedRelease:
        """Do the work of `sum_masks` without disclosing a sum, or raise `EnvelopeError`."""
        return PreparedRelease(Release(seal.digest, self._add_masks(seal.envelopes, seed_indices)))

    def sum_masks(self, envelopes: Sequence[Envelope], seed_indices: Iterable[int]) -> dict[int, bytes]:
        """Return the sum of the masks of `envelopes` for each seed, or raise `EnvelopeError`.

        Only `release.ReleaseRule` may decide to call this.
        """
        return self._add_masks(envelopes, seed_indices)

    def _add_masks(self, envelopes: Sequence[Envelope], seed_indices: Iterable[int]) -> dict[int, bytes]:
        all_seeds = [(envelope.bank, self._get_seeds(envelope)) for envelope in envelopes]
        return {
            index: self.opener.totals[index].encode_sum([(bank, seeds[index]) for bank, seeds in all_seeds])
            for index in seed_indices
        }

    def _get_seeds(self, envelope: Envelope) -> dict[int, bytes]:
        if envelope not in self._seeds:
            verify_envelope(self.context, envelope, self._bank_keys)
            self._seeds[envelope] = decrypt_seeds(self.context, envelope, self._key)
        return self._seeds[envelope]


class Verifier:
    """The leader's verdicts in one round. Openings may arrive in any order, and repeatedly.

    A rejected bank stays out of the round, because each verdict tells it something about the challenge.

    Attributes:
        accepted: The latest accepted envelope of each bank.
        rejections: Each rejected bank's first rejection.
    """

    def __init__(self, context: RoundContext, challenge: bytes) -> None:
        self.accepted: dict[str, Envelope] = {}
        self.rejections: dict[str, Rejection] = {}
        self._context = context
        self._check = create_check(context, challenge)
        self._all_indices = {PAYLOAD_INDEX, *range(context.seed_count)}
        self._pending: dict[bytes, tuple[Envelope, dict[frozenset[int], bytes]]] = {}

    def add_envelope(self, envelope: Envelope) -> None:
        """Await the openings of `envelope`, which an aggregator has reported."""
        if self.accepted.get(envelope.bank) != envelope:
            self._pending.setdefault(envelope.compute_digest(self._context), (envelope, {}))

    def receive_opening(self, opening: Opening) -> Acceptance | Rejection | None:
        """Return the verdict if `opening` is the last that a pending envelope lacked."""
        if opening.envelope_digest not in self._pending:
            return None
        envelope, contents = self._pending[opening.envelope_digest]
        if all(map(opening.share_indices.isdisjoint, contents)):
            contents[opening.share_indices] = opening.content
        if set[int]().union(*contents) != self._all_indices:
            return None
        del self._pending[opening.envelope_digest]
        if envelope.bank in self.rejections:
            return self.rejections[envelope.bank]
        if reason := self._check.find_violation(contents.values()):
            return self.receive_rejection(Rejection(envelope.bank, reason))
        self.accepted[envelope.bank] = envelope
        return Acceptance(envelope)

    def receive_rejection(self, rejection: Rejection) -> Rejection:
        """Leave a bank out, also if a replica reports its envelope as invalid after the acceptance."""
        self.accepted.pop(rejection.bank, None)
        return self.rejections.setdefault(rejection.bank, rejection)
