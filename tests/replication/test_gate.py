"""The start gate, as a pure function."""

import functools
import itertools

import pytest
from msgspec.structs import replace

from fallowmere.replication.peers import observe_peer
from fallowmere.replication.recovery.start_rules import (
    Join,
    Seed,
    Wait,
    confirm_seed,
    decide_start,
)
from fallowmere.replication.reports import Lineage, PeerIncarnation, Phase, ReplicaReport, Watermark

NAMES = ("a", "b", "c")
INFORMED = Lineage("new", peers=dict.fromkeys("abcde", PeerIncarnation("new", False)))


def create_report(name, revision=10, generation=3, **fields):
    """Return the report of a replica that has just restarted with its data at `revision`."""
    fields.setdefault("promised_generation", generation)
    fields.setdefault("lineage", INFORMED)
    return ReplicaReport(name=name, watermark=Watermark(generation, revision), **fields)


def create_serving(name, **fields):
    return create_report(name, phase=Phase.SERVING, is_trusted=True, **fields)


def create_empty(name, **fields):
    return ReplicaReport(name=name, lineage=INFORMED, **fields)


def find_seeds(reports, names=NAMES):
    """Return the names of the replicas that decide to seed when all see the same `reports`."""
    return [
        own.name
        for own in reports
        if isinstance(decide_start(own, [peer for peer in reports if peer is not own], names), Seed)
    ]


def iterate_subsets(names, sizes):
    return (set(subset) for size in sizes for subset in itertools.combinations(names, size))


def test_first_start_needs_every_replica():
    assert find_seeds([create_empty("a"), create_empty("b")]) == []
    assert find_seeds([create_empty(name) for name in NAMES]) == ["a"]


def test_forced_empty_replicas_do_not_start_a_new_history_without_the_third():
    assert find_seeds([create_empty("a", is_trusted=True), create_empty("b", is_trusted=True)]) == []


def test_first_start_resumes_after_the_seed_crashed():
    reports = [create_empty("a", promised_generation=3), create_empty("b"), create_empty("c")]
    assert find_seeds(reports) == ["a"]


def test_single_replica_starts_alone():
    assert find_seeds([create_report("a")], names=["a"]) == ["a"]


def test_newest_copy_seeds_and_generation_outranks_revision():
    assert find_seeds([create_report("a", 10), create_report("b", 30), create_empty("c")]) == ["b"]
    reports = [create_report("a", 900), create_report("b", 900), create_report("c", 2, generation=7)]
    assert find_seeds(reports) == ["c"]


def test_rolled_back_and_lagging_replica_wait_for_the_third():
    decision = decide_start(create_report("b"), [create_report("c", is_trusted=True)], NAMES)
    assert isinstance(decision, Wait)
    assert decision.reason.endswith("waiting for a")


def test_restarted_replica_joins_only_with_a_recovery_quorum():
    assert isinstance(decide_start(create_empty("a"), [create_serving("b")], NAMES), Wait)
    peers = [create_serving("b"), create_serving("c")]
    assert decide_start(create_empty("a"), peers, NAMES) == Join(3, ("b", "c"))


def test_trusted_majority_starts_a_generation_without_the_third():
    reports = [create_report(name, is_trusted=True, phase=Phase.STALLED) for name in "bc"]
    assert find_seeds(reports) == ["b"]


def exchange_reports(*reports):
    """Return `reports` after each replica has received those of the others."""
    for own in reports:
        peers = (peer for peer in reports if peer is not own)
        yield replace(own, lineage=functools.reduce(observe_peer, peers, own.lineage))


def create_witnessed(name, names=NAMES):
    incarnations = {other: PeerIncarnation("old", True) for other in names if other != name}
    return create_report(name, lineage=Lineage("new", ("old",), incarnations))


@pytest.mark.parametrize(("last_seen", "expected_seeds"), [("old", ["a"]), ("on another machine", [])])
def test_witness_counts_only_if_the_peer_last_saw_its_process(last_seen, expected_seeds):
    peer = create_report(
        "b", is_trusted=True, lineage=Lineage("b", peers={"a": PeerIncarnation(last_seen, True)})
    )
    assert find_seeds(list(exchange_reports(create_witnessed("a"), peer))) == expected_seeds


@pytest.mark.parametrize(
    ("names", "started", "can_start"), [("abc", "ab", True), ("abcde", "abc", False), ("abcde", "abcd", True)]
)
def test_witnesses_of_a_minority_do_not_confirm_each_other(names, started, can_start):
    reports = list(exchange_reports(*(create_witnessed(name, names) for name in started)))
    assert bool(find_seeds(reports, names)) == can_start


@pytest.mark.parametrize(("last_seen", "can_start"), [("old", True), ("on another machine", False)])
def test_two_witnesses_of_five_count_if_they_and_a_trusted_replica_confirm_both(last_seen, can_start):
    first, second, third = (create_witnessed(name, "abcde") for name in "abc")
    peers = {**third.lineage.peers, "b": PeerIncarnation(last_seen, True)}
    third = replace(third, lineage=replace(third.lineage, peers=peers))
    reports = list(exchange_reports(replace(first, is_trusted=True), second, third))
    assert bool(find_seeds(reports, "abcde")) == can_start


@pytest.mark.parametrize(("predecessors", "expected_seeds"), [(("old",), ["a"]), (("old", "older"), [])])
def test_witness_shows_that_a_process_caught_up_before_its_peer_noticed(predecessors, expected_seeds):
    own = create_report("a", lineage=Lineage("new", predecessors))
    peer = create_report(
        "b", is_trusted=True, lineage=Lineage("b", peers={"a": PeerIncarnation("old", False)})
    )
    assert find_seeds(list(exchange_reports(own, peer))) == expected_seeds


def test_restarted_replica_waits_until_its_peers_know_its_process():
    own = create_report("a", lineage=Lineage("unseen"))
    assert isinstance(decide_start(own, [create_serving("b"), create_serving("c")], NAMES), Wait)


def test_staged_write_outranks_its_base_but_not_a_later_revision():
    staged = create_report("b", 10, has_staged_write=True)
    assert find_seeds([create_report("a", 10), staged, create_report("c", 10)]) == ["b"]
    assert find_seeds([create_report("a", 10), staged, create_report("c", 11)]) == ["c"]


def test_blocked_replicas_start_a_generation_only_if_none_is_serving():
    first, second = (create_report(name, phase=Phase.BLOCKED, is_trusted=True) for name in "bc")
    assert isinstance(decide_start(first, [create_serving("c")], NAMES), Wait)
    assert find_seeds([first, second]) == ["b"]


def test_serving_replica_is_left_alone():
    assert isinstance(decide_start(create_serving("a"), [], NAMES), Wait)
    assert find_seeds([create_serving("a"), create_report("b"), create_report("c")]) == []


def test_superseded_generation_is_not_joined():
    reports = [create_report("a", 5), create_serving("b"), create_report("c", promised_generation=8)]
    assert isinstance(decide_start(reports[0], reports[1:], NAMES), Wait)
    assert find_seeds(reports) == ["b"]


def test_replicas_wait_for_a_seed_in_progress():
    seeding = create_report("c", promised_generation=8, phase=Phase.SEEDING)
    assert find_seeds([create_report("a"), create_report("b"), seeding]) == []


def test_wiped_majority_needs_the_override():
    peers = [create_empty("b"), create_empty("c")]
    assert "--force-recovery" in decide_start(create_report("a"), peers, NAMES).reason
    assert find_seeds([create_report("a"), *(replace(peer, is_trusted=True) for peer in peers)]) == ["a"]


def test_commit_log_without_any_mirror_is_not_mistaken_for_a_first_start():
    decision = decide_start(create_empty("a", head_round=4), [], ["a"])
    assert "restore a backup" in decision.reason


def test_disk_of_another_run_cannot_replace_this_run():
    foreign = create_report("a", generation=90, origin="other")
    reports = [foreign, create_serving("b", origin="this"), create_serving("c", origin="this")]
    assert find_seeds(reports) == []
    assert "different runs" in decide_start(foreign, reports[1:], NAMES).reason


def test_competing_seeds_choose_different_later_generations():
    generations = [
        decide_start(create_report(own, 20), [create_report(name) for name in NAMES if name != own], NAMES)
        for own in NAMES
    ]
    assert generations == [Seed(6), Seed(7), Seed(8)]


def test_seed_is_confirmed_only_by_promises_and_the_newest_data():
    seed = Seed(6)
    own, second, third = (create_report(name, promised_generation=6) for name in NAMES)
    assert confirm_seed(seed, own, [second, third], NAMES) == seed
    for peer in (create_report("c"), create_report("c", 11, promised_generation=6)):
        assert isinstance(confirm_seed(seed, own, [second, peer], NAMES), Wait)
    assert isinstance(confirm_seed(seed, replace(own, promised_generation=7), [second, third], NAMES), Wait)


@pytest.mark.parametrize("names", ["abc", "abcde"])
def test_no_confirmed_seed_lacks_an_acknowledged_write(names):
    """Enumerate who acknowledged revision 20, who restarted, which minority lost it, and who is reachable."""
    majority, all_sizes = len(names) // 2 + 1, range(len(names) + 1)
    confirmed_count = 0
    for holders, restarted, reachable in itertools.product(
        iterate_subsets(names, [majority]),
        iterate_subsets(names, all_sizes),
        iterate_subsets(names, all_sizes),
    ):
        for rolled_back in iterate_subsets(sorted(restarted & holders), range(majority)):
            reports = [
                create_report(
                    name,
                    20 if name in holders - rolled_back else 10,
                    is_trusted=name not in restarted,
                    promised_generation=50,
                )
                for name in sorted(reachable)
            ]
            seeds = [
                own
                for own in reports
                if confirm_seed(Seed(50), own, [peer for peer in reports if peer is not own], names)
                == Seed(50)
            ]
            assert all(seed.watermark.revision == 20 for seed in seeds)
            assert seeds or len(reachable) < len(names)
            confirmed_count += len(seeds)
    assert confirmed_count > 100
