"""Who tries to lead, as a pure function."""

import pytest

from fallowmere.replication.election.ranking import (
    Handover,
    can_lead,
    choose_raft_term,
    choose_successor,
    find_leader,
    get_candidate_rank,
    get_claim_rank,
    is_handover_confirmed,
    is_probe_due,
)
from fallowmere.replication.health import (
    FOLLOWER_TRIAL_TIMEOUT_SECONDS,
    LEADER_TRIAL_TIMEOUT_SECONDS,
    compute_link_probe_size,
)
from fallowmere.replication.reports import Health, Phase, ProbeRequest, ProbeResult, ReplicaReport, Timings


def create_report(name, **fields):
    return ReplicaReport(name=name, **{"phase": Phase.SERVING, "promised_generation": 3, **fields})


def test_replicas_claim_in_turn_and_the_raft_leader_comes_first():
    reports = [create_report("a"), create_report("b", is_etcd_leader=True), create_report("c")]
    ranks = [get_claim_rank(own, [peer for peer in reports if peer != own], 3) for own in reports]
    assert ranks == [1, 0, 2]


def test_replica_that_lags_claims_last():
    own, peer = create_report("a", head_round=10), create_report("b", head_round=50)
    assert (get_claim_rank(own, [peer], 3), get_claim_rank(peer, [own], 3)) == (1, 0)


def test_replica_that_alone_lost_the_leader_does_not_claim():
    assert get_claim_rank(create_report("b"), [create_report("c", sees_leader=True)], 3) is None
    assert get_claim_rank(create_report("b"), [create_report("c")], 3) == 0


def test_replica_that_sees_a_leader_does_not_claim():
    peers = [create_report("b"), create_report("c")]
    assert get_claim_rank(create_report("a", sees_leader=True), peers, 3) is None


def test_only_serving_replicas_of_one_generation_count():
    own = create_report("a")
    assert can_lead(own, [create_report("b")], 3)
    assert not can_lead(own, [create_report("b")], 5)
    assert not can_lead(own, [create_report("b", phase=Phase.JOINING)], 3)
    assert not can_lead(own, [create_report("b", promised_generation=7)], 3)
    assert not can_lead(create_report("a", phase=Phase.STALLED), [create_report("b"), create_report("c")], 3)


def test_slow_disk_is_no_reason_to_hand_over_if_a_slow_processor_explains_it():
    request = ProbeRequest("id", 0, 1)

    def choose_with_cpu(cpu_seconds):
        timings = Timings(cpu=cpu_seconds, disk=0.1)
        peer = create_report("b", probe_result=ProbeResult(request, timings._replace(disk=0.001)))
        return choose_successor(
            create_report("a", health=Health(timings)), ProbeResult(request, timings), [peer]
        )

    assert choose_with_cpu(0.003)[:2] == ("b", "disk takes 0.100 s here and 0.001 s there")
    assert choose_with_cpu(0.1) is None


def test_hung_disk_is_no_reason_to_hand_over_to_a_replica_whose_probe_timed_out():
    request = ProbeRequest("id", 0, 1)

    def choose_with_disk(seconds):
        own = create_report("a", health=Health(Timings(disk=5.0)))
        peer = create_report("b", probe_result=ProbeResult(request, Timings(disk=seconds)))
        return choose_successor(own, ProbeResult(request, Timings(disk=LEADER_TRIAL_TIMEOUT_SECONDS)), [peer])

    assert choose_with_disk(0.5)[:2] == ("b", "disk takes 5.000 s here and 0.500 s there")
    assert choose_with_disk(FOLLOWER_TRIAL_TIMEOUT_SECONDS) is None


def test_round_trips_behind_the_leaders_own_transfers_are_no_reason_to_hand_over():
    request = ProbeRequest("id", 0, 1)

    def choose_with_transfer(seconds, commit_seconds=None):
        probe = ProbeResult(request, Timings(transfer=seconds))
        peers = [
            create_report(
                name,
                is_stable=True,
                probe_result=probe,
                health=Health(probe.timings, {"a": 0.1, other: 0.001}),
            )
            for name, other in ("bc", "cb")
        ]
        own = create_report(
            "a", health=Health(Timings(transfer=commit_seconds or seconds), {"b": 0.1, "c": 0.1})
        )
        return choose_successor(own, probe, peers)

    assert choose_with_transfer(0.02)[:2] == ("b", "its round trips to the other replicas are shorter")
    assert choose_with_transfer(2.0) is None
    assert choose_with_transfer(2.0, commit_seconds=0.02) is None
    assert choose_with_transfer(0.02, commit_seconds=2.0) is None


@pytest.mark.parametrize(
    ("savings", "expected"),
    [
        ([0.08] * 3, False),
        ([0.08] * 4, True),
        ([5.0], False),
        ([5.0, 0.08], False),
        ([5.0, 5.0], True),
        ([0.08, None], True),
    ],
)
def test_handover_waits_until_the_lost_time_exceeds_its_cost(savings, expected):
    assert is_handover_confirmed([Handover("b", "", seconds) for seconds in savings]) is expected


def test_one_probe_never_moves_the_leadership():
    request, timings = ProbeRequest("id", 0, 500_000), Timings(transfer=0.4)
    peer = create_report("b", probe_result=ProbeResult(request, Timings(transfer=0.02)))
    own = create_report("a", health=Health(timings))
    handover = choose_successor(own, ProbeResult(request, timings), [peer])
    assert (is_handover_confirmed([handover]), is_handover_confirmed([handover] * 2)) == (False, True)


def test_handover_over_long_links_must_save_several_round_trips():
    handovers = [Handover("b", "", 1.0)] * 2
    assert (is_handover_confirmed(handovers, 0.03), is_handover_confirmed(handovers, 2.0)) == (True, False)


def test_transfer_within_a_round_trip_neither_starts_a_probe_nor_moves_the_leadership():
    slow, fast = Timings(transfer=0.4, round_trip=2.0), Timings(transfer=0.005, round_trip=2.0)
    request = ProbeRequest("id", 5, 1000)
    own = create_report("a", health=Health(slow))
    peer = create_report("b", health=Health(fast), probe_result=ProbeResult(request, fast))
    assert not is_probe_due(own, [peer], Timings())
    assert choose_successor(own, ProbeResult(request, slow), [peer]) is None


def test_round_trip_behind_an_accepted_transfer_starts_no_probe():
    own = create_report("a", health=Health(Timings(transfer=0.9, round_trip=0.055)))
    peer = create_report("b", health=Health(Timings(round_trip=0.005)))
    assert not is_probe_due(own, [peer], Timings(transfer=0.8, round_trip=0.005))


def test_probe_of_a_slow_link_sends_fewer_bytes():
    sizes = [compute_link_probe_size(ProbeRequest("id", 5, 400_000, seconds)) for seconds in (0.0, 1.0, 60.0)]
    assert sizes == [400_000, 100_000, 65_536]


def test_member_asks_for_votes_only_if_a_majority_sees_no_raft_leader():
    own = create_report("b")
    assert get_candidate_rank(own, [create_report("c", sees_etcd_leader=True)], 3) is None
    assert get_candidate_rank(own, [create_report("a", phase=Phase.JOINING)], 3) == 0
    assert get_candidate_rank(own, [create_report("c", is_leading=True)], 3) == 1


def test_replicas_choose_distinct_terms_beyond_every_reported_one():
    reports = [create_report(name, raft_term=term) for name, term in zip("abc", (2, 17, 9), strict=True)]
    terms = {choose_raft_term(own, reports, "abc") for own in reports}
    assert len(terms) == 3 and min(terms) > 18


def test_later_epoch_identifies_the_leader():
    reports = [create_report("a", is_leading=True, epoch=4), create_report("b", is_leading=True, epoch=5)]
    assert find_leader(reports) == "b"
    assert find_leader([create_report("a", epoch=9)]) is None
