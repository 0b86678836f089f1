"""What the servers send each other. docs/protocol.md describes the exchanges."""

from msgspec import Struct

from fallowmere.protocol.records import CommitRecord, Contribution
from fallowmere.protocol.settings import Policy

# Between an aggregator and the leader


class Grant(Struct, frozen=True, array_like=True):
    """Permission for one upload by `bank` to one aggregator process.

    Attributes:
        sequence: The sequence number of the ledger entry that records it. With `bank`, its id.
        incarnation: The random id of the aggregator process; a restart voids its grants.
        reserved_bytes: The most that an honest upload under this grant can cost.
        deadline: When it expires, on the monotonic clock of that aggregator process.
        aggregator: The name of that aggregator; empty in ledger format 1.
        wait_seconds: How long the round waits for this upload even if it has its quorum.
        run: The id of the run's spec; empty before ledger format 4.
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
    run: str = ""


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
    """A connected bank that can take work for one run.

    Attributes:
        work_seconds: How long its latest assignment took.
        connected_at: Since when it has been a candidate here, on its aggregator's clock.
        host: A hash of the address from which it has connected, or 0.
    """

    work_seconds: float
    connected_at: float
    host: int = 0


class CandidateChanges(Struct, frozen=True, array_like=True):
    """The banks whose candidacy changed after `base_version`, as of `version`.

    A string is the reason for which a connected bank refuses the run, and `None` is a removal.
    """

    base_version: int
    version: int
    candidates: dict[str, Candidate | str | None]


class Query(Struct, frozen=True, array_like=True):
    """Asks for the charges of a starting `bank`, and for its part in the open round of `run`, if any.

    While it is open, the bank gets no grant of `run`; without `run`, it gets none at all.
    """

    bank: str
    run: str | None = None


class BankRunState(Struct, frozen=True):
    """One bank's part in one run.

    Attributes:
        contribution: What an aggregator holds of it for round `head_round + 1`.
        unresolved_attempt: The latest attempt of that round in which it had a grant with an unknown result.
        last_merged_round: The latest round that merged a contribution of it, or 0.
    """

    head_round: int
    contribution: Contribution | None
    unresolved_attempt: int | None
    last_merged_round: int = 0


class BankState(Struct, frozen=True):
    """The answer to a `Query`, as of a fenced write that began after it was reported.

    Attributes:
        charges: The bank's usage in the ledger, as pairs of age in seconds and bytes, oldest first.
        run: `None` if the query names no run, or one that is not in the same directive's `runs`.
    """

    charges: tuple[tuple[float, int], ...]
    run: BankRunState | None = None


class Evidence(Struct, frozen=True, array_like=True):
    """What the key holders need to verify the masked payload `digest` of `bank`. It is opaque here.

    Attributes:
        envelope: The bank's encoded envelope, with whatever proves its signing key.
        opening: The aggregator's encoded opening of the payload.
    """

    bank: str
    digest: str
    envelope: bytes
    opening: bytes


class RunReport(Struct, frozen=True, kw_only=True):
    """What an aggregator holds of one run.

    Attributes:
        instance: Positive, and new each time that this process begins to hold the run, as after a pause.
            Candidate versions count within one instance.
        head_round: The latest committed round that it knows, or -1.
        head_state: The digest of that round's state.
        working_banks: The banks whose upload for round `head_round + 1` can still be accepted.
        blocked_banks: Those that have declined the open attempt because of a payload that is not stale yet.
        silent_banks: Those that answer no ping, and whose `Grant.wait_seconds` therefore does not apply.
        contributions: What it holds for that round.
        serials: The serial number of the certificate under which each contribution was uploaded.
        evidence: In a masked round, that of each contribution in the first report on a link that lists it,
            unless it has missed the batch of a closing round, and of those in the latest
            `RunDirective.missing_evidence`.
        batch: The contributions that it held when it stopped waiting for more.
        batch_sum: The encoded sum of `batch`, in one report on each link, if sums are pushed.
    """

    instance: int
    head_round: int
    head_state: str | None
    candidate_changes: CandidateChanges
    working_banks: frozenset[str]
    blocked_banks: frozenset[str] = frozenset()
    silent_banks: frozenset[str] = frozenset()
    contributions: tuple[Contribution, ...]
    serials: dict[str, int]
    evidence: tuple[Evidence, ...] = ()
    batch: tuple[Contribution, ...] | None
    batch_sum: bytes | None = None


class Report(Struct, frozen=True, kw_only=True):
    """All that the leader has not acknowledged, so that a lost, repeated or overtaken report does no harm.

    Attributes:
        number: Increases with each report of this incarnation.
        clock: The aggregator's monotonic clock.
        epoch: The epoch of the latest directive that it has followed, or 0.
        leader_clock: The `clock` of that directive.
        sequence: It has received all its grants up to this ledger sequence number.
        queries: What it needs to know about banks, by query id.
        failure: Why it cannot take uploads.
        runs: The runs of that directive, by id.
        catalog_digest: The digest of the signed catalog that it has.
    """

    incarnation: str
    number: int
    clock: float
    epoch: int
    leader_clock: float
    sequence: int
    statement: Statement | None
    queries: dict[int, Query]
    failure: str | None
    runs: dict[str, RunReport]
    catalog_digest: str = ""


class EncryptedView(Struct, frozen=True, array_like=True):
    """The view of a round whose commit has begun, and the aggregator's `banks` that the same write grants."""

    ciphertext: bytes
    banks: frozenset[str]


class RunDirective(Struct, frozen=True, kw_only=True):
    """What one aggregator must know of one run.

    Attributes:
        head: The latest commit record, unless the aggregator has reported that it has it. An aggregator that
            has discarded the run since reports `head_round` -1, and gets it with the next directive.
        blobs: The small client blobs of `head` by digest, in one directive on each link.
        encrypted_view: That of the open round, in one directive while the round is being committed.
        view_key: With `head`, the key of the `encrypted_view` that the aggregator was sent for that round.
            `blobs` then has only tiny ones.
        proof: The leader's signature of the run's latest record, unless the aggregator has it from this link.
        challenge: The secret of the open round's checks, if it is masked. No bank may learn it.
        masking: If the open round is a retry, what replaces the `CommitRecord.masking` of its parent.
        is_closing: The leader waits for nothing but the aggregators' batches.
        quorum_share: The quorum divided by the number of banks that a round selects.
        work_seconds: An assignment that takes at most this long fits an extended round; 0 if unknown.
        upcoming_banks: The aggregator's banks that are expected to get a grant within a few rounds.
        instance: The `RunReport.instance` to which `candidate_version` refers, or 0.
        candidate_version: The version up to which the leader knows the aggregator's candidates.
        missing_evidence: The banks whose reported contribution has arrived without its `Evidence`.
        rejections: Why each bank that failed the checks is left out of the open round. This is durable.
    """

    policy: Policy
    head: CommitRecord | None
    blobs: dict[str, bytes] = {}
    encrypted_view: EncryptedView | None = None
    view_key: bytes = b""
    proof: bytes = b""
    challenge: bytes = b""
    masking: bytes = b""
    attempt: int
    is_closing: bool
    is_sealed: bool
    is_finished: bool
    quorum_share: float
    work_seconds: float
    upcoming_banks: frozenset[str]
    instance: int
    candidate_version: int
    missing_evidence: frozenset[str] = frozenset()
    rejections: dict[str, str] = {}


class Directive(Struct, frozen=True, kw_only=True):
    """All that one aggregator must know from the leader.

    Attributes:
        number: Increases with each directive of this epoch.
        clock: The leader's monotonic clock.
        incarnation: The aggregator process that it is meant for.
        catalog: The signed catalog, unless the aggregator has reported that it has it.
        suspension: Why the leader does not use this aggregator, whose banks must then move to another.
        sequence: The latest durable ledger sequence number.
        grants: The aggregator's open grants that it has not reported receiving.
        recorded_statement: The number of its latest durable statement.
        bank_states: The answers to its queries.
        parent: The ancestor from which it fetches blobs; `None` stands for the coordinators.
        runs: The running runs, and the finished ones that are still served, by id. The aggregator discards
            what it holds of any other run, and closes its grants.
    """

    epoch: int
    number: int
    clock: float
    incarnation: str
    catalog: bytes = b""
    suspension: str | None
    sequence: int
    grants: tuple[Grant, ...]
    recorded_statement: int
    bank_states: dict[int, BankState]
    parent: str | None
    revoked_serials: frozenset[int]
    runs: dict[str, RunDirective]


class SumRequest(Struct, frozen=True):
    """Asks `aggregator` for the sum of exactly `contributions`, which it holds, and of its `children`."""

    aggregator: str
    round: int
    contributions: tuple[Contribution, ...]
    children: tuple["SumRequest", ...]
    run: str


class ForwardedEnvelopes(Struct, frozen=True):
    """From an aggregator to a follower: some `Evidence.envelope`s of the open round of `run_id`."""

    run_id: str
    envelopes: tuple[bytes, ...]


# Any server to any member of the consortium


class Hello(Struct, frozen=True, kw_only=True):
    """What a preflight check compares with its own configuration. `time` is the wall clock."""

    role: str
    name: str
    version: str
    protocol_version: int
    job: str
    time: float
