import random

import pytest

from fallowmere.client.storage import (
    PROGRESS_DELTA_FILE_NAME,
    PROGRESS_FILE_NAME,
    ProgressWriter,
    read_progress,
)
from fallowmere.errors import InputError
from fallowmere.protocol.bank_messages import Assignment, Outcome
from fallowmere.protocol.participant import Pending, Progress, accept_outcome, accept_work, add_pending

PROGRESS = Progress(
    job="job",
    highest_round=7,
    private_state=b"head",
    pending=Pending(8, "base", "digest", b"payload", b"next"),
)
MERGED_PROGRESS = accept_outcome(PROGRESS, Outcome(8, "digest", is_merged=True))


def iterate_transitions(rng, round_count):
    progress = Progress(job="job")
    for _ in range(round_count):
        assignment = Assignment(progress.highest_round + rng.randint(1, 3), "base", "view", grant=1)
        yield (progress := accept_work(progress, assignment))
        if rng.random() < 0.8:
            # An abstention leaves the private state as it is.
            private_state = rng.choice([rng.randbytes(8), progress.private_state or b""])
            yield (progress := add_pending(progress, assignment, rng.randbytes(8), private_state))
            outcome = Outcome(assignment.round, progress.pending.digest, is_merged=rng.random() < 0.6)
            yield (progress := accept_outcome(progress, outcome))


def test_every_transition_survives_a_restart(tmp_path):
    assert read_progress(tmp_path) is None
    rng, writer = random.Random(0), ProgressWriter(tmp_path)
    for progress in iterate_transitions(rng, round_count=60):
        writer.write_progress(progress)
        assert read_progress(tmp_path) == progress
        if rng.random() < 0.2:
            writer = ProgressWriter(tmp_path)


@pytest.mark.parametrize("is_merged", [True, False])
def test_outcome_and_next_assignment_do_not_rewrite_the_private_state(tmp_path, is_merged):
    writer = ProgressWriter(tmp_path)
    writer.write_progress(PROGRESS)
    snapshot = (tmp_path / PROGRESS_FILE_NAME).read_bytes()
    progress = accept_outcome(PROGRESS, Outcome(8, "digest", is_merged))
    writer.write_progress(progress)
    writer.write_progress(accept_work(progress, Assignment(20, "base", "view", grant=1)))
    assert (tmp_path / PROGRESS_FILE_NAME).read_bytes() == snapshot
    assert read_progress(tmp_path).private_state == (b"next" if is_merged else b"head")


def test_deleting_the_snapshot_discards_its_delta(tmp_path):
    writer = ProgressWriter(tmp_path)
    writer.write_progress(PROGRESS)
    writer.write_progress(MERGED_PROGRESS)
    (tmp_path / PROGRESS_FILE_NAME).unlink()
    assert read_progress(tmp_path) is None
    ProgressWriter(tmp_path).write_progress(Progress(job="job", highest_round=30))
    assert read_progress(tmp_path) == Progress(job="job", highest_round=30)


@pytest.mark.parametrize("file_name", [PROGRESS_FILE_NAME, PROGRESS_DELTA_FILE_NAME])
def test_flipped_bit_is_detected(tmp_path, file_name):
    writer = ProgressWriter(tmp_path)
    writer.write_progress(PROGRESS)
    writer.write_progress(MERGED_PROGRESS)
    content = bytearray((tmp_path / file_name).read_bytes())
    content[-1] ^= 1
    (tmp_path / file_name).write_bytes(content)
    with pytest.raises(InputError, match=f"{file_name} is damaged"):
        read_progress(tmp_path)


def test_progress_of_a_newer_release_is_refused(tmp_path):
    ProgressWriter(tmp_path).write_progress(Progress(format_version=2, job="job"))
    with pytest.raises(InputError, match="newer release"):
        read_progress(tmp_path)
