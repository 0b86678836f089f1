"""The audit of one real run, after its files were lost, rolled back, moved or falsified."""

import json
import random
import shutil

import pytest
from msgspec.structs import replace

from fallowmere import api
from fallowmere.audit.budget import Transfer, compute_peak_bytes
from fallowmere.cluster.faults.schedule import Kill
from fallowmere.data.encoding import scaling, scaling_fit
from fallowmere.protocol.records import compute_record_digest, encode_record
from fallowmere.replication.commit_log import read_commits
from fallowmere.replication.mirror import STAGED_FILE_NAME
from tests.support.commands import invoke_command

ROUND_COUNT = 6
BANK = "clients/bank-0000"
REPLICAS = [f"coordinators/coordinator-{number}" for number in (1, 2, 3)]


@pytest.fixture(scope="module")
def original_run(data_directory, tmp_path_factory):
    """A run whose leader was killed between commit and publication, and which was then resumed."""
    directory = tmp_path_factory.mktemp("run")
    settings = api.SimulationSettings(
        training=api.TrainingSettings(local_steps=1),
        rounds=api.RoundSettings(count=3, quorum=3),
        retention=api.RetentionSettings(payloads=True),
    )
    faults = api.FaultSchedule(faults=(Kill(target="leader", round=2, phase="publish"),))
    api.simulate(data_directory, directory, settings, faults=faults)
    api.simulate(
        data_directory, directory, replace(settings, rounds=replace(settings.rounds, count=ROUND_COUNT))
    )
    return directory


@pytest.fixture
def run(original_run, tmp_path):
    return shutil.copytree(original_run, tmp_path / "run", ignore=shutil.ignore_patterns("etcd*", "cache"))


def audit(run):
    """Return the exit status and the output of the command."""
    result = invoke_command("audit", run)
    return result.exit_code, result.output


def assert_audit(run, expected_status, *expected_texts):
    status, output = audit(run)
    assert status == expected_status, output
    for text in expected_texts:
        assert text in output


def load_events(directory):
    return [json.loads(line) for line in (directory / "events.jsonl").read_text().splitlines() if line]


def store_events(path, events):
    path.write_text("".join(json.dumps(event) + "\n" for event in events))


def find_index(events, name, **fields):
    expected = {"event": name, **fields}
    return next(index for index, event in enumerate(events) if expected.items() <= event.items())


def change_event(directory, name, selector, **changes):
    events = load_events(directory)
    events[find_index(events, name, **selector)] |= changes
    store_events(directory / "events.jsonl", events)


def get_records(run):
    return read_commits(run / REPLICAS[0])[0]


def store_records(run, records, replicas=REPLICAS):
    """Write `records` as a valid hash chain."""
    for index in range(1, len(records)):
        parent = compute_record_digest(records[index - 1])
        records[index] = replace(records[index], parent=parent, log_parent=parent)
    for replica in replicas:
        (run / replica / "commits.jsonl").write_bytes(
            b"".join(encode_record(record) + b"\n" for record in records)
        )


def change_record(run, round_number, replicas=REPLICAS, **changes):
    records = get_records(run)
    records[round_number] = replace(records[round_number], **changes)
    store_records(run, records, replicas)


def test_intact_run_is_recomputed_in_full(run):
    result = invoke_command("audit", run, "--json")
    report = json.loads(result.output)
    assert (result.exit_code, report["verdict"], report["committed_rounds"]) == (0, "held", ROUND_COUNT)
    promises = {entry["promise"]: entry for entry in report["promises"]}
    assert len(promises) == 5
    assert promises["at_most_once"]["checked"]["recomputed rounds"] == ROUND_COUNT
    assert promises["at_most_once"]["checked"]["contributions"] == 3 * ROUND_COUNT
    assert not any(entry["gaps"] for entry in promises.values())


# Lost evidence is reported, and is not mistaken for a violation.


def test_one_wiped_and_one_rolled_back_replica(run):
    records = get_records(run)
    shutil.rmtree(run / REPLICAS[0])
    store_records(run, records[:3], [REPLICAS[1]])
    (run / REPLICAS[1] / "blobs" / records[-1].state).unlink(missing_ok=True)
    (run / REPLICAS[1] / STAGED_FILE_NAME).unlink()
    assert_audit(run, 0, "no state directory: coordinator-1", f"minority only: round {ROUND_COUNT}")


def test_torn_lines(run):
    for path in (run / REPLICAS[0] / "commits.jsonl", run / BANK / "events.jsonl"):
        path.write_bytes(path.read_bytes()[:-20])
    assert_audit(
        run, 0, f"unreadable: coordinator-1 from round {ROUND_COUNT}", "unreadable events: bank-0000"
    )


def test_rotated_log_without_its_oldest_part(run):
    events = load_events(run / BANK)
    first, second = (
        find_index(events, "outcome_received", round=2),
        find_index(events, "upload_started", round=5),
    )
    store_events(run / BANK / "events.jsonl.1", events[first:second])
    store_events(run / BANK / "events.jsonl", events[second:])
    assert_audit(
        run, 0, "rotation has deleted", "does not cover: round 1 of bank-0000, round 2 of bank-0000\n"
    )


def test_log_that_lost_its_end_to_a_power_loss(run):
    events = load_events(run / BANK)
    del events[
        find_index(events, "payload_computed", round=2) : 1 + find_index(events[1:], "process_started")
    ]
    store_events(run / BANK / "events.jsonl", events)
    assert_audit(run, 0, "does not cover: round 2 of bank-0000, round 3 of bank-0000\n")


def test_receipts_that_a_power_loss_has_removed_are_named(run):
    for directory in run.glob("aggregators/*"):
        events = load_events(directory)
        store_events(directory / "events.jsonl", [event for event in events if event.get("round") != 2])
    assert_audit(run, 0, "has the receipt of a payload: round 2\n")


def test_separate_machines_with_unrelated_clocks(run):
    for index, directory in enumerate(sorted([*run.glob("clients/*"), *run.glob("coordinators/*")])):
        events = load_events(directory)
        for event in events:
            for key in event.keys() & {"time", "monotonic", "started_at", "ended_at"}:
                event[key] += 1000 * index
            if "clock_id" in event:
                event["clock_id"] = directory.name
        store_events(directory / "events.jsonl", events)
    assert_audit(run, 0, "no clock in common with the leaders")


def test_missing_payload_skips_one_round(run):
    (run / BANK / "payloads" / get_records(run)[2].contributions[0].digest).write_bytes(b"corrupt")
    assert_audit(run, 0, f"{ROUND_COUNT - 1} recomputed rounds", "for lack of a payload: round 2")


# Too little evidence never passes.


@pytest.mark.parametrize(
    ("patterns", "expected_text"),
    [
        (["clients/*", "coordinators/*"], "there are no merged rounds to check"),
        (["clients/*"], "there are no requests to check"),
        ([BANK], "no event log: bank-0000"),
        (["clients/*/payloads"], "no round was recomputed"),
        (REPLICAS[:2], "no state directory: coordinator-1, coordinator-2"),
    ],
)
def test_missing_evidence_is_inconclusive(run, patterns, expected_text):
    for directory in [path for pattern in patterns for path in run.glob(pattern)]:
        shutil.rmtree(directory)
    assert_audit(run, 3, expected_text)


def set_other_arithmetic(run):
    for replica in REPLICAS:
        events = load_events(run / replica)
        for event in events:
            if event["event"] == "round_merged":
                event["arithmetic"] = "another release"
        store_events(run / replica / "events.jsonl", events)


def drop_events(run, name, round_number):
    for replica in REPLICAS:
        events = load_events(run / replica)
        kept = [event for event in events if (event["event"], event.get("round")) != (name, round_number)]
        store_events(run / replica / "events.jsonl", kept)


def test_false_metric_is_a_violation_only_if_the_leaders_arithmetic_is_known(run):
    change_record(run, ROUND_COUNT, metrics={"skipped": 0.0, "evaluation_loss_difference": -1.0})
    assert_audit(run, 1, f"round {ROUND_COUNT} is not the merge")
    drop_events(run, "round_merged", ROUND_COUNT)
    assert_audit(run, 3, "that no log names")


def test_leader_that_was_paused_before_it_logged_the_last_commit(run):
    for replica in REPLICAS:
        events = load_events(run / replica)
        for event in events:
            if (event["event"], event.get("round")) == ("round_committed", ROUND_COUNT):
                event["monotonic"] += 1000
        store_events(run / replica / "events.jsonl", events)
    assert_audit(run, 0)


def test_late_merge_of_a_deposed_leader_does_not_date_a_commit(run):
    drop_events(run, "round_committed", 5)
    for replica in REPLICAS:
        events = load_events(run / replica)
        for event in events:
            if (event["event"], event.get("round")) == ("round_merged", 5):
                event |= {"epoch": event["epoch"] - 1, "monotonic": event["monotonic"] + 1000}
        store_events(run / replica / "events.jsonl", events)
    assert_audit(run, 0, "no leader's log has the time of the commit")


def test_first_round_with_an_earlier_encoding_is_excused_only_for_another_release(run, monkeypatch):
    for module in (scaling_fit, scaling):
        monkeypatch.setattr(module, "SPLIT_VERSION", scaling.SPLIT_VERSION + 1)
    assert_audit(run, 1, "round 1 is not the merge")
    set_other_arithmetic(run)
    assert_audit(run, 0, "an earlier release merged it: round 1")


def test_mismatch_is_inconclusive_only_if_the_leader_had_other_arithmetic(run):
    set_other_arithmetic(run)
    assert_audit(run, 0, f"{ROUND_COUNT} recomputed rounds")
    layout = replace(get_records(run)[ROUND_COUNT].layout, rotation_seed=1)
    change_record(run, ROUND_COUNT, layout=layout)
    assert_audit(run, 3, f"whereas the leader had another release: round {ROUND_COUNT}")


def test_mismatch_is_inconclusive_without_the_stored_state(run):
    for replica in REPLICAS:
        (run / replica / "blobs" / get_records(run)[-1].state).unlink(missing_ok=True)
        (run / replica / STAGED_FILE_NAME).unlink()
    (run / "run.toml").write_text((run / "run.toml").read_text().replace("count = 6", "count = 60"))
    assert_audit(run, 3, f"but without its stored state: round {ROUND_COUNT}")


def test_other_directory_is_refused(tmp_path):
    assert_audit(tmp_path, 1, "is not a run directory")


def test_lowered_quorum_is_inconclusive(run):
    (run / "run.toml").write_text(
        (run / "run.toml").read_text().replace("payloads = true", "payloads = false")
    )
    change_record(run, 2, quorum=2, contributions=get_records(run)[2].contributions[1:])
    change_event(run / BANK, "outcome_received", {"round": 2}, is_merged=False)
    for replica in REPLICAS:
        events = load_events(run / replica)
        for event in events:
            if (event["event"], event.get("round")) == ("masks_released", 2):
                event["bank_count"] = 2
        store_events(run / replica / "events.jsonl", events)
    assert_audit(run, 3, "lower quorum than the 3 of run.toml: round 2")


# Falsified files are violations.


def test_lost_round(run):
    store_records(run, get_records(run)[:-1])
    assert_audit(run, 1, f"round {ROUND_COUNT} was committed, but no replica has its record")


def test_forked_log(run):
    change_record(run, 3, REPLICAS[:1], time=0.0)
    assert_audit(run, 1, "coordinator-1 has another record of round 3")


def test_broken_hash_chain(run):
    for replica in REPLICAS:
        path = run / replica / "commits.jsonl"
        path.write_bytes(path.read_bytes().replace(b'"quorum":3', b'"quorum":2', 1))
    assert_audit(run, 1, "the hash chain of coordinator-1 breaks at line 2")


def test_history_rewritten_on_all_replicas(run):
    change_record(run, 2, state=get_records(run)[1].state)
    assert_audit(run, 1, "round 2 was committed with another state", "received another round 2 than")


@pytest.mark.parametrize(("round_number", "replicas"), [(1, REPLICAS), (ROUND_COUNT, REPLICAS[:2])])
def test_corrupt_state(run, round_number, replicas):
    for replica in replicas:
        (run / replica / "blobs" / get_records(run)[round_number].state).write_bytes(b"corrupt")
    assert_audit(run, 1, f"of round {round_number} has {3 - len(replicas)} intact copies")


def test_bank_merged_twice(run):
    first, second, _ = get_records(run)[2].contributions
    change_record(run, 2, contributions=(first, first, second))
    assert_audit(run, 1, "round 2 merged 2 contributions of bank-0000", "round 2 merged 2 banks")


def test_payload_of_an_earlier_round(run):
    records = get_records(run)
    change_record(run, 3, contributions=(records[2].contributions[0], *records[3].contributions[1:]))
    assert_audit(run, 1, "round 3 merged a payload of bank-0000 that it computed for round 2")


def test_payload_against_another_base(run):
    change_event(run / BANK, "payload_computed", {"round": 3}, base=get_records(run)[1].state)
    assert_audit(run, 1, "computed against another state")


def test_stale_contribution(run):
    change_record(run, 5, attempt=3)
    assert_audit(run, 1, "attempt 3 of round 5 merged a contribution of bank-0000 from attempt 0")


def test_stale_contribution_with_a_false_attempt(run):
    contributions = tuple(replace(entry, attempt=3) for entry in get_records(run)[5].contributions)
    change_record(run, 5, attempt=3, contributions=contributions)
    assert_audit(run, 1, "that was computed 3 attempts earlier")


def test_stale_payload_under_a_new_grant(run):
    contributions = tuple(replace(entry, attempt=3) for entry in get_records(run)[5].contributions)
    change_record(run, 5, attempt=3, contributions=contributions)
    events = load_events(run / BANK)
    index = find_index(events, "upload_started", round=5)
    events.insert(index + 1, events[index] | {"grant": 9999, "attempt": 3})
    store_events(run / BANK / "events.jsonl", events)
    grant = events[index] | {"event": "grants_issued", "sequence": 9999, "attempt": 3}
    store_events(run / REPLICAS[0] / "events.jsonl", [*load_events(run / REPLICAS[0]), grant])
    assert_audit(run, 1, "a payload of bank-0000 that was computed 3 attempts earlier")


def test_skipped_round_reported_as_merged(run):
    change_record(run, 5, metrics={"skipped": 1.0})
    assert_audit(run, 1, "bank-0000 was told is_merged=True for round 5, which applied no contribution")


def test_quorum_filled_by_abstentions(run):
    change_record(run, 5, metrics={"abstention_count": 2.0})
    assert_audit(run, 1, "round 5 merged 1 banks; its quorum was 3")


def test_false_outcome(run):
    change_event(run / BANK, "outcome_received", {"round": 2}, is_merged=False)
    assert_audit(run, 1, "bank-0000 was told is_merged=False for round 2")


def test_aborted_attempt_merged(run):
    events = load_events(run / REPLICAS[0])
    abort = events[-1] | {"event": "attempt_aborted", "round": 4, "attempt": 0}
    store_events(run / REPLICAS[0] / "events.jsonl", [*events, abort])
    assert_audit(run, 1, "although attempt 0 was aborted")


@pytest.mark.parametrize("stored_round", [3, 0])
def test_earlier_round_after_a_restart_is_not_excused_by_a_lost_disk(run, stored_round):
    events = load_events(run / BANK)
    index = find_index(events, "progress_loaded", highest_round=3)
    events[index]["highest_round"] = stored_round
    events.insert(index + 1, events[find_index(events, "work_received", round=2)])
    store_events(run / BANK / "events.jsonl", events)
    assert_audit(run, 1, "round 1 after round 3")


def test_earlier_round_that_a_bank_refused_is_a_loss_at_the_coordinators(run):
    events = load_events(run / BANK)
    refusal = events[-1] | {"event": "leader_behind", "round": 2, "highest_round": ROUND_COUNT}
    catch_up = events[-1] | {"event": "caught_up", "round": 2}
    store_events(run / BANK / "events.jsonl", [*events, refusal, catch_up, refusal, catch_up])
    status, output = audit(run)
    (violation,) = (line for line in output.splitlines() if line.startswith("VIOLATION"))
    assert status == 1
    assert "durability: the coordinators went back to round 2 after bank-0000 had seen round 6" in violation
    store_events(run / BANK / "events.jsonl", [*events, refusal, catch_up, catch_up])
    assert_audit(run, 1, "committed_reads: bank-0000 received round 2 after round 6")


def test_lost_round_that_only_banks_have_seen_leaves_durability_open(run):
    events = load_events(run / BANK)
    catch_up = events[-1] | {"event": "caught_up", "round": ROUND_COUNT + 2}
    store_events(run / BANK / "events.jsonl", [*events, catch_up])
    assert_audit(run, 1, "durability       inconclusive", "lost or never committed: bank-0000")


def test_uncommitted_blob(run):
    change_event(run / BANK, "blob_received", {}, digest="0" * 64)
    assert_audit(run, 1, "of no committed round")


@pytest.mark.parametrize(("downtime", "expected_status"), [(1.0, 1), (60.0, 0)])
def test_budget_window_spans_a_reboot(run, downtime, expected_status):
    def create_process(clock_id, time, monotonic):
        clocks = {"time": time, "monotonic": monotonic}
        request = {"byte_count": 25_000_000, "started_at": monotonic, "ended_at": monotonic}
        return [
            {"event": "process_started", "format_version": 1, "clock_id": clock_id, **clocks},
            {"event": "bytes_sent", **request, **clocks},
        ]

    (run / "clients" / "late-bank").mkdir()
    events = create_process("first", 0.0, 9000.0) + create_process("second", downtime, 0.5)
    store_events(run / "clients" / "late-bank" / "events.jsonl", events)
    assert_audit(run, expected_status, "50,000,000 bytes" if expected_status else "25,000,000 bytes")


@pytest.mark.parametrize("seed", range(20))
def test_peak_bytes_match_a_search_over_all_windows(seed):
    rng = random.Random(seed)
    times = sorted(rng.randrange(100) for _ in range(60))
    transfers = [Transfer(*times[index : index + 2], rng.randrange(1000)) for index in range(0, 60, 2)]
    expected_peak = max(
        sum(entry.byte_count for entry in transfers if entry.start <= end and entry.end > end - 10)
        for end in range(100)
    )
    assert compute_peak_bytes(transfers, 10) == expected_peak


# Evidence that is missing neither passes nor counts as a violation.


def test_empty_replica_directories_are_inconclusive(run):
    for replica in REPLICAS[:2]:
        shutil.rmtree(run / replica)
        (run / replica).mkdir()
    assert_audit(run, 3, "no commit log: coordinator-1, coordinator-2")


@pytest.mark.parametrize(
    ("pattern", "expected_status", "expected_text"),
    [
        ("coordinators/*/events.jsonl", 3, "no event log, for acknowledgements"),
        ("aggregators/*/events.jsonl", 3, "no event log, for receipts"),
        ("coordinators/*-1/events.jsonl", 0, "no event log, for aborted attempts: coordinator-1\n"),
    ],
)
def test_missing_event_log_of_a_server_is_named(run, pattern, expected_status, expected_text):
    for path in run.glob(pattern):
        path.unlink()
    assert_audit(run, expected_status, expected_text)


@pytest.mark.parametrize("missing_count", [1, 2, 3])
def test_lagging_replicas_alone_are_inconclusive(run, missing_count):
    store_records(run, get_records(run)[:3])
    for replica in REPLICAS[:missing_count]:
        shutil.rmtree(run / replica)
    assert_audit(run, 3, "no state directory: coordinator-1")


def test_majority_of_an_earlier_set_of_coordinators_is_inconclusive(run):
    for replica in REPLICAS:
        events = load_events(run / replica)
        for event in events:
            event.update(dict.fromkeys(event.keys() & {"coordinators", "replicas"}, ("coordinator-1",)))
        store_events(run / replica / "events.jsonl", events)
    assert_audit(run, 3, "the leader had other coordinators than run.toml")


def test_leader_that_logged_no_coordinators_may_have_had_an_earlier_set(run):
    for replica in REPLICAS:
        events = load_events(run / replica)
        restart = [
            events[0],
            events[find_index(events, "settings_loaded")] | {"coordinators": ["coordinator-1"]},
        ]
        for event in events:
            event.pop("coordinators", None)
            event.update(dict.fromkeys(event.keys() & {"replicas"}, ("coordinator-1",)))
        store_events(run / replica / "events.jsonl", [*events, *restart])
    assert_audit(run, 3, "the leader logged no coordinators")


@pytest.mark.parametrize(
    ("other_replicas", "evidence", "expected_status", "expected_text"),
    [
        ((1, 2), None, 0, "had any that no file names: round"),
        (
            (3, 4, 5),
            None,
            1,
            "round 5 was committed when only ['coordinator-1', 'coordinator-2'] of at least 5",
        ),
        ((1, 2), "directories", 3, "a minority of those that files name: round"),
        ((1, 2), "override", 3, "an override may have changed them since: round"),
    ],
)
def test_unlogged_set_of_coordinators_is_not_assumed(
    run, other_replicas, evidence, expected_status, expected_text
):
    for replica in REPLICAS:
        events = [event for event in load_events(run / replica) if event["event"] != "settings_loaded"]
        for event in (event for event in events if event["event"] == "round_committed"):
            numbers = (1, 2) if event["round"] == 5 else other_replicas
            event["replicas"] = [f"coordinator-{number}" for number in numbers]
        if evidence == "override":
            events.append(events[-1] | {"event": "recovery_forced"})
        store_events(run / replica / "events.jsonl", events)
    for number in (4, 5) if evidence == "directories" else ():
        (run / "coordinators" / f"coordinator-{number}").mkdir()
    assert_audit(run, expected_status, expected_text)


def test_uncollected_blob_directories_are_inconclusive(run):
    for replica in REPLICAS:
        shutil.rmtree(run / replica / "blobs")
    assert_audit(run, 3, "no blobs: coordinator-1")


@pytest.mark.parametrize(("is_collected", "expected_status"), [(False, 3), (True, 1)])
def test_latest_blobs_may_be_in_the_uncollected_staged_file(run, is_collected, expected_status):
    for replica in REPLICAS:
        (run / replica / "blobs" / get_records(run)[-1].state).unlink(missing_ok=True)
        (run / replica / STAGED_FILE_NAME).unlink()
        if is_collected:
            (run / replica / STAGED_FILE_NAME).touch()
    assert_audit(run, expected_status, "0 intact copies" if is_collected else f"no {STAGED_FILE_NAME}")


def test_takeover_does_not_date_a_commit_whose_event_was_lost(run):
    for replica in REPLICAS:
        events = [event for event in load_events(run / replica) if event.get("round") != 3]
        store_events(run / replica / "events.jsonl", events)
    assert_audit(run, 0, "no leader's log has the time of the commit: round 3\n")


# Each round is judged by the settings of its own time.


def change_first_settings(run, **changes):
    """Change the settings of the processes that committed rounds 0 to 3."""
    resumed_at = get_records(run)[3].time
    for replica in REPLICAS:
        events = load_events(run / replica)
        for event in events:
            if event["event"] == "settings_loaded" and event["time"] < resumed_at:
                event |= changes
        store_events(run / replica / "events.jsonl", events)


@pytest.mark.parametrize(("round_number", "expected_status"), [(1, 0), (2, 1), (5, 1)])
def test_blob_that_an_earlier_retention_pruned(run, round_number, expected_status):
    change_first_settings(run, retention={"recent_rounds": 2})
    for replica in REPLICAS:
        (run / replica / "blobs" / get_records(run)[round_number].view).unlink()
    assert_audit(run, expected_status)


@pytest.mark.parametrize(("round_number", "expected_status"), [(1, 0), (6, 1)])
def test_contribution_under_an_earlier_staleness_limit(run, round_number, expected_status):
    change_first_settings(run, staleness_limit=3)
    change_record(run, round_number, attempt=3)
    assert_audit(run, expected_status)


@pytest.mark.parametrize(("round_number", "expected_status"), [(1, 0), (6, 1)])
def test_request_under_an_earlier_budget(run, round_number, expected_status):
    change_first_settings(run, budget_bytes=10**9)
    events = load_events(run / BANK)
    index = find_index(events, "work_received", round=round_number)
    events[index + find_index(events[index:], "bytes_sent")]["byte_count"] = 50_000_000
    store_events(run / BANK / "events.jsonl", events)
    assert_audit(run, expected_status)


@pytest.mark.parametrize("first_bank_count", [3, 4])
def test_default_quorum_before_a_fourth_bank_joined(run, first_bank_count):
    settings = (run / "run.toml").read_text().replace("payloads = true", "payloads = false")
    (run / "run.toml").write_text(
        settings.replace("quorum = 3\n", "").replace("banks = [", 'banks = ["added",')
    )
    change_first_settings(run, bank_count=first_bank_count)
    # Records of earlier releases have no bank count.
    change_record(run, 2, quorum=2, bank_count=0, contributions=get_records(run)[2].contributions[1:])
    assert ("lower quorum than the 3 of run.toml" in audit(run)[1]) == (first_bank_count == 4)


def test_budget_that_no_coordinator_enforced_is_inconclusive(run):
    for replica in REPLICAS:
        events = load_events(run / replica)
        events = [event | {"budget_bytes": 10**9} if "budget_bytes" in event else event for event in events]
        store_events(run / replica / "events.jsonl", events)
    assert_audit(run, 3, "higher budget than run.toml")


def test_payload_that_was_computed_under_an_older_grant(run):
    contributions = tuple(replace(entry, attempt=1) for entry in get_records(run)[5].contributions)
    change_record(run, 5, attempt=3, contributions=contributions)
    for directory in run.glob("clients/*"):
        change_event(directory, "payload_computed", {"round": 5}, attempt=1)
    assert_audit(run, 0)


@pytest.mark.parametrize(("is_revoked", "expected_status"), [(True, 0), (False, 1)])
def test_second_payload_after_the_first_was_revoked(run, is_revoked, expected_status):
    directory = next(
        path for path in run.glob("aggregators/*") if "upload_accepted" in (path / "events.jsonl").read_text()
    )
    events = load_events(directory)
    index = find_index(events, "upload_accepted")
    revocation = events[index] | {"event": "revocations_learned", "serials": [7 if is_revoked else 8]}
    events[index : index + 1] = [
        events[index] | {"digest": "first", "serial": 7},
        revocation,
        events[index] | {"serial": 9},
    ]
    store_events(directory / "events.jsonl", events)
    assert_audit(run, expected_status)
