"""One damaged or hung disk does not stop a healthy majority, and is repaired from it."""

import asyncio
import itertools
import re
import time

import pytest

from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.archive import ARCHIVE_DIRECTORY_NAME
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.commit_log import COMMIT_FILE_NAME, read_commits
from fallowmere.replication.disk import STALL_SECONDS
from fallowmere.replication.reports import Phase
from tests.simulation.consensus import check_scenario
from tests.simulation.history_faults import PERMANENT_SECONDS
from tests.simulation.scenario_steps import (
    get_machines,
    get_status,
    restart_replicas,
    stop_replicas,
    stop_with_newest_leader,
    wait_until,
)


def test_damaged_blob_of_an_unacknowledged_round_does_not_block_the_majority():
    async def inject_faults(replicas, workload, _):
        leader, record = await stop_with_newest_leader(replicas, workload)
        (leader.state_directory / BLOB_DIRECTORY_NAME / record.state).write_bytes(b"damaged")
        await restart_replicas(replicas)

    check_scenario(inject_faults)


def test_override_recovers_from_a_damaged_seed_without_the_third_replica():
    async def inject_faults(replicas, workload, _):
        leader, record = await stop_with_newest_leader(replicas, workload)
        (leader.state_directory / BLOB_DIRECTORY_NAME / record.state).write_bytes(b"damaged")
        # The follower that stays away must not be the only one with an acknowledged write.
        states = {
            name: machine.storage.state
            for name, machine in replicas.machines.items()
            if machine is not leader
        }
        absent_name, other_name = sorted(
            states, key=lambda name: (states[name].watermark, states[name].has_staged_write)
        )
        for name in (leader.name, other_name):
            replicas.start_replica(name, force_recovery=True)
        await workload.wait_for_recovery([leader.name, other_name], round_count=2)
        replicas.start_replica(absent_name)

    check_scenario(inject_faults)


def test_committed_round_without_an_intact_copy_is_given_up_only_with_its_directory():
    async def inject_faults(replicas, workload, _):
        # The latest round must build on the damaged one.
        workload.snapshot_rate = 0.0
        await workload.wait_for_recovery(round_count=3)
        damaged, lagging, absent = get_machines(replicas)
        await replicas.kill_replica(lagging.name)
        await workload.wait_for_recovery([damaged.name, absent.name], round_count=4)
        await stop_replicas(replicas)
        records, kept_records = (read_commits(item.state_directory)[0] for item in (damaged, lagging))
        (damaged.state_directory / BLOB_DIRECTORY_NAME / records[-2].state).write_bytes(b"damaged")
        replicas.start_replica(damaged.name, force_recovery=True)
        replicas.start_replica(lagging.name, force_recovery=True)
        await asyncio.sleep(30.0)
        assert records[-2].state in get_status(damaged).wait_reason
        assert read_commits(damaged.state_directory)[0] == records

        await replicas.kill_replica(damaged.name)
        damaged.restore_relative_files({})
        workload.abandon_history()
        workload.foreign_names.add(absent.name)
        replicas.start_replica(damaged.name, force_recovery=True)
        await workload.wait_for_recovery(round_count=len(records) + 2)
        assert read_commits(damaged.state_directory)[0][: len(kept_records)] == kept_records
        replicas.start_replica(absent.name)
        await workload.wait_for_recovery(list(replicas.machines))

    check_scenario(inject_faults)


def test_record_that_peers_have_only_in_their_mirrors_does_not_block_the_majority():
    async def inject_faults(replicas, workload, _):
        leader, record = await stop_with_newest_leader(replicas, workload)
        for machine in replicas.machines.values():
            path = machine.state_directory / COMMIT_FILE_NAME
            record_count = 2 if machine is leader else record.round - 1
            path.write_bytes(b"".join(path.read_bytes().splitlines(keepends=True)[:record_count]))
        await restart_replicas(replicas)

    check_scenario(inject_faults)


@pytest.mark.parametrize("phase", [Phase.WAITING, Phase.SEEDING])
def test_hung_disk_of_the_newest_replica_does_not_block_the_majority(phase):
    async def inject_faults(replicas, workload, _):
        seed, _ = await stop_with_newest_leader(replicas, workload)
        await restart_replicas(replicas)
        await wait_until(lambda: seed.replica._components and get_status(seed).report.phase is phase, 0.0005)
        disk_seconds, seed.disk_seconds = seed.disk_seconds, 1e6
        await asyncio.sleep(STALL_SECONDS)
        # `Disk` times its threads on the real clock.
        seed.storage._disk._start_times[0] = time.monotonic() - STALL_SECONDS
        await workload.wait_for_recovery([name for name in replicas.machines if name != seed.name])
        seed.disk_seconds = disk_seconds
        await replicas.kill_replica(seed.name)
        replicas.start_replica(seed.name)

    check_scenario(inject_faults)


@pytest.mark.parametrize("field", [b'"format_version":', b'"epoch":'])
def test_record_with_a_damaged_digit_is_fetched_again(field):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        await stop_replicas(replicas)
        path = replicas.machines["replica-0"].state_directory / COMMIT_FILE_NAME
        content = path.read_bytes()
        path.write_bytes(re.sub(field + rb"\d", field + b"7", content, count=1))
        await restart_replicas(replicas)
        await workload.wait_for_recovery()
        assert path.read_bytes().startswith(content)
        assert not path.with_name(ARCHIVE_DIRECTORY_NAME).exists()

    check_scenario(inject_faults)


def test_seed_does_not_serve_without_a_blob_whose_only_holder_has_become_unreachable():
    async def inject_faults(replicas, workload, _):
        workload.has_whole_states = True
        seed, _ = await stop_with_newest_leader(replicas, workload)
        holder, other = (machine for machine in replicas.machines.values() if machine is not seed)
        digest = read_commits(seed.state_directory)[0][1].state
        for machine in (seed, other):
            (machine.state_directory / BLOB_DIRECTORY_NAME / digest).replace(
                holder.state_directory / BLOB_DIRECTORY_NAME / digest
            )
        seed.witness_path.unlink()
        await restart_replicas(replicas)
        await wait_until(lambda: seed.name in replicas.etcd.running)
        replicas.etcd.pause_member(seed.name, 0.6)
        await asyncio.sleep(0.1)
        await replicas.kill_replica(holder.name)
        await asyncio.sleep(5.0)
        assert get_status(seed).report.phase is not Phase.SERVING
        assert holder.name in get_status(seed).wait_reason
        replicas.start_replica(holder.name)
        await wait_until(lambda: get_status(seed).report.phase is Phase.SERVING)
        assert digest in seed.storage.blobs.digests

    check_scenario(inject_faults)


@pytest.mark.parametrize("has_rebooted", [False, True])
def test_seed_that_lacks_an_old_blob_and_a_link_does_not_block_the_majority(has_rebooted):
    async def inject_faults(replicas, workload, rng):
        workload.has_whole_states = True
        seed, _ = await stop_with_newest_leader(replicas, workload)
        digest = read_commits(seed.state_directory)[0][1].state
        for machine in replicas.machines.values() if has_rebooted else [seed]:
            (machine.state_directory / BLOB_DIRECTORY_NAME / digest).unlink(missing_ok=True)
        if has_rebooted:
            seed.witness_path.unlink()
        await restart_replicas(replicas)
        if has_rebooted:
            await wait_until(lambda: seed.name in replicas.etcd.running)
            await asyncio.sleep(0.1)
            replicas.etcd.pause_member(seed.name, 0.5)
        other_name = rng.choice([name for name in replicas.machines if name != seed.name])
        for direction in itertools.permutations((seed.name, other_name)):
            replicas.links.block_link(*direction, PERMANENT_SECONDS)
        workload.needs_all_replicas = False

    check_scenario(inject_faults)


def test_blobs_that_an_earlier_retention_pruned_do_not_count_as_missing():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=10)
        await asyncio.sleep(2.0)
        replicas.retention = RetentionSettings(checkpoint_interval=2)
        await restart_replicas(replicas)
        await workload.wait_for_recovery()
        await asyncio.sleep(3.0)
        for machine in replicas.machines.values():
            assert set(machine.storage.log.retained_blobs) - set(machine.storage.blobs.digests)
            assert get_status(machine).missing_blob_count == 0

    check_scenario(inject_faults)
