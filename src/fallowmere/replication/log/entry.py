"""An entry of the replicated log. The replicas order and store its body, and never interpret it."""

from collections.abc import Callable
from dataclasses import dataclass
from typing import Any, NamedTuple


@dataclass(frozen=True, kw_only=True)
class LogEntry:
    """One link of the hash chain. One that etcd holds may not be on a majority yet.

    Attributes:
        parent: The digest of the entry before it; None at index 0.
        stream: The sequence of states that it extends.
        round: The number of earlier entries of `stream`.
        stream_parent: The digest of the previous entry of `stream`; None at round 0.
        is_final: No entry of `stream` follows it.
        epoch: The epoch of the leader that wrote it.
        state: The digest of the blob with the whole state if `is_snapshot`, and otherwise with its changes.
        is_state_permanent: `state` is retained after the entry has left the recent ones.
        served_blobs: Its other blobs. They are retained while it is among the recent entries of `stream`.
        permanent_blobs: Those of `served_blobs` that are retained for good.
        body: The caller's value, from which `encoded` was made.
        encoded: Its stored form: one line, whose digest is `digest`.
    """

    index: int
    parent: str | None
    stream: str
    round: int
    stream_parent: str | None
    is_final: bool
    epoch: int
    state: str
    is_snapshot: bool
    is_state_permanent: bool
    served_blobs: tuple[str, ...]
    permanent_blobs: tuple[str, ...] = ()
    body: Any
    encoded: bytes
    digest: str

    @property
    def blobs(self) -> tuple[str, ...]:
        """The digests of all blobs that a replica must have before it acknowledges this entry."""
        return (self.state, *self.served_blobs)


class EntryCodec(NamedTuple):
    """The caller's format of the log.

    Attributes:
        encode_body: Returns the stored form of a body at an index, after the entry with a digest.
        decode_entry: Inverts that. It raises `DataUnavailableError` for damaged bytes, and another
            `FallowmereError` for the format of a newer release.
    """

    encode_body: Callable[[Any, int, str | None], bytes]
    decode_entry: Callable[[bytes], LogEntry]
