"""A restored state directory is recognized, also if it gets the inode numbers of the deleted one."""

import shutil

import msgspec
import pytest

from fallowmere.coordinator.directory_identity import is_copy, read_identity
from fallowmere.files import lock_directory


def lock_and_identify(directory):
    with lock_directory(directory):
        return read_identity(directory)


def test_directory_that_replaces_a_deleted_one_is_a_copy(tmp_path):
    for _ in range(20):
        identity = lock_and_identify(tmp_path / "state")
        if not any(identity[2:]):
            pytest.skip("this file system has no inode generations")
        shutil.rmtree(tmp_path / "state")
        lock_and_identify(tmp_path / "state")
        assert is_copy(tmp_path / "state", msgspec.json.encode(identity))


@pytest.mark.parametrize("stored_count", [2, 4])
def test_restarted_or_renamed_directory_is_no_copy(tmp_path, stored_count):
    stored = msgspec.json.encode(lock_and_identify(tmp_path / "state")[:stored_count])
    directory = (tmp_path / "state").rename(tmp_path / "moved")
    (directory / "lock").chmod(0o600)
    lock_and_identify(directory)
    assert not is_copy(directory, stored)
    assert is_copy(shutil.copytree(directory, tmp_path / "copy"), stored)
