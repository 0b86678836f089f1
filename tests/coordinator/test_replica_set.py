"""A stored run keeps its set of coordinators."""

import msgspec
import pytest
from msgspec.structs import replace

from fallowmere.coordinator.replica_set import REPLICA_SET_FILE_NAME, bind_replica_set
from fallowmere.errors import InputError
from fallowmere.events import EVENT_FILE_NAME
from fallowmere.replication.commit_log import COMMIT_FILE_NAME
from fallowmere.replication.mirror_state import MirrorState
from fallowmere.replication.reports import PeerIncarnation
from fallowmere.replication.witness import Witness, get_witness_path
from tests.monitoring.observations import create_records


@pytest.mark.parametrize("names", ["a", "abd", "abcde"])
def test_set_changes_only_before_the_first_round_or_under_the_override(tmp_path, names):
    bind_replica_set(tmp_path, names, is_forced=False)
    bind_replica_set(tmp_path, "abc", is_forced=False)
    (tmp_path / COMMIT_FILE_NAME).write_text("record\n")
    bind_replica_set(tmp_path, "cba", is_forced=False)
    with pytest.raises(InputError, match="coordinators include a, b, c, but"):
        bind_replica_set(tmp_path, names, is_forced=False)
    bind_replica_set(tmp_path, names, is_forced=True)
    with pytest.raises(InputError, match="lists a, b, c"):
        bind_replica_set(tmp_path, "abc", is_forced=False)


NO_WITNESS = pytest.mark.xfail(strict=True, raises=pytest.fail.Exception, reason="nothing names the peers")


@pytest.mark.parametrize("is_rebooted", [False, pytest.param(True, marks=NO_WITNESS)])
def test_directory_of_an_earlier_release_loses_no_peer(tmp_path, monkeypatch, is_rebooted):
    monkeypatch.setattr("fallowmere.replication.witness.WITNESS_DIRECTORY", tmp_path)
    (tmp_path / COMMIT_FILE_NAME).write_text("record\n")
    witness = Witness(get_witness_path(tmp_path), MirrorState())
    witness.record_lineage(replace(witness.lineage, peers=dict.fromkeys("bc", PeerIncarnation("1", True))))
    witness.start_recording()
    witness.close()
    if is_rebooted:
        get_witness_path(tmp_path).unlink()
    with pytest.raises(InputError, match="coordinators include b, c, but"):
        bind_replica_set(tmp_path, "a", is_forced=False)
    bind_replica_set(tmp_path, "abc", is_forced=False)


@pytest.mark.parametrize(
    ("event", "record_replicas", "expected_names"),
    [
        ({"event": "replica_phase"}, (), "another replica that led it"),
        ({"event": "round_committed", "replicas": ["a", "b"]}, (), "a, b"),
        ({"event": "round_committed"}, ("a", "c"), "a, c"),
        ({"event": "round_committed", "replicas": ["a"]}, (), None),
        ({"event": "round_committed"}, ("a",), None),
        ({"event": "term_started"}, (), None),
    ],
)
def test_logs_of_an_earlier_release_show_whether_the_replica_had_peers(
    tmp_path, event, record_replicas, expected_names
):
    record = replace(create_records(1)[0], replicas=record_replicas)
    (tmp_path / COMMIT_FILE_NAME).write_bytes(msgspec.json.encode(record) + b"\n")
    (tmp_path / EVENT_FILE_NAME).write_bytes(b"17\n" + msgspec.json.encode(event) + b'\n{"eve')
    if expected_names:
        with pytest.raises(InputError, match=f"coordinators include {expected_names}, but"):
            bind_replica_set(tmp_path, "a", is_forced=False)
    bind_replica_set(tmp_path, "abc" if expected_names else "a", is_forced=False)


def test_damaged_file_is_replaced(tmp_path):
    (tmp_path / COMMIT_FILE_NAME).write_text("record\n")
    bind_replica_set(tmp_path, "abc", is_forced=False)
    path = tmp_path / REPLICA_SET_FILE_NAME
    expected = path.read_bytes()
    for content in (bytes(len(expected)), expected.replace(b'"a"', b'"x"'), expected.replace(b"a", b"\xff")):
        path.write_bytes(content)
        bind_replica_set(tmp_path, "abc", is_forced=False)
        assert path.read_bytes() == expected
