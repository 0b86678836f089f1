"""What the servers send each other. docs/protocol.md describes the exchanges."""

from typing import Annotated

from msgspec import Meta, Struct

from fallowmere.protocol.records import CommitRecord, Contribution

# Between an aggregator and the leader


class Grant(Struct, frozen=True, array_like=True):
    """Permission for one upload by `bank` to one run of one aggregator process.

    Attributes:
        sequence: The sequence number of the ledger entry that records it. With `bank`, its id.
        incarnation: The random id of the aggregator process; a restart voids its grants.
        reserved_bytes: The most that an honest upload under this grant can cost.
        deadline: When it expires, on the monotonic clock of that aggregator process.
    """

    sequence: int
    bank: str
    incarnation: str
    round: int
    attempt: int
    reserved_bytes: int
    deadline: float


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
    """A connected bank that has neither a usable grant nor a contribution at its aggregator."""

    bank: str
    has_payload: bool
    missed_count: int
    work_seconds: float


class Report(Struct, frozen=True, kw_only=True):
    """An aggregator's whole state, so that a lost, repeated or overtaken report does no harm.

    Attributes:
        number: Increases with each report of this incarnation.
        clock: The aggregator's monotonic clock.
        head_round: The latest committed round that it knows, or -1.
        head_state: The digest of that round's state.
        sequence: It has received all its grants up to this ledger sequence number.
        contributions: What it holds for round `head_round + 1`.
    """

    job: str
    incarnation: str
    number: int
    clock: float
    head_round: int
    head_state: str | None
    sequence: int
    candidates: tuple[Candidate, ...]
    contributions: tuple[Contribution, ...]
    statement: Statement | None


class Directive(Struct, frozen=True, kw_only=True):
    """All that one aggregator must know from the leader.

    Attributes:
        number: Increases with each directive of this epoch.
        incarnation: The aggregator process that it is meant for.
        head: The latest commit record, unless the aggregator has reported that it has it.
        is_suspended: Its sums could not be fetched, so its banks should move elsewhere if this lasts.
        sequence: The latest durable ledger sequence number.
        grants: The aggregator's open grants that it has not reported receiving.
        recorded_statement: The number of its latest durable statement.
        parent: Its nearest live ancestor, from which it fetches blobs.
    """

    epoch: int
    number: int
    incarnation: str
    head: CommitRecord | None
    attempt: int
    is_sealed: bool
    is_finished: bool
    is_suspended: bool
    sequence: int
    grants: tuple[Grant, ...]
    recorded_statement: int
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


class Revocation(Struct, frozen=True):
    """An operator's request to refuse the certificates with these serial numbers from now on."""

    serials: tuple[Annotated[int, Meta(ge=1, le=2**63 - 1)], ...]
