"""Everything that the replication core needs from outside: a disk, its peers, etcd and a processor.

`environment.py` implements these with files, HTTPS and a child process. The core reads time only from its
event loop, so it also runs unchanged on the virtual loop of the simulation.
"""

from collections.abc import AsyncGenerator, AsyncIterator, Awaitable, Callable, Mapping, Sequence, Set
from contextlib import AbstractAsyncContextManager
from dataclasses import dataclass
from typing import NamedTuple, Protocol

from fallowmere.hashing import Buffer
from fallowmere.replication.log.entry import EntryCodec
from fallowmere.replication.log.index import LogIndex
from fallowmere.replication.mirror_state import MirrorState
from fallowmere.replication.reports import Lineage, ReplicaReport, Watermark
from fallowmere.replication.writes import Changes, StagedWrite
from fallowmere.transport.revocations import Revocations

Chunks = AsyncIterator[Buffer]
CompactChain = Callable[[Sequence[Buffer]], Buffer]
"""Turns a snapshot and the deltas after it into one snapshot."""


class BlobFiles(Protocol):
    """Content-addressed files. Reads and writes raise `DataUnavailableError` for another content."""

    @property
    def digests(self) -> Set[str]:
        """The digests of the stored files, which are not verified."""

    async def refresh_digest(self, digest: str) -> None:
        """Notice it if an operator has added the file of `digest`."""

    async def write_blob(self, digest: str, content: Buffer | Chunks) -> None:
        """Durably store `content`."""

    async def read_blob(self, digest: str) -> bytes:
        """Return the verified blob `digest`. A corrupt file is deleted."""

    async def delete_unless(self, digest: str, is_needed: Callable[[str], bool]) -> None:
        """Delete the blob `digest`, unless `is_needed(digest)` holds at the moment of the deletion."""


class Storage(Protocol):
    """One replica's state directory. Every method raises `StorageError` once the disk has failed."""

    @property
    def blobs(self) -> BlobFiles:
        """The blobs."""

    @property
    def state(self) -> MirrorState:
        """What the mirror has fsynced."""

    @property
    def staged_write(self) -> StagedWrite | None:
        """The write that follows the mirror's watermark, if one is staged."""

    @property
    def codec(self) -> EntryCodec:
        """The format of the log's entries."""

    @property
    def log(self) -> LogIndex:
        """The committed entries."""

    @property
    def unread_record_count(self) -> int:
        """The number of leading entries of `log` whose lines were not verified when it was opened."""

    @property
    def lineage(self) -> Lineage:
        """This process, its witnessed predecessors, and the processes of the peers."""

    @property
    def is_rolled_back(self) -> bool:
        """Whether the witness showed at the start that the disk is older than the previous process."""

    @property
    def is_stalled(self) -> bool:
        """Whether a file operation hangs."""

    def record_lineage(self, lineage: Lineage) -> None:
        """Replace `lineage`, also for the next process on this machine."""

    async def start_witness(self) -> None:
        """From now on, let the next process on this machine prove that its disk is current."""

    async def raise_on_failure(self) -> None:
        """Raise `StorageError` as soon as any operation has failed."""

    async def promise_generation(self, generation: int) -> None:
        """Durably refuse the writes of every generation before `generation`."""

    async def mark_log_ahead(self) -> None:
        """Durably record that the commit log may be ahead of the mirror, until the watermark advances."""

    async def stage_write(self, write: StagedWrite, encoded: Buffer) -> bool:
        """Durably store `write` if it directly follows the mirror, and return whether it does."""

    async def apply_changes(self, watermark: Watermark, changes: Changes) -> None:
        """Make the ancestors of the new head durable, and then the `changes` that lead to `watermark`."""

    async def replace_entries(self, watermark: Watermark, entries: dict[str, bytes]) -> None:
        """Make the log durable, and then replace the mirror by `entries`, the keys at `watermark`."""

    async def read_entries(self, prefix: str) -> dict[str, bytes]:
        """Return the mirrored entries whose keys start with `prefix`, ordered by key."""

    async def verify_entries(self) -> None:
        """Fail if the mirror was damaged after it was opened."""

    async def read_records(self, first_index: int, count: int) -> list[bytes]:
        """Return up to `count` verified, encoded records from `first_index` on."""

    async def repair_record(self, index: int, encoded: bytes) -> bool:
        """Replace the line of a `DamagedRecordError` if `encoded` is its record; return whether it is."""

    async def append_records(self, records: Sequence[bytes]) -> int:
        """Append the longest prefix of `records` that extends the chain, and return its length."""

    async def truncate_records(self, record_count: int) -> None:
        """Discard all but the first `record_count` records."""

    async def write_archive(self) -> None:
        """Durably keep a copy of the mirror, the staged write, the log and the blobs."""

    async def write_snapshot(self, index: int, content: Buffer, kept_streams: Set[str]) -> None:
        """Store `content`, the whole state at `index`. Delete all other snapshots but of `kept_streams`."""

    async def read_snapshot(self, indexes: Sequence[int]) -> tuple[int, bytes] | None:
        """Return the index and content of an intact local snapshot of one of `indexes`."""

    async def read_absent_digests(self) -> set[str]:
        """Return the digests of the latest `write_absent_digests`, or none if their file is missing."""

    async def write_absent_digests(self, digests: Set[str]) -> None:
        """Store `digests`, the retained blobs that every replica has said it lacks."""

    async def write_probe(self, size: int) -> None:
        """Write and fsync `size` bytes that nothing reads."""


class PeerApi(Protocol):
    """What one replica asks of another. Over a network, every method raises `PeerError` when it fails."""

    async def get_report(self) -> ReplicaReport:
        """Return the replica's current report."""

    async def promise_generation(self, generation: int) -> None:
        """Durably refuse the writes of every generation before `generation`."""

    async def wait_for_watermark(self, target: Watermark) -> bool:
        """Wait briefly until the replica has fsynced every write up to `target`; return whether it has."""

    async def stage_write(self, chunks: Chunks) -> bool:
        """Return whether the replica has fsynced this encoded write and all that it builds on.

        Each of `chunks` is requested once the previous one has left this machine.
        """

    async def read_records(self, first_index: int, last_index: int, digest: str) -> list[bytes]:
        """Return encoded records from `first_index` on, of the chain that has `digest` at `last_index`."""

    async def store_blob(self, digest: str, index: int, chunks: Chunks) -> None:
        """Fsync a blob, and keep it at least until `index` is committed."""

    async def read_blob(self, digest: str, consume: Callable[[Chunks], Awaitable[None]]) -> None:
        """Pass the content of the blob `digest` to `consume`, which must verify it."""

    async def is_blob_lost(self, digest: str) -> bool:
        """Return whether every replica has told this one that it lacks the committed blob `digest`."""

    async def read_value(self, digest: str) -> bytes:
        """Return the value to which etcd refers by `digest`. The caller must verify it."""

    async def receive_probe(self, chunks: Chunks) -> None:
        """Discard `chunks`."""


class EtcdMember(NamedTuple):
    """An etcd member, and the name of the replica that runs it."""

    id: int
    name: str
    is_learner: bool
    peer_url: str


class MemberStatus(NamedTuple):
    """The id of a member, that of the Raft leader that it knows or 0, and the term that it has applied."""

    member_id: int = 0
    leader_id: int = 0
    term: int = 0

    @property
    def is_leader(self) -> bool:
        """Whether this member is the Raft leader."""
        return self.leader_id == self.member_id != 0


class EtcdApi(Protocol):
    """One etcd member. Every method raises `EtcdError` when it fails."""

    async def get_status(self) -> MemberStatus:
        """Return the member's local view of the leadership."""

    async def write_changes(self, changes: Changes, timeout_seconds: float) -> None:
        """Apply `changes` in one unconditional transaction."""

    async def compare_and_swap(
        self, key: str, expected: bytes, changes: Changes, token_key: str, timeout_seconds: float
    ) -> int | None:
        """Apply `changes` if `key` has the value `expected`. Return their revision, or None on a mismatch.

        `changes[token_key]` must be unique to this write. That makes a retry idempotent: it recognizes
        an earlier attempt that was applied although its response was lost.
        """

    async def read_value(self, key: str) -> bytes | None:
        """Return this member's copy of the value of `key`, or None if it is absent."""

    async def read_all(self) -> tuple[int, dict[str, bytes]]:
        """Return the revision of a linearizable read, and every key and value at that revision."""

    def watch_all(self, revision: int) -> AsyncGenerator[list[tuple[int, Changes]]]:
        """Yield batches of the transactions after `revision`, in order, each with its revision."""

    async def list_members(self) -> list[EtcdMember]:
        """Return the voters and learners. A learner refuses this request."""

    async def add_learner(self, name: str) -> list[EtcdMember]:
        """Add a non-voting member with a new id for the replica `name`, and return the new member list."""

    async def promote_learner(self, member_id: int) -> None:
        """Give a learner its vote. etcd refuses until the learner has caught up."""

    async def remove_member(self, member_id: int) -> None:
        """Remove a voter or learner. Its id is never accepted again."""

    async def transfer_leadership(self, member_id: int) -> None:
        """Make `member_id` the Raft leader. Only the current Raft leader accepts this request."""


class EtcdLauncher(Protocol):
    """Starts one replica's etcd members, one at a time."""

    @property
    def version(self) -> tuple[int, ...]:
        """The major and minor version of the members."""

    @property
    def lookup_seconds(self) -> float:
        """How long the latest lookup of this replica's host took."""

    def get_client(self, name: str) -> EtcdApi:
        """Return the client for the member of the replica `name`."""

    def set_round_trip(self, seconds: float) -> None:
        """Lengthen the timeouts of all clients and of the next member to fit a round trip of `seconds`."""

    async def start_election(self, term: int) -> None:
        """Make the running member a Raft candidate in `term`, unless it has reached that."""

    async def can_resolve(self, member: EtcdMember) -> bool:
        """Return whether the host name of `member` has an address."""

    def run_member(self, generation: int, others: Sequence[EtcdMember]) -> AbstractAsyncContextManager[None]:
        """Run a member during the context, which gets `MemberExitedError` if the member ends.

        It joins the cluster of `others` as the learner that was added for it, or else starts a new cluster.
        """


@dataclass(frozen=True)
class Environment:
    """The ports of the replica `name`.

    Attributes:
        peers: The other replicas by name.
        run_cpu_probe: Computes for about the given number of seconds of a current, idle processor.
            Returns the seconds that this would take if the process did nothing else.
    """

    name: str
    storage: Storage
    peers: Mapping[str, PeerApi]
    etcd: EtcdLauncher
    revocations: Revocations
    compact_chain: CompactChain
    run_cpu_probe: Callable[[float], Awaitable[float]]
