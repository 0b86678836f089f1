"""A directory of another history erases no round, and an incomplete backup is refused unchanged."""

import asyncio
import errno
import os
from pathlib import Path
from unittest import mock

import pytest

from fallowmere.replication.archive import ARCHIVE_DIRECTORY_NAME
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.commit_log import COMMIT_FILE_NAME, read_commits
from fallowmere.replication.mirror import MIRROR_FILE_NAME, STAGED_FILE_NAME
from tests.simulation.consensus import check_scenario, run_consensus_schedule
from tests.simulation.history_faults import AbandonedHistoryScript, LostStagedWriteScript, WholeStateScript
from tests.simulation.scenario_steps import get_machines, restart_replicas, stop_replicas, wait_until

SCHEDULE_COUNT = 20


async def start_on_abandoned_directory(replicas, workload, backup):
    """Restart all from `backup`, commit rounds, and return a follower that has its former directory again."""
    workload.is_paused = True
    for _ in range(2):
        await restart_replicas(replicas)
        await asyncio.sleep(4.0)
    await stop_replicas(replicas)
    directories = {name: machine.read_relative_files() for name, machine in replicas.machines.items()}
    workload.abandon_history()
    workload.is_paused = False
    await restart_replicas(replicas, backup)
    await workload.wait_for_recovery(round_count=8)
    machine = next(item for item in replicas.machines.values() if item.name != replicas.find_leader())
    workload.foreign_names.add(machine.name)
    await replicas.kill_replica(machine.name)
    machine.restore_relative_files(directories[machine.name])
    replicas.start_replica(machine.name)
    return machine


def test_directory_of_a_run_with_only_round_zero_is_refused():
    async def inject_faults(replicas, workload, _):
        machine = await start_on_abandoned_directory(replicas, workload, {})
        (record,), _ = read_commits(machine.state_directory)
        await asyncio.sleep(5.0)
        assert "different runs" in (machine.replica.get_status().wait_reason or "")
        assert read_commits(machine.state_directory)[0] == [record]

    check_scenario(inject_faults)


@pytest.mark.parametrize("has_hard_links", [True, False])
def test_abandoned_rounds_leave_a_log_only_under_the_override_and_are_archived(has_hard_links, monkeypatch):
    if not has_hard_links:
        monkeypatch.setattr(os, "link", mock.Mock(side_effect=OSError(errno.EXDEV, "cross-device link")))

    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery()
        backup = replicas.machines["replica-0"].read_relative_files()
        await workload.wait_for_recovery(round_count=4)
        machine = await start_on_abandoned_directory(replicas, workload, backup)
        records, _ = read_commits(machine.state_directory)
        await asyncio.sleep(5.0)
        assert "--force-recovery" in (machine.replica.get_status().wait_reason or "")
        assert read_commits(machine.state_directory)[0] == records

        await replicas.kill_replica(machine.name)
        replicas.start_replica(machine.name, force_recovery=True)
        await workload.wait_for_recovery(list(replicas.machines))
        archive = machine.state_directory / ARCHIVE_DIRECTORY_NAME / "1"
        assert read_commits(archive)[0] == records
        assert all((archive / BLOB_DIRECTORY_NAME / record.state).exists() for record in records)

    check_scenario(inject_faults)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_backup_without_the_write_ahead_log_restores_every_round(replica_count):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=5)
        backup = get_machines(replicas)[0].read_relative_files()
        del backup[Path(f"{MIRROR_FILE_NAME}-wal")]
        await restart_replicas(replicas, backup)

    check_scenario(inject_faults, replica_count=replica_count)


@pytest.mark.parametrize("has_old_mirror", [False, True])
@pytest.mark.parametrize("replica_count", [1, 3])
def test_backup_without_a_current_mirror_is_refused_unchanged(has_old_mirror, replica_count):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery()
        old_mirror = (replicas.machines["replica-0"].state_directory / MIRROR_FILE_NAME).read_bytes()
        await workload.wait_for_recovery(round_count=4)
        backup = replicas.machines["replica-0"].read_relative_files()
        incomplete = {**backup, Path(MIRROR_FILE_NAME): old_mirror if has_old_mirror else b""}
        del incomplete[Path(f"{MIRROR_FILE_NAME}-wal")]
        await restart_replicas(replicas, incomplete)
        await asyncio.sleep(15.0)
        names = (COMMIT_FILE_NAME, STAGED_FILE_NAME, BLOB_DIRECTORY_NAME)
        expected = {path: content for path, content in backup.items() if path.parts[0] in names}
        for machine in replicas.machines.values():
            assert "mirror.sqlite-wal" in machine.replica.get_status().wait_reason
            assert expected.items() <= machine.read_relative_files().items()
        await restart_replicas(replicas, backup)
        workload.abandon_history()

    check_scenario(inject_faults, replica_count=replica_count)


@pytest.mark.parametrize(
    ("script_type", "expected_coverage"),
    [
        (LostStagedWriteScript, {"wipe", "rollback"}),
        (WholeStateScript, {"wipe"}),
        (AbandonedHistoryScript, {"next_run", "full_restore", "override"}),
    ],
)
def test_schedules_violate_no_property(script_type, expected_coverage):
    outcomes = [run_consensus_schedule(seed, script_type) for seed in range(SCHEDULE_COUNT)]
    assert {seed: outcome.violations for seed, outcome in enumerate(outcomes) if outcome.violations} == {}
    assert {name for outcome in outcomes for name in outcome.coverage} >= expected_coverage


@pytest.mark.parametrize("seed", [20157, 20175, 20460])
def test_two_replicas_that_return_together_after_an_override_both_rejoin(seed):
    assert run_consensus_schedule(seed, AbandonedHistoryScript).violations == {}


def test_forced_history_goes_on_if_absent_replicas_return_before_its_first_leader():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery()
        machines = list(replicas.machines.values())
        backup = machines[0].read_relative_files()
        await workload.wait_for_recovery(round_count=4)
        await stop_replicas(replicas)
        workload.abandon_history()
        workload.foreign_names.update(machine.name for machine in machines[3:])
        for machine in machines[:3]:
            machine.restore_relative_files(backup)
            replicas.start_replica(machine.name, force_recovery=True)

        def count_forced_disks():
            states = (machine.storage.state for machine in machines[:3] if machine.storage)
            return sum(state.summary.ancestry[-1].is_forced for state in states)

        await wait_until(count_forced_disks, 0.001)
        await stop_replicas(replicas)
        assert count_forced_disks() == 1
        await restart_replicas(replicas)
        await workload.wait_for_recovery(list(replicas.machines), round_count=8)
        assert all((machine.state_directory / ARCHIVE_DIRECTORY_NAME).exists() for machine in machines[3:])

    check_scenario(inject_faults, replica_count=5)
