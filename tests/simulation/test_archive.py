"""A replica has every retained record and blob before it serves, and a lost blob blocks nothing."""

import asyncio

import pytest

from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.commit_log import COMMIT_FILE_NAME, read_commits
from fallowmere.replication.replica import DataLostError
from fallowmere.replication.reports import Phase
from fallowmere.replication.state_chain import read_stored_blob
from tests.simulation.consensus import Workload, check_scenario, run_consensus_schedule
from tests.simulation.consensus_streams import StreamWorkload
from tests.simulation.history_faults import CorruptedArchivesScript, stall_background_repairs
from tests.simulation.scenario_steps import (
    get_machines,
    get_status,
    restart_replicas,
    stop_replicas,
    wait_until,
)


def count_copies(machines, digest):
    return sum(read_stored_blob(machine.state_directory, digest) is not None for machine in machines)


async def wipe_replica(replicas, workload, machine, force_recovery=False):
    await replicas.kill_replica(machine.name)
    workload.damaged_names.add(machine.name)
    machine.restore_files({})
    replicas.start_replica(machine.name, force_recovery)


async def wait_until_serving(machine):
    await wait_until(lambda: get_status(machine).report.phase is Phase.SERVING, 0.001)


def test_one_old_blob_that_is_corrupted_on_each_disk_in_turn_stays_on_a_majority():
    class OneBlobScript(CorruptedArchivesScript):
        async def _damage_disk(self, name, old_records):
            await super()._damage_disk(name, old_records[10:11])

    assert run_consensus_schedule(0, OneBlobScript, 3).violations == {}


def test_one_old_record_that_is_corrupted_on_each_disk_in_turn_is_repaired_before_the_replica_serves():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=20)
        for machine in get_machines(replicas):
            await replicas.kill_replica(machine.name)
            content = (path := machine.state_directory / COMMIT_FILE_NAME).read_bytes()
            offset = machine.storage.log.get_summary(1).offset + 5
            path.write_bytes(content[:offset] + b"?" + content[offset + 1 :])
            replicas.start_replica(machine.name)
            await wait_until_serving(machine)
            assert path.read_bytes().startswith(content)
            await workload.wait_for_recovery()

    with stall_background_repairs():
        check_scenario(inject_faults, 1)


def test_archive_stays_on_a_majority_if_a_replica_rejoins_slowly_while_a_second_new_disk_fetches_it():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=40)
        first, second, third = machines = get_machines(replicas)
        state = (await first.replica.get_record_at(10)).state
        for machine in (first, second):
            await workload.wait_for_recovery()
            await wipe_replica(replicas, workload, machine)
        await wait_until(lambda: "fetching" in (get_status(second).wait_reason or ""), 0.001)
        replicas.etcd.join_delay_seconds = 10.0
        replicas.etcd.kill_member(third.name)
        await workload.wait_for_recovery()
        assert count_copies(machines, state) == 3

    with stall_background_repairs():
        check_scenario(inject_faults, 1, 3, StreamWorkload)


@pytest.mark.parametrize("force_recovery", [False, True])
def test_empty_disk_has_every_state_as_soon_as_it_serves(force_recovery):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=40)
        leader, wiped, _ = get_machines(replicas)
        records, _ = read_commits(leader.state_directory)
        await wipe_replica(replicas, workload, wiped, force_recovery)
        await wait_until_serving(wiped)
        assert all(count_copies([wiped], record.state) for record in records)

    with stall_background_repairs():
        check_scenario(inject_faults, 1, 3, StreamWorkload)


@pytest.mark.parametrize("watch_gap_rate", [0.0, 1.0])
def test_mirror_of_a_lagging_replica_lists_no_finished_run_without_its_blobs(watch_gap_rate):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        *others, lagging = get_machines(replicas)
        replicas.pause_replica(lagging.name, 20.0, with_member=False)
        await workload.wait_for_recovery([machine.name for machine in others], round_count=30)
        index = workload.last_round
        replicas.etcd.watch_gap_rate = watch_gap_rate
        await wait_until(lambda: lagging.storage.state.summary.head.round >= index, 0.001)
        replicas.etcd.watch_gap_rate = 0.0
        records = read_commits(others[0].state_directory)[0][:index]
        digests = [digest for record in records for digest in (record.state, record.model) if digest]
        assert any(record.model for record in records)
        assert all(count_copies([lagging], digest) for digest in digests)

    with stall_background_repairs():
        check_scenario(inject_faults, 1, 3, StreamWorkload)


class AbandonedRunWorkload(Workload):
    """Each leader first commits to a run that nobody continues."""

    async def _run_epoch(self, replica, leadership):
        if (head := await leadership.read_head("abandoned")) is None:
            for _ in range(3):
                record, blobs = self._merge_round(leadership, head, run_id="abandoned")
                head, _ = await leadership.commit_round(record, blobs, {}, ())
        if not self.is_paused:
            await super()._run_epoch(replica, leadership)
        await leadership.wait_until_lost()


@pytest.mark.parametrize("replica_count", [1, 3])
@pytest.mark.parametrize("is_log_tail", [False, True])
def test_blob_that_no_replica_has_is_reported_as_lost_and_blocks_no_other_run(is_log_tail, replica_count):
    async def inject_faults(replicas, workload, _):
        workload.is_paused = is_log_tail
        await workload.wait_for_recovery(round_count=3 if is_log_tail else 6)
        await asyncio.sleep(1.0)
        await stop_replicas(replicas)
        machines = list(replicas.machines.values())
        name = f"{BLOB_DIRECTORY_NAME}/{read_commits(machines[0].state_directory)[0][2].state}"
        content = (machines[0].state_directory / name).read_bytes()
        for machine in machines:
            (machine.state_directory / name).write_bytes(b"corrupt")
        workload.is_paused = False
        await restart_replicas(replicas)
        if replica_count > 1:
            await wipe_replica(replicas, workload, machines[-1])
        await workload.wait_for_recovery(round_count=8)
        await wait_until(lambda: all(get_status(machine).lost_blob_count == 1 for machine in machines))
        if replica_count > 1:
            # Another replica's knowledge suffices while the third is down.
            await asyncio.gather(*(replicas.kill_replica(machine.name) for machine in machines[1:]))
            replicas.start_replica(machines[1].name)
            await workload.wait_for_recovery([machine.name for machine in machines[:2]], round_count=2)
            # So does their own note, after both have restarted.
            await asyncio.sleep(2.0)
            await asyncio.gather(*(replicas.kill_replica(machine.name) for machine in machines[:2]))
            for machine in machines[:2]:
                replicas.start_replica(machine.name)
            await workload.wait_for_recovery([machine.name for machine in machines[:2]], round_count=2)
            replicas.start_replica(machines[2].name)
            await workload.wait_for_recovery()
            await wait_until(lambda: get_status(machines[0]).lost_blob_count == 1)
        with pytest.raises(DataLostError):
            await machines[0].process.spawn(machines[0].replica.read_state_chain("abandoned", 2))

        (machines[0].state_directory / name).write_bytes(content)
        await wait_until(lambda: not any(get_status(machine).missing_blob_count for machine in machines))
        assert not any(get_status(machine).lost_blob_count for machine in machines)

    check_scenario(inject_faults, 2, replica_count, AbandonedRunWorkload)


@pytest.mark.parametrize("damage", ["corrupt", "deleted"])
def test_replica_that_has_lost_files_waits_for_their_only_other_holder(damage):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        holder, damaged, lagging = get_machines(replicas)
        replicas.pause_replica(lagging.name, 8.0)
        await workload.wait_for_recovery([holder.name, damaged.name], round_count=20)
        workload.is_paused = True
        await asyncio.sleep(1.0)
        await wait_until(lambda: lagging.storage.log.tail.index >= workload.last_round)
        record = read_commits(holder.state_directory)[0][8]
        await asyncio.gather(*map(replicas.kill_replica, (holder.name, damaged.name)))
        workload.damaged_names.add(damaged.name)
        (lagging.state_directory / BLOB_DIRECTORY_NAME / record.state).unlink(missing_ok=True)
        path = damaged.state_directory / BLOB_DIRECTORY_NAME / record.state
        path.unlink() if damage == "deleted" else path.write_bytes(b"corrupt")
        replicas.start_replica(damaged.name)
        await asyncio.sleep(30.0)
        assert not get_status(damaged).report.is_trusted
        replicas.start_replica(holder.name)
        await wait_until_serving(damaged)
        assert count_copies([damaged], record.state)
        workload.is_paused = False

    with stall_background_repairs():
        check_scenario(inject_faults, 1, 3, StreamWorkload)


@pytest.fixture
def large_states(monkeypatch):
    """No whole state is small enough to be kept for good."""
    monkeypatch.setattr("fallowmere.protocol.records.MAX_PERMANENT_SNAPSHOT_BYTES", 0)


async def keep_checkpoints(replicas, workload):
    """Restart with a `[retention]` that keeps every large state, and return those that it alone keeps."""
    replicas.retention = RetentionSettings(recent_rounds=2, checkpoint_interval=1)
    await restart_replicas(replicas)
    await workload.wait_for_recovery(round_count=20)
    workload.is_paused = True
    await asyncio.sleep(3.0)
    log = get_machines(replicas)[0].storage.log
    optional_digests = set(log.retained_blobs) - log.list_required_blobs()
    return [
        item.state for item in log.list_summaries(0, log.tail.index - 4) if item.state in optional_digests
    ]


@pytest.mark.usefixtures("large_states")
def test_replica_that_has_lost_a_checkpoint_waits_for_its_only_other_holder():
    async def inject_faults(replicas, workload, _):
        workload.has_whole_states = True
        await workload.wait_for_recovery()
        state = (await keep_checkpoints(replicas, workload))[-1]
        holder, damaged, lagging = get_machines(replicas)
        await asyncio.gather(*map(replicas.kill_replica, (holder.name, damaged.name)))
        for machine in (damaged, lagging):
            (machine.state_directory / BLOB_DIRECTORY_NAME / state).unlink()
        replicas.start_replica(damaged.name)
        await asyncio.sleep(30.0)
        assert not get_status(damaged).report.is_trusted
        replicas.start_replica(holder.name)
        await wait_until_serving(damaged)
        assert count_copies([damaged], state)
        workload.is_paused = False

    check_scenario(inject_faults, 1)


@pytest.mark.usefixtures("large_states")
def test_states_that_all_replicas_once_lacked_delay_no_later_start_of_two():
    async def inject_faults(replicas, workload, _):
        workload.has_whole_states = True
        await workload.wait_for_recovery(round_count=20)
        await asyncio.sleep(3.0)
        state = (await keep_checkpoints(replicas, workload))[0]
        *started, absent = machines = get_machines(replicas)
        assert not count_copies(machines, state)
        await stop_replicas(replicas)
        workload.is_paused = False
        for machine in started:
            replicas.start_replica(machine.name)
        await workload.wait_for_recovery([machine.name for machine in started], round_count=2)
        replicas.start_replica(absent.name)

    check_scenario(inject_faults, 1)
