"""A replica deletes the states of a run only after a replicated write names it."""

import itertools

import pytest

from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.commit_log import CommitLog
from fallowmere.replication.commit_records import COMMIT_RECORD_CODEC
from fallowmere.replication.log.expiries import STREAMS_PER_KEY, Expiries, decode_expiries, encode_expiries
from fallowmere.replication.log.index import LogIndex
from fallowmere.replication.reports import Watermark
from fallowmere.replication.storage import open_storage
from fallowmere.replication.writes import DATA_PREFIX
from tests.support.records import create_record

RETENTION = RetentionSettings(recent_rounds=2, finished_runs=2)
# Round 3 of the runs a, b and c has a model, and run p has none.
ROUNDS = list(itertools.product(range(4), "abcp"))
ALL_BLOBS = {
    *(f"{run}{number}" for number, run in ROUNDS),
    *(f"view-{run}{number}" for number, run in ROUNDS if number >= 2),
    *(f"model-{run}" for run in "abc"),
}
EXPIRED_BLOBS = {"a0", "a1", "a2", "view-a2"}


def encode_records(rounds):
    heads, entries = {}, []
    for number, run in rounds:
        model = f"model-{run}" if number == 3 and run != "p" else None
        changes = {"run_id": run, "model": model, "is_snapshot": number == 0, "state_size": 9}
        record = create_record(heads.get(run), 1, f"{run}{number}", f"view-{run}{number}", **changes)
        encoded = COMMIT_RECORD_CODEC.encode_body(
            record, len(entries), entries[-1].digest if entries else None
        )
        entries.append(COMMIT_RECORD_CODEC.decode_entry(encoded))
        heads[run] = entries[-1].body
    return [entry.encoded for entry in entries]


def load_index(directory, rounds, expiries=None):
    log = CommitLog(directory, COMMIT_RECORD_CODEC, RETENTION, expiries=expiries)
    assert log.append_records(encode_records(rounds)) == len(rounds)
    log.close()
    return log.index


def test_setting_alone_deletes_no_state(tmp_path):
    index = load_index(tmp_path, ROUNDS)
    assert (set(index.retained_blobs), index.open_streams) == (ALL_BLOBS, {"p"})


def test_log_that_lags_behind_the_write_expires_the_run_at_its_last_round(tmp_path):
    index = load_index(tmp_path, ROUNDS, Expiries({"a": 3, "p": 4}, 0))
    assert set(index.retained_blobs) == ALL_BLOBS - EXPIRED_BLOBS
    assert index.list_required_blobs() <= set(index.retained_blobs)


async def test_write_expires_a_run_until_a_history_without_it_replaces_the_mirror(tmp_path):
    def open_directory(retention):
        return open_storage(tmp_path, COMMIT_RECORD_CODEC, retention, tmp_path / "witness")

    changes = {DATA_PREFIX + key: value for key, value in encode_expiries(Expiries({"a": 3})).items()}
    async with open_directory(RETENTION) as storage:
        await storage.append_records(encode_records(ROUNDS))
        await storage.apply_changes(Watermark(1, 1), changes)
        assert set(storage.log.retained_blobs) == ALL_BLOBS - EXPIRED_BLOBS
        assert set(storage.log.released_blobs) >= EXPIRED_BLOBS
    async with open_directory(RetentionSettings(recent_rounds=2)) as storage:
        assert set(storage.log.retained_blobs) == ALL_BLOBS - EXPIRED_BLOBS
        await storage.replace_entries(Watermark(2, 1), {})
        assert set(storage.log.retained_blobs) == ALL_BLOBS


@pytest.mark.parametrize(("legacy_entry_count", "is_optional"), [(None, True), (15, True), (14, False)])
def test_states_that_an_earlier_release_may_have_deleted_are_kept_but_not_required(
    tmp_path, legacy_entry_count, is_optional
):
    index = load_index(tmp_path, [*ROUNDS, (4, "a")], Expiries({}, legacy_entry_count))
    states = {"a0", "a1", "a2"}
    assert states <= set(index.retained_blobs)
    assert states.isdisjoint(index.list_dependencies(index.tail.entry, -1)) == is_optional
    assert (
        states - index.list_required_blobs()
        == index.list_optional_blobs()
        == (states if is_optional else set())
    )


@pytest.mark.parametrize("finished_runs", [None, 2])
def test_absent_state_of_an_earlier_release_may_be_damage_under_any_setting(tmp_path, finished_runs):
    entries = load_index(tmp_path, ROUNDS, Expiries()).list_summaries(0, len(ROUNDS))
    retention = RetentionSettings(recent_rounds=2, finished_runs=finished_runs)
    index = LogIndex(COMMIT_RECORD_CODEC, retention, entries)
    assert index.list_optional_blobs() == {"a0", "a1", "a2"}
    assert index.list_expected_blobs() >= {"a0", "a1", "a2"}


def test_each_further_stream_changes_one_key():
    rounds = {f"{-number}": number for number in range(2 * STREAMS_PER_KEY + 1)}
    before, after = Expiries(rounds, 7), Expiries(rounds | {"last": 1}, 7)
    assert len(encode_expiries(after).items() - encode_expiries(before).items()) == 1
    decoded = decode_expiries(dict(reversed(encode_expiries(after).items())))
    assert (decoded, list(decoded.final_rounds)) == (after, list(after.final_rounds))
