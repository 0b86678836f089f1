"""What the servers send each other. docs/protocol.md describes the exchanges."""

from msgspec import Struct

from fallowmere.protocol.records import CommitRecord, Contribution

# Between an aggregator and the leader


class Grant(Struct, frozen=True, array_like=True):
    """Permission for one upload by `bank` to one run of one aggregator process.

    Attributes:
        sequence: The sequence number of the ledger entry that records it. With `bank`, its id.
        incarnation: The random id of the aggregator process; a restart voids its grants.
        reserved_bytes: The most that an honest upload under this grant can cost.
        deadline: When it expires, on the monotonic clock of that aggregator process.
        aggregator: The name of that aggregator; empty in ledger format 1.
        wait_seconds: How long the round waits for this upload even if it has its quorum.
    """

    sequence: int
    bank: str
    incarnation: str
    round: int
    attempt: int
    reserved_bytes: int
    deadline: float
    aggregator: str = ""
    wait_seconds: float = 0.0


class Statement(Struct, frozen=True, array_like=True):
    """What an aggregator metered since its previous statement. It is resent until it is recorded.

    Attributes:
        closed_grants: Ids of grants under which no more bytes will be accepted, and whose bytes
            are all in this statement or an earlier one.
    """

    incarnation: str
    number: int
    bytes_by_bank: dict[str, int]
    closed_grants: tuple[tuple[int, str], ...]


class Candidate(Struct, frozen=True, array_like=True):
    """A connected bank that can take work.

    Attributes:
        work_seconds: How long its latest assignment took.
        connected_at: Since when it has been a candidate here, on its aggregator's clock.
    """

    work_seconds: float
    connected_at: float


class CandidateChanges(Struct, frozen=True, array_like=True):
    """The banks whose candidacy changed after `base_version`, as of `version`. `None` is a removal."""

    base_version: int
    version: int
    candidates: dict[str, Candidate | None]


class BankState(Struct, frozen=True):
    """What a starting bank must know, as of a fenced write that began after it asked.

    Attributes:
        charges: Its usage in the ledger, as pairs of age in seconds and bytes, oldest first.
        contribution: What an aggregator holds of it for round `head_round + 1`.
        unresolved_attempt: The latest attempt of that round in which it had a grant with an unknown result.
        last_merged_round: The latest round that merged a contribution of it, or 0.
    """

    head_round: int
    charges: tuple[tuple[float, int], ...]
    contribution: Contribution | None
    unresolved_attempt: int | None
    last_merged_round: int = 0


class Report(Struct, frozen=True, kw_only=True):
    """All that the leader has not acknowledged, so that a lost, repeated or overtaken report does no harm.

    Attributes:
        number: Increases with each report of this incarnation.
        clock: The aggregator's monotonic clock.
        epoch: The epoch of the latest directive that it has followed, or 0.
        leader_clock: The `clock` of that directive.
        head_round: The latest committed round that it knows, or -1.
        head_state: The digest of that round's state.
        sequence: It has received all its grants up to this ledger sequence number.
        working_banks: The banks whose upload for round `head_round + 1` can still be accepted.
        contributions: What it holds for that round.
        serials: The serial number of the certificate under which each contribution was uploaded.
        batch: The contributions that it held when it stopped waiting for more.
        batch_sum: The encoded sum of `batch`, in one report on each link, if sums are pushed.
        queries: The banks whose `BankState` it needs, by query id.
        failure: Why it cannot take uploads.
    """

    job: str
    incarnation: str
    number: int
    clock: float
    epoch: int
    leader_clock: float
    head_round: int
    head_state: str | None
    sequence: int
    candidate_changes: CandidateChanges
    working_banks: frozenset[str]
    contributions: tuple[Contribution, ...]
    serials: dict[str, int]
    batch: tuple[Contribution, ...] | None
    batch_sum: bytes | None = None
    statement: Statement | None
    queries: dict[int, str]
    failure: str | None


class Directive(Struct, frozen=True, kw_only=True):
    """All that one aggregator must know from the leader.

    Attributes:
        number: Increases with each directive of this epoch.
        clock: The leader's monotonic clock.
        incarnation: The aggregator process that it is meant for.
        head: The latest commit record, unless the aggregator has reported that it has it.
        blobs: The small client blobs of `head` by digest, in one directive on each link.
        proof: The leader's signature of its latest commit record, unless it is unchanged on this link.
        is_closing: The leader waits for nothing but the aggregators' batches.
        suspension: Why the leader does not use this aggregator, whose banks must then move to another.
        sequence: The latest durable ledger sequence number.
        grants: The aggregator's open grants that it has not reported receiving.
        quorum_share: The quorum divided by the number of banks that a round selects.
        work_seconds: An assignment that takes at most this long fits an extended round; 0 if unknown.
        upcoming_banks: The aggregator's banks that are expected to get a grant within a few rounds.
        candidate_version: The version up to which the leader knows the aggregator's candidates.
        recorded_statement: The number of its latest durable statement.
        bank_states: The answers to its queries.
        parent: The ancestor from which it fetches blobs; `None` stands for the coordinators.
    """

    epoch: int
    number: int
    clock: float
    incarnation: str
    head: CommitRecord | None
    blobs: dict[str, bytes] = {}
    proof: bytes = b""
    attempt: int
    is_closing: bool
    is_sealed: bool
    is_finished: bool
    suspension: str | None
    sequence: int
    grants: tuple[Grant, ...]
    quorum_share: float
    work_seconds: float
    upcoming_banks: frozenset[str]
    candidate_version: int
    recorded_statement: int
    bank_states: dict[int, BankState]
    parent: str | None
    revoked_serials: frozenset[int]


class SumRequest(Struct, frozen=True):
    """Asks `aggregator` for the sum of exactly `contributions`, which it holds, and of its `children`."""

    aggregator: str
    round: int
    contributions: tuple[Contribution, ...]
    children: tuple["SumRequest", ...]


# Any server to any member of the consortium


class Hello(Struct, frozen=True, kw_only=True):
    """What a preflight check compares with its own configuration. `time` is the wall clock."""

    role: str
    name: str
    version: str
    protocol_version: int
    job: str
    time: float
