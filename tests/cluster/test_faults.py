"""Faults in real processes: that they take effect, and seeded subsets of `benchmarks.cluster`."""

import pytest

from benchmarks.cluster import campaign, failover, traffic
from benchmarks.cluster.evidence import iterate_events, read_faults
from fallowmere import api
from fallowmere.cli.audit import format_report
from fallowmere.cluster.faults import schedule
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.transport.identity import Role


def test_each_fault_has_its_effect(data_directory, tmp_path):
    absence = {"duration_rounds": 2, "duration_seconds": 300}
    faults = (
        schedule.Pause(target="leader", round=2, phase="commit", wait_for_replicas=True, **absence),
        schedule.Duplicate(round=4),
        schedule.Dropout(round=5, probability=None, **absence),
        schedule.Wipe(target="coordinator-1", round=7, wait_for_replicas=True),
        schedule.Partition(target="bank-0001", round=8, direction="outbound", **absence),
        schedule.RollBack(target="coordinator-2", round=10, to_round=4, wait_for_replicas=True),
        schedule.Partition(target="leader", round=13, phase="store", wait_for_replicas=True, **absence),
    )
    settings = api.SimulationSettings(rounds=api.RoundSettings(count=16))
    summary = api.simulate(data_directory, tmp_path, settings, faults=api.FaultSchedule(faults=faults))
    assert (summary.injected_faults, summary.crash_count) == (len(faults), 0)
    assert api.audit_run(tmp_path).verdict is api.Verdict.HELD

    history = CommitHistory(RunDirectory(tmp_path)).read_new_records()
    injected = {record.index: record for record in read_faults(tmp_path)}
    assert all(
        injected[index].round == fault.round for index, fault in enumerate(faults) if fault.wait_for_replicas
    )
    committers = {
        event["round"]: event["node"]
        for event in iterate_events(tmp_path, Role.COORDINATOR, "round_committed")
    }
    for record in (injected[0], injected[6]):
        assert history[record.round].epoch > history[record.round - 1].epoch
        assert [committers[record.round]] != record.nodes
    for record in (injected[2], injected[4]):
        assert record.nodes[0] not in {entry.bank for entry in history[record.round].contributions}
    answers = [
        event
        for event in iterate_events(tmp_path, Role.CLIENT, "upload_answered")
        if event["node"] in injected[1].nodes
    ]
    assert sum(event["round"] == injected[1].round for event in answers) == 2
    # Only a replica that has lost the blobs of retained rounds fetches them from its peers again.
    for record in (injected[3], injected[5]):
        fetches = iterate_events(tmp_path, Role.COORDINATOR, "blob_fetched")
        fetched = {
            event["digest"]
            for event in fetches
            if [event["node"]] == record.nodes and event["monotonic"] > record.time
        }
        assert {commit.state for commit in history[record.round - 5 : record.round - 1]} <= fetched


def test_fault_waits_for_a_restarted_replica(data_directory, tmp_path):
    faults = (
        schedule.Kill(target="followers", count=1, round=2, wait_for_replicas=True, duration_seconds=3),
        schedule.Kill(target="leader", round=3, wait_for_replicas=True),
    )
    settings = api.SimulationSettings(rounds=api.RoundSettings(count=4))
    api.simulate(data_directory, tmp_path, settings, faults=api.FaultSchedule(faults=faults))
    first, second = read_faults(tmp_path)
    assert (first.round, second.round) == (2, 3)
    assert any(
        [event["node"]] == first.nodes and first.time < event["monotonic"] < second.time
        for event in iterate_events(tmp_path, Role.COORDINATOR, "replica_phase")
        if event["phase"] == "serving"
    )


def test_leader_that_reaches_no_aggregator_hands_over(data_directory, tmp_path):
    fault = schedule.Partition(
        target="leader", peers="aggregators", round=2, duration_rounds=2, duration_seconds=500
    )
    settings = api.SimulationSettings(rounds=api.RoundSettings(count=4))
    api.simulate(data_directory, tmp_path, settings, faults=api.FaultSchedule(faults=(fault,)))
    reasons = [event["reason"] for event in iterate_events(tmp_path, Role.COORDINATOR, "leadership_ended")]
    assert any("no aggregator reports" in reason for reason in reasons)
    assert api.audit_run(tmp_path).verdict is api.Verdict.HELD


def test_banks_that_drop_out_return_with_their_pending_payload(data_directory, tmp_path):
    faults = api.FaultSchedule(faults=(schedule.Dropout(round=2, last_round=7, duration_seconds=0.2),))
    settings = api.SimulationSettings(rounds=api.RoundSettings(count=8, quorum=6))
    api.simulate(data_directory, tmp_path, settings, faults=faults)
    dropouts = [(record.nodes[0], record.round) for record in read_faults(tmp_path)]
    assert 4 <= len(set(dropouts)) == len(dropouts) <= 18
    assert {round_number for _, round_number in dropouts} <= set(range(2, 8))
    # Every round needs all banks, and none computed a payload twice.
    assert len(list(iterate_events(tmp_path, Role.CLIENT, "payload_computed"))) == 6 * 8
    assert api.audit_run(tmp_path).verdict is api.Verdict.HELD


@pytest.mark.parametrize("seed", [0, 1])
def test_promises_hold_under_random_faults(data_directory, tmp_path, seed):
    result = campaign.run_campaign(data_directory, tmp_path, seed, fault_count=20)
    assert result.summary.injected_faults >= 16
    assert result.has_passed, format_report(result.audit)


@pytest.mark.parametrize("targets", [("leader",), failover.AGGREGATORS], ids=["leader", "aggregator"])
def test_killing_one_server_aborts_no_round_and_no_bank_pays_twice(data_directory, tmp_path, targets):
    trials = failover.create_trials("kill", targets, len(failover.LEADER_PHASES))
    result = failover.measure_failovers(data_directory, tmp_path, trials)
    assert (result.aborted_attempts, result.repeated_upload_count) == (0, 0)
    assert api.audit_run(tmp_path).verdict is api.Verdict.HELD


def test_meters_agree_with_the_proxy_and_every_window_is_within_the_budget(data_directory, tmp_path):
    banks = traffic.measure_traffic(data_directory, tmp_path, round_count=40)
    assert len(banks) == 6
    for bank in banks:
        assert bank.payload_bytes < bank.proxy_bytes <= bank.meter_bytes < 1.05 * bank.proxy_bytes
        assert bank.proxy_peak_bytes <= campaign.BUDGET.limit_bytes < bank.proxy_bytes
