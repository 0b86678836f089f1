"""What a leader asks of each key holder, itself included."""

from typing import Protocol

from msgspec import Struct

from fallowmere.masking.keys import AnnouncedKey
from fallowmere.masking.prepared_release import ReleaseKey
from fallowmere.masking.seals import Release, ReleaseRefusal, ReleaseRequest
from fallowmere.masking.verification import Opening, Rejection


class HolderKeys(Struct, frozen=True):
    """A holder's key for new rounds, and the public keys of all private keys that its process has."""

    current: AnnouncedKey
    public_keys: frozenset[bytes]


class RoundReference(Struct, frozen=True):
    """Names a masked round. `run` is the id of the spec, for events, and `run_id` that of the stream."""

    run: str
    run_id: str
    context_digest: bytes


class OpeningRequest(Struct, frozen=True):
    """Asks for the openings of encoded `CertifiedEnvelope`s, for the seeds that `leader_index` lacks."""

    round: RoundReference
    leader_index: int
    envelopes: tuple[bytes, ...]


class OpeningAnswer(Struct, frozen=True):
    """A holder's answer. An envelope without a ciphertext for it appears in neither list."""

    openings: list[Opening]
    rejections: list[Rejection]


class ForwardedOpenings(Struct, frozen=True):
    """From a follower to the leader: its openings of the envelopes that an aggregator has sent it."""

    context_digest: bytes
    openings: list[Opening]


class SealNotice(Struct, frozen=True):
    """Announces a seal whose write has begun."""

    round: RoundReference
    leader_index: int
    seal_digest: bytes


class MaskRequest(Struct, frozen=True):
    """Asks for the mask sums of an acknowledged seal. With `accepts_key`, a `ReleaseKey` may replace them."""

    round: RoundReference
    release: ReleaseRequest
    accepts_key: bool = False


MaskAnswer = Release | ReleaseKey | ReleaseRefusal


class HolderApi(Protocol):
    """One key holder. Every method raises `RefusalError` or `PeerError` if a retry may succeed."""

    async def get_keys(self) -> HolderKeys:
        """Return the holder's public keys."""

    async def open_envelopes(self, request: OpeningRequest) -> OpeningAnswer:
        """Return the holder's part of the envelopes' checks, once its disk has the round's secret."""

    async def prepare_release(self, notice: SealNotice) -> bytes:
        """Return the ciphertext of a `PreparedRelease` or no bytes, once the holder's disk has the seal."""

    async def release_masks(self, request: MaskRequest) -> MaskAnswer:
        """Return the holder's mask sums, once it has caught up and its disk has the seal."""
