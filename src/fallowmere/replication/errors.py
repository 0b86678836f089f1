"""The failures that the replication core and its adapters share."""

from fallowmere.errors import FallowmereError


class StorageError(FallowmereError):
    """The replica's disk failed, so the replica must stop."""


class SupersededError(FallowmereError):
    """This replica has promised a later generation than that of the write."""


class UnjoinableError(SupersededError):
    """A generation has no serving majority, because its seed does not serve or replicas fail to join."""


class HistoryConflictError(FallowmereError):
    """This replica has acknowledged rounds that the generation lacks, and no override abandons them."""


class DataUnavailableError(FallowmereError):
    """A blob or log entry is missing, or its content does not have its digest."""


class BlobLostError(DataUnavailableError):
    """Every replica has answered that it lacks a committed blob."""


class DamagedRecordError(DataUnavailableError):
    """The line of the log entry at `index` is damaged, and a peer's copy can replace it."""

    def __init__(self, index: int) -> None:
        super().__init__(f"the commit record at index {index} is damaged")
        self.index = index


class PeerError(FallowmereError):
    """A request to another replica failed or was refused."""


class PeerNotFoundError(PeerError):
    """Another replica answered that it lacks the requested blob or record."""


class PeerTimeoutError(PeerError):
    """Another replica did not answer in time."""


class EtcdError(FallowmereError):
    """A request failed or timed out. A write may have been applied, or may still be applied later."""


class ResponseTooLargeError(EtcdError):
    """A response exceeds the 4 MiB that the gateway of etcd 3.4.16 accepts from its own server."""


class WatchGapError(EtcdError):
    """A watch cannot deliver the next revision, although the member is healthy."""


class MemberExitedError(EtcdError):
    """The etcd process ended by itself."""
