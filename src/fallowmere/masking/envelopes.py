"""A bank's masked upload: the payload, and a signed envelope with its seeds for the replicas."""

from collections.abc import Mapping
from functools import cached_property
from typing import Annotated, NamedTuple

import msgspec
from cryptography.exceptions import InvalidSignature, InvalidTag
from cryptography.hazmat.primitives import hpke
from cryptography.hazmat.primitives.asymmetric.ed25519 import Ed25519PrivateKey, Ed25519PublicKey
from cryptography.hazmat.primitives.asymmetric.x25519 import X25519PrivateKey, X25519PublicKey

from fallowmere.errors import FallowmereError
from fallowmere.hashing import Buffer
from fallowmere.masking.checks import add_proof
from fallowmere.masking.fixed_point import EncodedUpload, Upload, encode_upload
from fallowmere.masking.layout import MaskedLayout
from fallowmere.masking.seeds import add_masks, list_held_seeds, list_seed_holders
from fallowmere.masking.shares import Share
from fallowmere.masking.streams import SEED_SIZE, KeyStream, generate_seed, hash_fields

_SUITE = hpke.Suite(hpke.KEM.X25519, hpke.KDF.HKDF_SHA256, hpke.AEAD.AES_256_GCM)
# The encapsulated X25519 key, and the tag of AES-GCM.
_HPKE_OVERHEAD = 32 + 16
_DIGEST_SIZE = 32

BankKeys = Mapping[str, Ed25519PublicKey]


class EnvelopeError(FallowmereError):
    """An envelope is not a valid one of its bank for this round."""


class RoundContext(msgspec.Struct, frozen=True, dict=True):
    """The public parameters of one round, to which every envelope is bound.

    Attributes:
        challenge_digest: The `hash_challenge` of the secret that only servers get.
        replica_keys: Each replica's raw X25519 public key, in the order of their indices. It is empty for
            one that has announced none.
        excluded_indices: The replicas for which this bank encrypts nothing, because their certificates are
            revoked or have expired. It is not part of `digest`.
    """

    run_id: str
    round: int
    layout: MaskedLayout
    challenge_digest: bytes
    replica_keys: tuple[bytes, ...]
    excluded_indices: frozenset[int] = frozenset()

    def __post_init__(self) -> None:
        list_seed_holders(self.replica_count)
        keys = list(filter(None, self.replica_keys))
        if len(set(keys)) != len(keys):
            raise ValueError("replica_keys has a duplicate, whose holder would get two replicas' seeds")

    @property
    def replica_count(self) -> int:
        """The number of key holders."""
        return len(self.replica_keys)

    @property
    def seed_count(self) -> int:
        """The number of masks of each payload."""
        return len(list_seed_holders(self.replica_count))

    @cached_property
    def digest(self) -> bytes:
        """The hash of the shared fields, as a receiver decodes them: an integer limit becomes a float."""
        encoded = msgspec.msgpack.encode(msgspec.structs.replace(self, excluded_indices=frozenset()))
        return hash_fields("round context", msgspec.msgpack.decode(encoded, type=RoundContext))


class Envelope(msgspec.Struct, frozen=True, array_like=True):
    """The seeds of one payload.

    Attributes:
        min_bank_count: No replica releases these masks in a sum of fewer banks.
        payload_digest: The `hash_payload` of the masked payload.
        commitments: A hash of each seed, so that all its holders have the same one.
        ciphertexts: Each replica's seeds under HPKE; empty for one without a key, or that is excluded.
    """

    bank: str
    min_bank_count: Annotated[int, msgspec.Meta(ge=1)]
    payload_digest: bytes
    commitments: tuple[bytes, ...]
    ciphertexts: tuple[bytes, ...]
    signature: bytes

    def compute_digest(self, context: RoundContext) -> bytes:
        """Return what `signature` signs, which identifies this envelope."""
        return hash_fields("envelope", context.digest, msgspec.structs.replace(self, signature=b""))


class MaskedUpload(NamedTuple):
    """What a bank sends. It stores both, and sends the same bytes on every retry."""

    envelope: Envelope
    payload: bytes


def hash_challenge(challenge: bytes) -> bytes:
    """Return the public commitment to `challenge`."""
    return hash_fields("challenge", challenge)


def hash_payload(payload: Buffer) -> bytes:
    """Return the digest by which an envelope names `payload`."""
    return hash_fields("payload", payload)


class Masker:
    """The bank `bank`, which takes part only in sums of at least `min_bank_count` banks."""

    def __init__(self, bank: str, signing_key: Ed25519PrivateKey, min_bank_count: int) -> None:
        self._bank = bank
        self._signing_key = signing_key
        self._min_bank_count = min_bank_count

    def mask_upload(self, context: RoundContext, upload: Upload, secret: bytes | None = None) -> MaskedUpload:
        """Encode and mask `upload`, or raise `PayloadError`. Only tests and benchmarks pass a `secret`."""
        stream = KeyStream(hash_fields("rounding", secret or generate_seed(), self._bank), "bank")
        return self.mask_encoded(context, encode_upload(context.layout, upload, stream), secret)

    def mask_encoded(
        self, context: RoundContext, upload: EncodedUpload, secret: bytes | None = None
    ) -> MaskedUpload:
        """Mask what `ClientTrainer.train_masked` returned. Only tests and benchmarks pass a `secret`."""
        stream = KeyStream(
            hash_fields("upload", secret or generate_seed(), context.digest, self._bank), "bank"
        )
        return self.mask_integers(context, upload.values, stream, upload.public)

    def mask_integers(
        self, context: RoundContext, values: Share, stream: KeyStream, public: bytes = b""
    ) -> MaskedUpload:
        """Mask the result of `encode_integers`, with seeds from the secret `stream`."""
        seeds = [stream.read_bytes(SEED_SIZE) for _ in range(context.seed_count)]
        mask = add_masks(context.layout, seeds)
        share = add_proof(context.layout, values, mask.blinds, stream)
        share.add_share(mask.share, -1)
        payload = context.layout.payload_format.pack_share(share) + public
        return MaskedUpload(self.create_envelope(context, payload, seeds), payload)

    def create_envelope(self, context: RoundContext, payload: bytes, seeds: list[bytes]) -> Envelope:
        """Return the signed envelope of `payload`, from which the masks of `seeds` were subtracted."""
        binding = _compute_binding(context, self._bank, self._min_bank_count)
        ciphertexts = tuple(
            _SUITE.encrypt(
                b"".join(seeds[index] for index in list_held_seeds(context.replica_count, replica_index)),
                X25519PublicKey.from_public_bytes(key),
                binding,
            )
            if key and replica_index not in context.excluded_indices
            else b""
            for replica_index, key in enumerate(context.replica_keys)
        )
        commitments = tuple(hash_fields("seed", binding, seed) for seed in seeds)
        envelope = Envelope(
            self._bank, self._min_bank_count, hash_payload(payload), commitments, ciphertexts, b""
        )
        signature = self._signing_key.sign(envelope.compute_digest(context))
        return msgspec.structs.replace(envelope, signature=signature)


def verify_envelope(context: RoundContext, envelope: Envelope, bank_keys: BankKeys) -> None:
    """Raise `EnvelopeError` unless the bank that `envelope` names has signed it for `context`."""
    if envelope.bank not in bank_keys:
        raise EnvelopeError(f"bank {envelope.bank!r} has no known signing key")
    if (len(envelope.commitments), len(envelope.ciphertexts)) != (context.seed_count, context.replica_count):
        raise EnvelopeError(f"the envelope of {envelope.bank!r} is not for {context.replica_count} replicas")
    held_count = len(list_held_seeds(context.replica_count, 0))
    digests = (envelope.payload_digest, *envelope.commitments)
    ciphertext_size = _HPKE_OVERHEAD + SEED_SIZE * held_count
    if {*map(len, digests)} != {_DIGEST_SIZE} or not {*map(len, envelope.ciphertexts)} <= {
        0,
        ciphertext_size,
    }:
        raise EnvelopeError(f"the envelope of {envelope.bank!r} has a digest or a ciphertext of another size")
    try:
        bank_keys[envelope.bank].verify(envelope.signature, envelope.compute_digest(context))
    except InvalidSignature:
        raise EnvelopeError(
            f"the envelope of {envelope.bank!r} is not signed for run {context.run_id}, round {context.round}"
        ) from None


def decrypt_seeds(context: RoundContext, envelope: Envelope, key: X25519PrivateKey) -> dict[int, bytes]:
    """Return the seeds in the verified `envelope` for the replica with `key`, or raise `EnvelopeError`."""
    replica_index = context.replica_keys.index(key.public_key().public_bytes_raw())
    binding = _compute_binding(context, envelope.bank, envelope.min_bank_count)
    try:
        plaintext = _SUITE.decrypt(envelope.ciphertexts[replica_index], key, binding)
    except (InvalidTag, ValueError):
        raise EnvelopeError(
            f"replica {replica_index} cannot decrypt the envelope of {envelope.bank!r}"
        ) from None
    seeds = {
        index: plaintext[SEED_SIZE * position : SEED_SIZE * (position + 1)]
        for position, index in enumerate(list_held_seeds(context.replica_count, replica_index))
    }
    for index, seed in seeds.items():
        if hash_fields("seed", binding, seed) != envelope.commitments[index]:
            raise EnvelopeError(f"seed {index} of {envelope.bank!r} does not match its commitment")
    return seeds


def _compute_binding(context: RoundContext, bank: str, min_bank_count: int) -> bytes:
    """Return what keeps a ciphertext from being copied into the envelope of another bank or round."""
    return hash_fields("binding", context.digest, bank, min_bank_count)
