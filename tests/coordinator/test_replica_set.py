"""A stored run keeps its set of coordinators, and no set is assumed for a directory that names none."""

import msgspec
import pytest
from msgspec.structs import replace

from fallowmere.coordinator.replica_set import REPLICA_SET_FILE_NAME, ReplicaSetBinding, ReplicaSetReport
from fallowmere.errors import InputError
from fallowmere.events import EVENT_FILE_NAME
from fallowmere.protocol.records import compute_record_digest, encode_record
from fallowmere.replication.commit_log import COMMIT_FILE_NAME
from fallowmere.replication.mirror import MIRROR_FILE_NAME
from fallowmere.replication.mirror_state import MirrorState
from fallowmere.replication.reports import PeerIncarnation
from fallowmere.replication.witness import Witness, get_witness_path
from tests.monitoring.observations import create_records

HEAD_ROUND = 3


def bind_names(directory, names, is_forced=False):
    return ReplicaSetBinding(directory, "a", names, is_forced)


def write_records(directory, **changes):
    lines, parent = [], None
    for record in create_records(HEAD_ROUND):
        record = replace(record, parent=parent, **changes)
        lines.append(encode_record(record) + b"\n")
        parent = compute_record_digest(record)
    (directory / COMMIT_FILE_NAME).write_bytes(b"".join(lines))


def write_events(directory, events):
    lines = b"".join(msgspec.json.encode(event) + b"\n" for event in events)
    (directory / EVENT_FILE_NAME).write_bytes(b"17\n" + lines + b'{"eve')


def create_commit_event(round_number, replicas):
    return {"event": "round_committed", "round": round_number, "replicas": list(replicas)}


def create_gate_event(missing_names):
    reason = "1 replica reachable, 5 required to rule out a rolled-back disk; waiting for "
    return {"event": "gate_waiting", "reason": reason + ", ".join(missing_names)}


def create_report(names, has_records=True, is_stored=False):
    return ReplicaSetReport(tuple(names), has_records, is_stored, is_size_logged=True)


@pytest.mark.parametrize("names", ["a", "abd", "abcde"])
def test_set_changes_only_before_the_first_round_or_under_the_override(tmp_path, names):
    bind_names(tmp_path, names)
    bind_names(tmp_path, "abc")
    write_records(tmp_path)
    assert bind_names(tmp_path, "cba").wait_reason is None
    with pytest.raises(InputError, match="coordinators include a, b, c, but"):
        bind_names(tmp_path, names)
    bind_names(tmp_path, names, is_forced=True)
    with pytest.raises(InputError, match="lists a, b, c"):
        bind_names(tmp_path, "abc")


@pytest.mark.parametrize("inherited_names", ["abc", "ab"])
@pytest.mark.parametrize("has_logged", [False, True])
def test_upgrade_while_at_most_one_replica_has_logged_round_zero(tmp_path, has_logged, inherited_names):
    for name in "abc":
        (tmp_path / name).mkdir()
    for name in inherited_names:
        (tmp_path / name / MIRROR_FILE_NAME).touch()
        write_events(tmp_path / name, [create_gate_event(sorted(set("abc") - {name}))])
    if has_logged:
        write_records(tmp_path / "a")
    bindings = {name: ReplicaSetBinding(tmp_path / name, name, "abc", False) for name in "abc"}
    # An empty directory gets a mirror when its replica starts, and proves nothing by that.
    (tmp_path / "c" / MIRROR_FILE_NAME).touch()
    for name in "cba":
        if bindings[name].wait_reason:
            bindings[name].accept_reports(
                {key: item.get_report() for key, item in bindings.items() if key != name}
            )
    assert (bindings["a"].wait_reason is None) == (inherited_names == "abc" or not has_logged)


def test_three_directories_prove_nothing_if_no_log_shows_the_size_of_their_set(tmp_path):
    write_records(tmp_path)
    binding = bind_names(tmp_path, "abc")
    binding.accept_reports(dict.fromkeys("bc", binding.get_report()))
    assert "no event log shows" in binding.wait_reason
    binding.accept_reports({"b": binding.get_report(), "c": create_report("abc")})
    assert binding.wait_reason is None


@pytest.mark.parametrize("names", ["a", "abc"])
def test_witnessed_peer_is_never_dropped(tmp_path, monkeypatch, names):
    monkeypatch.setattr("fallowmere.replication.witness.WITNESS_DIRECTORY", tmp_path)
    write_records(tmp_path)
    witness = Witness(get_witness_path(tmp_path), MirrorState())
    witness.record_lineage(replace(witness.lineage, peers=dict.fromkeys("de", PeerIncarnation("1", True))))
    witness.start_recording()
    witness.close()
    with pytest.raises(InputError, match="coordinators include d, e, but"):
        bind_names(tmp_path, names)


@pytest.mark.parametrize(
    ("events", "record_replicas"),
    [
        (None, ""),
        ([], ""),
        ([{"event": "term_started"}], ""),
        ([create_commit_event(HEAD_ROUND, "ab")], ""),
        ([create_commit_event(HEAD_ROUND, "b")], ""),
        ([create_commit_event(HEAD_ROUND - 2, "a")], ""),
        ([create_commit_event(HEAD_ROUND - 1, "a"), create_commit_event(HEAD_ROUND, "ab")], ""),
        ([{"event": "round_committed", "round": HEAD_ROUND}], "ac"),
    ],
)
def test_replica_with_an_unknown_set_leads_alone_only_under_the_override(tmp_path, events, record_replicas):
    write_records(tmp_path, replicas=tuple(record_replicas))
    if events is not None:
        write_events(tmp_path, events)
    for _ in range(2):
        with pytest.raises(InputError, match="start it once with --force-recovery"):
            bind_names(tmp_path, "a")
    bind_names(tmp_path, "a", is_forced=True)
    assert bind_names(tmp_path, "a").wait_reason is None


@pytest.mark.parametrize(
    ("events", "record_replicas"),
    [
        ([create_commit_event(HEAD_ROUND, "a")], ""),
        ([create_commit_event(HEAD_ROUND - 1, "a")], ""),
        ([], "a"),
    ],
)
def test_replica_that_was_a_majority_by_itself_continues(tmp_path, events, record_replicas):
    write_records(tmp_path, replicas=tuple(record_replicas))
    write_events(tmp_path, events)
    assert bind_names(tmp_path, "a").wait_reason is None
    with pytest.raises(InputError, match="coordinators include a, but"):
        bind_names(tmp_path, "abc")


@pytest.mark.parametrize(
    ("names", "reports", "is_accepted"),
    [
        ("abc", {}, False),
        ("abc", {"b": create_report("abc")}, False),
        ("abc", {"b": create_report("abc"), "c": create_report("abc", False, is_stored=True)}, False),
        ("abc", {"b": create_report("abc"), "c": create_report("acd", is_stored=True)}, False),
        ("abc", {"b": create_report("abc"), "c": create_report("abc")}, True),
        ("abc", {"b": create_report("abc", is_stored=True)}, True),
        ("abcde", {"b": create_report("abcde"), "e": create_report("abcde")}, True),
    ],
)
def test_unknown_set_needs_three_directories_with_rounds_or_one_that_stores_it(
    tmp_path, names, reports, is_accepted
):
    write_records(tmp_path)
    binding = bind_names(tmp_path, names)
    assert binding.get_report() == replace(create_report(names), is_size_logged=False)
    binding.accept_reports(reports)
    assert binding.get_report().is_stored == is_accepted
    assert (bind_names(tmp_path, names).wait_reason is None) == is_accepted


def test_damaged_file_is_restored_from_a_peer(tmp_path):
    bind_names(tmp_path, "abc")
    write_records(tmp_path)
    path = tmp_path / REPLICA_SET_FILE_NAME
    expected = path.read_bytes()
    for content in (bytes(len(expected)), expected.replace(b'"a"', b'"x"'), expected.replace(b"a", b"\xff")):
        path.write_bytes(content)
        binding = bind_names(tmp_path, "abc")
        assert "waiting for b, c" in binding.wait_reason
        binding.accept_reports({"c": create_report("abc", is_stored=True)})
        assert path.read_bytes() == expected


@pytest.mark.parametrize("names", ["abc", "abcde"])
@pytest.mark.parametrize(
    ("events", "record_replicas"),
    [
        ([create_gate_event("bcdefg")], ""),
        ([create_commit_event(HEAD_ROUND, "abcd")], ""),
        ([], "adef"),
    ],
)
def test_set_of_seven_from_an_earlier_release_is_not_cut_down(tmp_path, names, events, record_replicas):
    write_records(tmp_path, replicas=tuple(record_replicas))
    write_events(tmp_path, events)
    with pytest.raises(InputError, match="had 7 coordinators"):
        bind_names(tmp_path, names)
    assert bind_names(tmp_path, names, is_forced=True).wait_reason is None


def test_set_of_five_is_not_taken_for_a_larger_one_if_all_have_acknowledged(tmp_path):
    write_records(tmp_path, replicas=tuple("abcde"))
    write_events(tmp_path, [create_gate_event("bcde")])
    assert "waiting for b, c, d, e" in bind_names(tmp_path, "abcde").wait_reason
