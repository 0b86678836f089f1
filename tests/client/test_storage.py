import shutil
import time
from contextlib import closing
from pathlib import Path
from unittest import mock

import pytest

from fallowmere.client.meter import Meter
from fallowmere.client.storage import (
    PROGRESS_FILE_NAME,
    VERSION_1_DELTA_FILE_NAME,
    ProgressFile,
    read_progress,
)
from fallowmere.client.write_behind import WriteBehindFile, get_staged_path
from fallowmere.errors import FallowmereError, InputError
from fallowmere.protocol.participant import Pending, Progress, accept_outcome, get_reusable_payload
from fallowmere.protocol.settings import BudgetSettings, RoundSettings, resolve_policy

POLICY = resolve_policy(RoundSettings(), BudgetSettings(limit_bytes=100_000), job="job", bank_count=3)
PROGRESS = Progress(
    job="job",
    run_id="",
    highest_round=7,
    private_state=b"head",
    pending=Pending(8, "base", "digest", b"payload", b"next"),
)
MERGED_PROGRESS = accept_outcome(PROGRESS, 8, is_merged=True)


def write_progress(directory, progress):
    with closing(ProgressFile(directory)) as file:
        file.write_progress(progress)
    return (directory / PROGRESS_FILE_NAME).read_bytes()


@pytest.fixture
def version_1_directory(tmp_path):
    """What format version 1 stored for `PROGRESS`, then `MERGED_PROGRESS`, and an upload of 60,000 bytes."""
    return shutil.copytree(Path(__file__).parents[1] / "fixtures" / "bank_state_1", tmp_path / "state")


def test_progress_is_readable_before_it_is_synced(tmp_path):
    assert read_progress(tmp_path) is None
    with closing(ProgressFile(tmp_path)) as file:
        for round_number in range(50):
            file.write_progress(progress := Progress(job="job", highest_round=round_number))
            assert read_progress(tmp_path) == progress
    assert [path.name for path in tmp_path.iterdir()] == [PROGRESS_FILE_NAME]


def test_power_loss_during_a_write_leaves_the_old_or_the_new_progress(tmp_path):
    content = write_progress(tmp_path, MERGED_PROGRESS)
    write_progress(tmp_path, PROGRESS)
    for size in range(len(content) + 1):
        get_staged_path(tmp_path / PROGRESS_FILE_NAME).write_bytes(content[:size])
        assert read_progress(tmp_path) == (MERGED_PROGRESS if size == len(content) else PROGRESS)


def test_write_after_a_failed_sync_succeeds(tmp_path, monkeypatch):
    with closing(WriteBehindFile(tmp_path / "file")) as file:
        with monkeypatch.context() as patches:
            patches.setattr("os.fsync", mock.Mock(side_effect=OSError("planted")))
            file.write(b"first")
            with pytest.raises(OSError, match="planted"):
                file.flush()
        file.write(b"second")
    assert (tmp_path / "file").read_bytes() == b"second"


def test_flipped_bit_is_detected(tmp_path):
    content = bytearray(write_progress(tmp_path, PROGRESS))
    content[-1] ^= 1
    (tmp_path / PROGRESS_FILE_NAME).write_bytes(content)
    with pytest.raises(InputError, match=f"{PROGRESS_FILE_NAME} is damaged"):
        read_progress(tmp_path)


def test_progress_of_a_newer_release_is_refused(tmp_path):
    write_progress(tmp_path, Progress(format_version=4, job="job"))
    with pytest.raises(InputError, match="newer release"):
        read_progress(tmp_path)


def test_version_1_delta_applies_only_to_its_snapshot(version_1_directory):
    assert read_progress(version_1_directory) == MERGED_PROGRESS
    write_progress(version_1_directory, PROGRESS)
    assert read_progress(version_1_directory) == PROGRESS


def test_version_1_payload_gets_its_outcome_but_is_not_sent_again(version_1_directory):
    (version_1_directory / VERSION_1_DELTA_FILE_NAME).unlink()
    progress = read_progress(version_1_directory)
    assert get_reusable_payload(progress, 0, POLICY) is None
    assert accept_outcome(progress, 8, is_merged=True) == MERGED_PROGRESS


def test_version_1_meter_keeps_its_charges(version_1_directory, monkeypatch):
    monkeypatch.setattr(time, "monotonic", lambda: 10.0)
    with closing(Meter(version_1_directory, POLICY)) as meter:
        meter.count_bytes(40_000)
        with pytest.raises(FallowmereError, match="exceed the budget"):
            meter.count_bytes(1)
