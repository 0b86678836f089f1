"""Seeded comparisons of the window, the ledger and the sum tree with plain reference computations."""

import random

import pytest

from fallowmere.protocol.ledger import Ledger, LedgerEntry
from fallowmere.protocol.messages import Grant, Statement
from fallowmere.protocol.records import Contribution
from fallowmere.protocol.refusals import ProtocolViolationError
from fallowmere.protocol.tree import (
    build_sum_requests,
    check_partial_sum,
    compute_contributions_digest,
    list_contributions,
    walk_requests,
)
from fallowmere.protocol.window import SlidingWindow
from tests.protocol.script import BUDGET, POLICY

pytestmark = pytest.mark.parametrize("seed", range(20))


def sum_since(charges, start):
    return sum(byte_count for time, byte_count in charges if time > start)


def test_window_never_forgets_early_and_at_most_a_thousandth_late(seed):
    rng, window, charges, now = random.Random(seed), SlidingWindow(10.0), [], 0.0
    for _ in range(300):
        now += rng.choice((0.0, 0.003, 0.3, 4.0)) * rng.random()
        assert sum_since(charges, now - 10.0) <= window.get_total(now) <= sum_since(charges, now - 10.0101)
        charges.append((now, rng.randrange(1, 1000)))
        window.charge(charges[-1][1], now)


def test_window_delay_is_the_shortest_that_suffices(seed):
    rng, window = random.Random(seed), SlidingWindow(10.0)
    for now in sorted(rng.uniform(0, 15) for _ in range(40)):
        window.charge(rng.randrange(1, 1000), now)
    allowed_total = rng.randrange(window.get_total(15.0))
    delay = window.get_delay(allowed_total, 15.0)
    restored = SlidingWindow(10.0, window.charges)
    assert restored.get_total(15.0 + delay - 1e-6) > allowed_total >= restored.get_total(15.0 + delay + 1e-6)


def draw_entry(rng, sequence, time, open_grants):
    closed = tuple((grant.sequence, grant.bank) for grant in open_grants if rng.random() < 0.1)
    statement = Statement("leaf", sequence, {rng.choice("abc"): rng.randrange(1000)}, closed)
    grant = Grant(sequence, rng.choice("abc"), "leaf", sequence, 0, reserved_bytes=1000, deadline=0.0)
    return LedgerEntry(
        sequence=sequence,
        time=time,
        round=sequence,
        attempt=0,
        grants=(grant,),
        grant_seconds=POLICY.get_grant_lifetime(0),
        statements=(statement,),
    )


def test_successor_derives_the_same_accounts_from_the_pruned_entries(seed):
    rng, ledger, stored, time = random.Random(seed), Ledger(BUDGET), {}, 0.0
    for sequence in range(1, 100):
        time += rng.uniform(0, 20)
        for obsolete_sequence in ledger.pop_obsolete_entries(time):
            del stored[obsolete_sequence]
        stored[sequence] = draw_entry(rng, sequence, time, ledger.open_grants)
        ledger.apply_entry(stored[sequence])
        successor = Ledger(BUDGET, stored.values())
        assert [successor.get_usage(bank, time) for bank in "abc"] == [
            ledger.get_usage(bank, time) for bank in "abc"
        ]
    assert len(stored) < 25


def test_unclosed_grant_is_charged_until_its_last_byte_could_leave_the_window(seed):
    rng, ledger = random.Random(seed), Ledger(BUDGET)
    ledger.apply_entry(draw_entry(rng, 1, issued_at := rng.uniform(0, 1000), ()))
    (grant,) = ledger.open_grants
    released_at = issued_at + POLICY.get_grant_lifetime(0) + POLICY.window_seconds
    for time, expected_usage in ((released_at - 0.01, grant.reserved_bytes), (released_at + 0.01, 0)):
        ledger.pop_obsolete_entries(time)
        assert ledger.get_usage(grant.bank, time) == expected_usage


def draw_requests(rng):
    """Return the parents of 12 aggregators, the holdings of 8 that are live, and their sum requests."""
    parents = {}
    for index in range(12):
        parents[f"aggregator-{index}"] = rng.choice([None, *parents])
    holdings = {
        name: [Contribution(f"{name}/bank-{index}", "digest", 0) for index in range(rng.randrange(3))]
        for name in rng.sample(list(parents), 8)
    }
    return parents, holdings, build_sum_requests("run", 1, holdings, parents, holdings)


def test_tree_requests_each_contribution_once_along_live_ancestors(seed):
    parents, holdings, requests = draw_requests(random.Random(seed))
    requested = [entry for request in requests for entry in list_contributions(request)]
    assert sorted(requested) == sorted(entry for entries in holdings.values() for entry in entries)
    for request in walk_requests(requests):
        assert list(request.contributions) == holdings[request.aggregator]
        assert list_contributions(request)
        for child in request.children:
            ancestor = parents[child.aggregator]
            while ancestor not in holdings:
                ancestor = parents[ancestor]
            assert ancestor == request.aggregator


def test_partial_sum_must_name_each_contribution_exactly_once(seed):
    request = draw_requests(random.Random(seed))[2][0]
    contributions = list_contributions(request)
    check_partial_sum(request, compute_contributions_digest(reversed(contributions)))
    for named in (contributions[1:], contributions + contributions[:1]):
        with pytest.raises(ProtocolViolationError):
            check_partial_sum(request, compute_contributions_digest(named))
