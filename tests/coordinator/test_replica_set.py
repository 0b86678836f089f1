"""A stored run keeps its set of coordinators."""

import pytest

from fallowmere.coordinator.replica_set import REPLICA_SET_FILE_NAME, bind_replica_set
from fallowmere.errors import InputError
from fallowmere.replication.commit_log import COMMIT_FILE_NAME


@pytest.mark.parametrize("names", ["a", "abd", "abcde"])
def test_set_changes_only_before_the_first_round_or_under_the_override(tmp_path, names):
    bind_replica_set(tmp_path, names, is_forced=False)
    bind_replica_set(tmp_path, "abc", is_forced=False)
    (tmp_path / COMMIT_FILE_NAME).write_text("record\n")
    bind_replica_set(tmp_path, "cba", is_forced=False)
    with pytest.raises(InputError, match="has the coordinators a, b, c, but"):
        bind_replica_set(tmp_path, names, is_forced=False)
    bind_replica_set(tmp_path, names, is_forced=True)
    with pytest.raises(InputError, match="lists a, b, c"):
        bind_replica_set(tmp_path, "abc", is_forced=False)


def test_damaged_file_is_replaced(tmp_path):
    (tmp_path / COMMIT_FILE_NAME).write_text("record\n")
    bind_replica_set(tmp_path, "abc", is_forced=False)
    path = tmp_path / REPLICA_SET_FILE_NAME
    expected = path.read_bytes()
    for content in (bytes(len(expected)), expected.replace(b'"a"', b'"x"'), expected.replace(b"a", b"\xff")):
        path.write_bytes(content)
        bind_replica_set(tmp_path, "abc", is_forced=False)
        assert path.read_bytes() == expected
