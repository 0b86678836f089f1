"""What replicas tell each other about themselves."""

from enum import IntEnum, StrEnum
from typing import NamedTuple

from msgspec import Struct


class Watermark(Struct, frozen=True, order=True):
    """A position in the history of writes: an etcd revision within one generation of the etcd cluster."""

    generation: int = 0
    revision: int = 0


class RecordId(NamedTuple):
    """A commit record, or by default none."""

    round: int = -1
    digest: str | None = None


class Ancestor(Struct, frozen=True, array_like=True):
    """One generation of a history.

    Attributes:
        id: A random id. Another history may use the number `generation` too.
        epoch: The latest leader epoch when the generation was seeded.
        is_forced: It was seeded under the operator's override.
    """

    generation: int
    id: str
    epoch: int
    is_forced: bool


class MirrorSummary(Struct, frozen=True):
    """Identifies the history in a mirror.

    Attributes:
        ancestry: The latest generations that it descends from, oldest first, including its own.
        head: Its latest commit record, which may be staged and may be unacknowledged.
        is_log_ahead: The replica has begun to log rounds after `head`, and has yet to mirror them.
    """

    ancestry: tuple[Ancestor, ...] = ()
    epoch: int = 0
    head: RecordId = RecordId()
    is_log_ahead: bool = False

    @property
    def led_generation(self) -> Ancestor | None:
        """The latest generation in which an epoch was claimed, and which a majority therefore had stored."""
        return next((item for item in reversed(self.ancestry) if item.epoch < self.epoch), None)


class Phase(StrEnum):
    """What a replica's etcd member is doing."""

    WAITING = "waiting"  # The gate has not let it start.
    SEEDING = "seeding"  # It is becoming the first member of a new generation.
    JOINING = "joining"  # It is catching up with a running generation.
    SERVING = "serving"
    STALLED = "stalled"  # It has had no Raft leader for several elections, or the disk hangs.
    BLOCKED = "blocked"  # It has a commit record whose blobs no reachable replica has.


class AggregatorDistance(IntEnum):
    """How far a replica is from the aggregators, without which a leader commits nothing."""

    DIRECT = 0  # An aggregator reaches it, and it reaches a majority of the replicas.
    INDIRECT = 1  # It reaches such a replica.
    UNKNOWN = 2


class PeerIncarnation(Struct, frozen=True, array_like=True):
    """The latest process of a peer, and whether it continues a process that had caught up."""

    incarnation: str
    is_current: bool


class Lineage(Struct, frozen=True):
    """Links a replica's process to its earlier ones.

    Attributes:
        incarnation: The random id of this process.
        predecessors: The processes just before it, if the witness shows that its disk has all their writes.
            They are ordered from the newest, and the last one had caught up.
        peers: What it has last seen of each other replica.
        ancestors: The processes before `predecessors` that the witness also links to it, from the newest.
    """

    incarnation: str = ""
    predecessors: tuple[str, ...] = ()
    peers: dict[str, PeerIncarnation] = {}
    ancestors: tuple[str, ...] = ()


class Timings(NamedTuple):
    """The seconds for fixed work, to fsync a round, to transfer it, and of a round trip to a majority."""

    cpu: float = 0.0
    disk: float = 0.0
    transfer: float = 0.0
    round_trip: float = 0.0


class Health(Struct, frozen=True):
    """A replica's passive `timings`, and its shortest recent round trip to each peer that it reaches."""

    timings: Timings = Timings()
    round_trips: dict[str, float] = {}


class ProbeRequest(Struct, frozen=True):
    """A leader's request, after `round`, that all replicas time a commit of `size` bytes.

    Attributes:
        transfer_seconds: How long the leader has taken to transfer one.
    """

    id: str
    round: int
    size: int
    transfer_seconds: float = 0.0


class ProbeResult(Struct, frozen=True):
    """The answer of one replica to `request`."""

    request: ProbeRequest
    timings: Timings


class ReplicaReport(Struct, frozen=True, kw_only=True):
    """The state of one replica.

    Attributes:
        replica_names: All replicas in its configuration, sorted. Earlier releases do not report them.
        etcd_version: The major and minor version of its etcd. A cluster refuses members older than its seed.
        is_trusted: It has caught up since its process started, so its disk cannot be a rolled-back one.
        is_forced: It was started with the operator's override, and has not served since.
        is_damaged: As a seed, it found that its disk lacks data that no peer has.
        is_disk_stalled: One of its file operations does not return.
        unjoinable_generation: The generation that it has last failed to join, until it joins one.
        followed_name: The peer that it reaches and that seeds or serves `promised_generation`.
        promised_generation: It stores no write of an earlier generation.
        watermark: It has fsynced every write up to here.
        has_staged_write: It has also fsynced the write that the leader sent to follow `watermark`.
        resident_digests: Until it catches up, a digest of each resident entry that it has mirrored or staged.
            A backup of another replica has none.
        is_copy: Its state directory is a backup, of its own or of another replica's.
        summary: What its mirror holds. A replica of 9d71605 does not report it.
        origin: The digest of its verified record of round 0, which identifies the run.
        head_round: The last round in its commit log, or -1.
        head_digest: The digest of that round's record.
        verified_head: The last record in its commit log that cannot be a damaged line.
        forked_names: The peers whose `verified_head` differs from its own verified record of that round.
        epoch: The latest leader epoch that it has stored.
        resigned_epoch: Its latest epoch as the leader if it gave that up for a cause of its own, else 0.
        is_leading: It holds `epoch`, or is claiming the next one.
        sees_leader: It is leading, or reaches a replica that is.
        is_etcd_leader: Its member is the Raft leader, and it reaches a majority of the replicas.
        sees_etcd_leader: That holds for it or for a replica that it reaches.
        raft_term: The latest Raft term that its members have applied, or in which one was a candidate.
        is_stable: It has followed for long enough to take over from a healthy leader.
        successor: The replica to which it has just handed over the leadership.
    """

    name: str
    replica_names: tuple[str, ...] | None = None
    etcd_version: tuple[int, ...] = ()
    phase: Phase = Phase.WAITING
    is_trusted: bool = False
    is_forced: bool = False
    is_damaged: bool = False
    is_disk_stalled: bool = False
    unjoinable_generation: int | None = None
    followed_name: str | None = None
    lineage: Lineage = Lineage()
    promised_generation: int = 0
    watermark: Watermark = Watermark()
    has_staged_write: bool = False
    resident_digests: frozenset[str] = frozenset()
    is_copy: bool = False
    summary: MirrorSummary | None = None
    origin: str | None = None
    head_round: int = -1
    head_digest: str | None = None
    verified_head: RecordId = RecordId()
    forked_names: tuple[str, ...] = ()
    epoch: int = 0
    resigned_epoch: int = 0
    is_leading: bool = False
    sees_leader: bool = False
    aggregator_distance: AggregatorDistance = AggregatorDistance.UNKNOWN
    is_etcd_leader: bool = False
    sees_etcd_leader: bool = False
    raft_term: int = 0
    is_stable: bool = False
    successor: str | None = None
    health: Health = Health()
    probe_request: ProbeRequest | None = None
    probe_result: ProbeResult | None = None

    @property
    def position(self) -> tuple[Watermark, bool]:
        """Orders the disks of the replicas from the oldest to the newest."""
        return self.watermark, self.has_staged_write


def get_majority(replica_count: int) -> int:
    """Return the size of a write quorum."""
    return replica_count // 2 + 1
