"""How partial sums travel to the leader.

Each aggregator pushes a small sum straight to the leader. Large sums are pulled along the tree, which limits
the bytes that any server receives and skips aggregators that are down (journal/round-path.md).
"""

from collections.abc import Container, Iterable, Iterator, Mapping, Sequence

import msgspec

from fallowmere.codec.integer_sum import get_max_sum_size
from fallowmere.codec.layout import UploadLayout
from fallowmere.hashing import compute_digest
from fallowmere.protocol.messages import SumRequest
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.refusals import ProtocolViolationError

Parents = Mapping[str, str | None]

MAX_PUSHED_SUM_BYTES = 3_000_000


def is_sum_pushed(layout: UploadLayout, cohort_size: int) -> bool:
    """Return whether the sum of `cohort_size` payloads of `layout` is small enough to be pushed."""
    return get_max_sum_size(layout, cohort_size) <= MAX_PUSHED_SUM_BYTES


def find_live_ancestor(name: str, parents: Parents, live: Container[str]) -> str | None:
    """Return the nearest ancestor of `name` that is in `live`; `None` stands for the leader."""
    ancestor = parents.get(name)
    while ancestor is not None and ancestor not in live:
        ancestor = parents[ancestor]
    return ancestor


def count_hops(name: str, parents: Parents, live: Container[str]) -> int:
    """Return the number of transfers in which a large view passes from the leader to `name`."""
    ancestor = find_live_ancestor(name, parents, live)
    return 1 if ancestor is None else 1 + count_hops(ancestor, parents, live)


def build_sum_requests(
    run: str,
    round_number: int,
    holdings: Mapping[str, Sequence[Contribution]],
    parents: Parents,
    relays: Container[str],
    root: str | None = None,
) -> tuple[SumRequest, ...]:
    """Return the requests that `root` sends.

    `holdings` maps every live aggregator to what it must add. Only those in `relays` add others' sums.
    """
    requests = (
        SumRequest(
            name,
            round_number,
            tuple(contributions),
            build_sum_requests(run, round_number, holdings, parents, relays, name),
            run,
        )
        for name, contributions in holdings.items()
        if find_live_ancestor(name, parents, relays) == root
    )
    return tuple(request for request in requests if request.contributions or request.children)


def walk_requests(requests: Iterable[SumRequest]) -> Iterator[SumRequest]:
    """Yield `requests` and all their descendants."""
    for request in requests:
        yield request
        yield from walk_requests(request.children)


def list_contributions(request: SumRequest) -> list[Contribution]:
    """Return all contributions that the answer to `request` must include."""
    return [entry for node in walk_requests([request]) for entry in node.contributions]


def compute_contributions_digest(contributions: Iterable[Contribution]) -> str:
    """Return the fixed-size name by which a partial sum states what it includes."""
    return compute_digest(msgspec.json.encode(sorted(contributions)))


def check_partial_sum(request: SumRequest, included_digest: str) -> None:
    """Raise unless `included_digest` names each contribution of `request` exactly once.

    The requests of one seal are disjoint, so sums that pass this check are disjoint too.
    """
    if included_digest != compute_contributions_digest(list_contributions(request)):
        raise ProtocolViolationError(
            f"the partial sum of {request.aggregator} for round {request.round} "
            "names other contributions than were requested"
        )
