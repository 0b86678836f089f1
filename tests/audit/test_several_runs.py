"""The audit of a service with concurrent, cancelled and warm-started runs, live and with falsified files."""

import asyncio
import json
import shutil
from types import SimpleNamespace

import msgspec
import pytest
from msgspec.structs import replace

from fallowmere import api
from fallowmere.hashing import compute_digest
from fallowmere.protocol.records import compute_record_digest, encode_record
from fallowmere.protocol.settings import BudgetSettings
from fallowmere.replication.commit_log import read_commits
from fallowmere.toml_files import encode_toml
from tests.audit.test_evidence import find_index, load_events, store_events
from tests.support.commands import invoke_command
from tests.support.deployment import Deployment
from tests.support.tables import SCHEMA, write_bank

BANKS = ("bank-a", "bank-b")
REPLICA, BANK = "coordinators/coordinator-0", "clients/bank-a"
BUDGET_BYTES = 10**9
# Enough for every stage: the last rounds are an evaluation.
ROUND_COUNT = 24


async def run_service(deployment, audited_directory):
    """Return the ids of the runs by name, and the reports of audits that were made while they ran."""
    write_bank(deployment.directory / "data")
    await deployment.provision(
        schema=SCHEMA,
        banks=BANKS,
        training=api.TrainingSettings(local_steps=1),
        rounds=api.RoundSettings(count=3),
        budget=BudgetSettings(limit_bytes=BUDGET_BYTES),
        retention=api.RetentionSettings(payloads=True),
    )
    deployment.start_servers()
    for bank in BANKS:
        deployment.copy_bundle(bank)
        deployment.start_process("client", bank, "--data", deployment.directory / "data", "--follow")
    shutil.copy(deployment.directory / "run.toml", audited_directory)
    for name, role in (deployment.server_roles | dict.fromkeys(BANKS, "client")).items():
        (audited_directory / f"{role}s").mkdir(exist_ok=True)
        (audited_directory / f"{role}s" / name).symlink_to(deployment.get_state_directory(name))
    service = api.Service(deployment.output_directory / "bundles" / "operator", timeout_seconds=120)

    def list_records(run):
        return [record for record in deployment.list_commits() if record.spec_id == run]

    async def submit_run(name, round_count, staleness_limit=2, **options):
        path = deployment.directory / "submitted.toml"
        tables = {
            "schema": SCHEMA,
            "training": {"local_steps": 1},
            "rounds": {"count": round_count, "staleness_limit": staleness_limit},
        }
        path.write_bytes(encode_toml(tables))
        return (await asyncio.to_thread(service.submit_run, path, name=name, **options)).id

    await deployment.wait_until(lambda: any(record.model for record in deployment.list_commits()))
    runs = {"first": deployment.list_commits()[0].spec_id}
    runs["endless"] = await submit_run("endless", 10**6, staleness_limit=5)
    runs["child"] = await submit_run("default", ROUND_COUNT, parent="current")
    await deployment.wait_until(lambda: len(list_records(runs["endless"])) > 3)
    reports = [await asyncio.to_thread(api.audit_run, audited_directory) for _ in range(2)]
    await deployment.wait_until(lambda: list_records(runs["child"])[-1].model)
    await asyncio.to_thread(service.control_run, "cancel", runs["endless"])
    await deployment.wait_until(
        lambda: all(len(deployment.list_events(bank, "version_installed")) > 0 for bank in BANKS)
    )
    for name in (*BANKS, *deployment.server_roles):
        await deployment.stop_process(name)
    return SimpleNamespace(directory=audited_directory, runs=runs, live_reports=reports)


@pytest.fixture(scope="module")
def service(tmp_path_factory):
    with Deployment(tmp_path_factory.mktemp("service"), coordinator_count=1) as deployment:
        return asyncio.run(run_service(deployment, tmp_path_factory.mktemp("audited")))


@pytest.fixture
def directory(service, tmp_path):
    ignored = shutil.ignore_patterns("etcd*", "cache", "*.sock")
    return shutil.copytree(service.directory, tmp_path / "copy", ignore=ignored)


def list_violations(directory, run=None):
    report = api.audit_run(directory, run)
    return [f"{entry.promise}: {line}" for entry in report.promises for line in entry.violations]


def disable_replay(directory):
    path = directory / "run.toml"
    path.write_text(path.read_text().replace("payloads = true", "payloads = false"))


def change_record(directory, run, round_number, **changes):
    """Change one record, and repair the chains of the log and of the runs."""
    lines, log_parent, parents = [], None, {}
    for record in read_commits(directory / REPLICA)[0]:
        is_changed = (record.spec_id, record.round) == (run, round_number)
        links = {"log_parent": log_parent, "parent": parents.get(record.run_id)}
        linked = replace(record, **links | (changes if is_changed else {}))
        log_parent = parents[record.run_id] = compute_record_digest(linked)
        lines.append(encode_record(linked) + b"\n")
    (directory / REPLICA / "commits.jsonl").write_bytes(b"".join(lines))


def get_record(directory, run, round_number):
    return [record for record in read_commits(directory / REPLICA)[0] if record.spec_id == run][round_number]


def change_event(directory, name, selector, is_kept=False, **changes):
    """Change the first event that matches. If `is_kept`, the changed event follows the original."""
    events = load_events(directory)
    index = find_index(events, name, **selector)
    events[index + is_kept : index + 1] = [events[index] | changes]
    store_events(directory / "events.jsonl", events)


def test_audit_holds_while_the_service_runs(service):
    for report in service.live_reports:
        assert report.verdict is api.Verdict.HELD, report
    assert service.live_reports[0].committed_rounds < service.live_reports[1].committed_rounds


def test_every_round_of_every_run_is_recomputed(service):
    result = invoke_command("audit", service.directory, "--json")
    report = json.loads(result.output)
    assert result.exit_code == 0, result.output
    assert [run["id"] for run in report["runs"]] == list(service.runs.values())
    checked = report["promises"][1]["checked"]
    assert checked["recomputed rounds"] == report["committed_rounds"] <= checked["released sums"]
    assert checked["recomputed initial states"] == len(service.runs)
    assert not any(entry["gaps"] for entry in report["promises"])
    records = [
        get_record(service.directory, service.runs["child"], number) for number in (1, ROUND_COUNT - 1)
    ]
    assert all(record.layout.is_masked for record in records)
    assert records[1].metrics["evaluation_has_parent"]


@pytest.mark.parametrize("has_other_parent", [False, True])
def test_run_that_did_not_begin_from_the_parent_in_its_spec_is_a_violation(
    service, directory, has_other_parent
):
    child = service.runs["child"]
    spec = json.loads(get_record(directory, child, 0).spec)
    spec["parent_model"] = None
    if has_other_parent:
        spec |= {"parent_run": service.runs["endless"], "parent_round": 3}
    change_record(directory, child, 0, spec=json.dumps(spec))
    assert any("round 0 does not follow" in line for line in list_violations(directory, child))


def test_one_run_is_selected_by_its_id(service):
    result = invoke_command("audit", service.directory, "--run", service.runs["first"])
    assert (result.exit_code, result.output.splitlines()[-1]) == (
        0,
        "All five promises held in 3 committed rounds.",
    )
    result = invoke_command("audit", service.directory, "--run", "unknown")
    assert result.exit_code == 1
    assert f"there is no run 'unknown'; the files name {service.runs['first']}, " in result.output


def test_payload_of_another_run_is_a_violation_only_of_the_run_that_merged_it(service, directory):
    disable_replay(directory)
    child, endless = service.runs["child"], service.runs["endless"]
    change_record(directory, child, 3, contributions=get_record(directory, endless, 3).contributions)
    expected = f"at_most_once: run {child}: round 3 merged a payload of bank-a that it computed at no time"
    assert expected in list_violations(directory)
    assert not list_violations(directory, endless)


def test_record_whose_parent_is_of_another_run(service, directory):
    parent = compute_record_digest(get_record(directory, service.runs["first"], 1))
    change_record(directory, service.runs["child"], 2, parent=parent)
    disable_replay(directory)
    assert "the hash chain of coordinator-0 breaks" in list_violations(directory)[0]


def test_run_that_only_a_bank_knows(service, directory):
    disable_replay(directory)
    change_event(directory / BANK, "work_received", {"round": 2}, is_kept=True, run="0" * 16)
    expected = f"committed_reads: run {'0' * 16}: bank-a received round 1, which no replica has"
    assert list_violations(directory) == [expected]


def test_uncommitted_download_is_not_blamed_on_a_selected_run(service, directory):
    disable_replay(directory)
    change_event(directory / BANK, "blob_received", {}, digest="0" * 64)
    assert list_violations(directory) == [
        f"committed_reads: bank-a received blob {'0' * 64} of no committed round"
    ]
    result = invoke_command("audit", directory, "--run", service.runs["child"])
    assert result.exit_code == 0
    assert "(audit all runs): bank-a" in result.output


def test_run_that_begins_twice(service, directory):
    disable_replay(directory)
    endless = service.runs["endless"]
    last_round = sum(record.spec_id == endless for record in read_commits(directory / REPLICA)[0]) - 1
    change_record(directory, endless, last_round, spec_id=service.runs["first"])
    assert f"durability: the log begins run {service.runs['first']} twice" in list_violations(directory)


@pytest.mark.parametrize(("name", "is_violation"), [("endless", False), ("child", True)])
def test_staleness_limit_is_that_of_the_run(service, directory, name, is_violation):
    disable_replay(directory)
    change_record(directory, service.runs[name], 2, attempt=4)
    assert bool(list_violations(directory)) == is_violation


def test_budget_that_only_two_runs_together_exceed(service, directory):
    disable_replay(directory)
    for name, is_violation in (("first", False), ("child", True)):
        events = load_events(directory / BANK)
        index = find_index(events, "upload_started", run=service.runs[name])
        events[index + find_index(events[index:], "bytes_sent")]["byte_count"] = BUDGET_BYTES * 2 // 3
        store_events(directory / BANK / "events.jsonl", events)
        violations = list_violations(directory, service.runs["first"])
        assert [line.startswith("budget: bank-a logged") for line in violations] == [True] * is_violation


@pytest.mark.parametrize(
    ("changes", "expected"),
    [
        ({"is_kept": True}, None),
        (
            {"is_kept": True, "seal_digest": "other"},
            "at_most_once: run {}: the masks of 2 different sums were released in round 3",
        ),
        (
            {"seal_digest": "other"},
            "at_most_once: run {}: round 3 merged another sum than the one that was released",
        ),
        (
            {"is_kept": True, "round": ROUND_COUNT + 1, "bank_count": 1},
            "quorum: run {}: the masks of 1 banks were released in round 25; its quorum was 2",
        ),
    ],
    ids=["repeated", "second_sum", "other_sum", "below_quorum_and_uncommitted"],
)
def test_release(service, directory, changes, expected):
    disable_replay(directory)
    run = service.runs["child"]
    change_event(directory / REPLICA, "masks_released", {"run": run, "round": 3}, **changes)
    assert list_violations(directory) == ([expected.format(run)] if expected else [])


def test_releases_under_two_challenges_are_inconclusive(service, directory):
    disable_replay(directory)
    changes = {"context_digest": "other", "seal_digest": "other"}
    change_event(directory / REPLICA, "masks_released", {"round": 3}, is_kept=True, **changes)
    assert api.audit_run(directory).verdict is api.Verdict.INCONCLUSIVE


def test_masked_round_without_a_seal(service, directory):
    disable_replay(directory)
    change_record(directory, service.runs["first"], 2, seal=None)
    (violation,) = list_violations(directory)
    assert violation.endswith("round 2 is masked, but was merged without a seal")


def test_mask_sums_of_other_payloads(service, directory):
    run, blobs = service.runs["first"], directory / REPLICA / "blobs"
    mask_sums = msgspec.msgpack.decode((blobs / get_record(directory, run, 2).mask_sums).read_bytes())
    blob = msgspec.msgpack.encode({index: bytes(len(content)) for index, content in mask_sums.items()})
    (blobs / compute_digest(blob)).write_bytes(blob)
    change_record(directory, run, 2, mask_sums=compute_digest(blob))
    (violation,) = list_violations(directory, run)
    assert "round 2 has the masks of other payloads than those that it names" in violation


def test_promotion_is_checked_against_the_metrics_of_its_run(service, directory):
    disable_replay(directory)
    run, events = service.runs["child"], load_events(directory / REPLICA)
    first = events[find_index(events, "version_promoted", run=service.runs["first"])]
    head = get_record(directory, run, -1)
    promotion = first | {"run": run, "round": head.round, "model": head.model, "version": 2}

    def audit_promotion(replaced_model, gain):
        others = [event for event in events if (event["event"], event.get("run")) != (first["event"], run)]
        store_events(
            directory / REPLICA / "events.jsonl", [*others, promotion | {"replaced_model": replaced_model}]
        )
        gains = {"baseline_gain": gain, "baseline_gain_low": gain - 0.1, "baseline_gain_high": gain + 0.1}
        change_record(directory, run, head.round, metrics=head.metrics | gains)
        return " ".join(list_violations(directory))

    assert not audit_promotion(first["model"], -0.05)
    assert "found it worse" in audit_promotion(first["model"], -0.2)
    assert "not current when the run began" in audit_promotion("0" * 64, 0.2)


def test_expired_run_is_not_recomputed_and_leaves_the_verdict_conclusive(service, directory, monkeypatch):
    head = get_record(directory, service.runs["child"], -1)
    records = read_commits(directory / REPLICA)[0]
    kept_blobs = {
        *head.blobs,
        *(blob for item in records if item.run_id != head.run_id for blob in item.blobs),
    }
    for digest in {blob for record in records for blob in record.blobs} - kept_blobs:
        (directory / REPLICA / "blobs" / digest).unlink(missing_ok=True)
    monkeypatch.setattr(
        "fallowmere.audit.durability.read_expired_rounds", lambda _: {head.run_id: head.round}
    )
    assert api.audit_run(directory).verdict is api.Verdict.HELD
