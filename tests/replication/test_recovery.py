"""Faults in real replica processes. Each test ends by checking that nothing acknowledged was lost."""

import asyncio
import os
import signal
import time

from fallowmere.replication.commit_log import COMMIT_FILE_NAME, read_commits
from tests.support.processes import is_alive
from tests.support.replica_cluster import run_cluster
from tests.support.replica_faults import inject_random_faults


async def assert_held_back(cluster, names, expected_reason):
    """Assert that the gate holds `names` back, and that nothing is committed or served meanwhile."""
    await cluster.wait_until(
        lambda: all(expected_reason in (cluster.get_status(name)["wait_reason"] or "") for name in names)
    )
    start_time = time.monotonic()
    await asyncio.sleep(1.5)
    assert cluster.select_lines("write", start_time) == cluster.select_lines("takeover", start_time) == []
    assert [cluster.get_status(name)["round"] for name in names] == [-1] * len(names)


async def test_leader_is_replaced_when_killed_or_paused(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        name = cluster.get_leader()
        etcd_process = cluster.get_etcd_process(name)
        cluster.processes.pop(name).kill()
        await cluster.wait_for_commits()
        assert not is_alive(etcd_process)
        await cluster.start(name)
        await cluster.wait_until_caught_up(name)

        name = cluster.get_leader()
        cluster.pause(name, with_etcd=False)
        await cluster.wait_until(lambda: cluster.get_leader() != name)
        epoch = (await cluster.wait_for_commits())["epoch"]
        cluster.resume(name)
        await cluster.wait_until_caught_up(name)
        assert (await cluster.wait_for_commits())["epoch"] == epoch
    cluster.check_history()


async def test_rolled_back_replica_and_lagging_replica_wait_for_the_only_intact_copy(tmp_path):
    """A and B acknowledge writes without C. A stops, and B returns with an old disk, then with none."""
    async with run_cluster(tmp_path) as cluster:
        for damage_disk in (cluster.roll_back, cluster.wipe):
            intact = cluster.get_leader()
            damaged, lagging = cluster.get_followers()
            cluster.pause(damaged)
            cluster.back_up(damaged)
            cluster.resume(damaged)
            await cluster.kill(lagging)
            await cluster.wait_for_commits(5)
            await cluster.kill(intact, damaged)
            damage_disk(damaged)
            await cluster.start(damaged, lagging)
            await assert_held_back(cluster, [damaged, lagging], f"waiting for {intact}")
            await cluster.start(intact)
            await cluster.wait_until_caught_up(*cluster.names)
    cluster.check_history()


async def test_history_survives_the_replacement_of_every_disk_in_turn(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        for name in cluster.names:
            await cluster.kill(name)
            cluster.wipe(name)
            await cluster.start(name)
            await cluster.wait_until_caught_up(name)
    cluster.check_history()
    assert all(len(read_commits(cluster.get_state_directory(name))[0]) > 3 for name in cluster.names)


async def test_damaged_files_are_repaired_after_all_replicas_crash(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        await cluster.wait_for_commits(5)
        await cluster.kill(*cluster.names)
        first, second, _ = map(cluster.get_state_directory, cluster.names)
        log = (first / "commits.jsonl").read_bytes()
        (first / "commits.jsonl").write_bytes(log.replace(b'"quorum":1', b'"quorum":2', 1))
        (second / "mirror.sqlite-wal").unlink()
        (second / "mirror.sqlite").write_bytes(b"garbage" * 1000)
        for path in (second / "blobs").iterdir():
            path.write_bytes(b"garbage")
        await cluster.start(*cluster.names)
        await cluster.wait_until_caught_up(*cluster.names)
    cluster.check_history()


async def test_crashed_etcd_is_restarted_even_without_the_third_replica(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        first, second, third = cluster.names
        cluster.get_etcd_process(first).kill()
        await cluster.wait_until_caught_up(first)
        await cluster.kill(third)
        cluster.get_etcd_process(second).kill()
        await cluster.wait_until_caught_up(first, second)
    cluster.check_history()


async def test_restarted_process_continues_without_the_third_replica(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        gone, *others = cluster.names
        await cluster.kill(gone)
        for names in (others[:1], others):
            await cluster.kill(*names)
            await cluster.start(*names)
            await cluster.wait_until_caught_up(*others)
    cluster.check_history()


async def test_override_recovers_without_a_replica_that_is_gone(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        survivor = cluster.get_leader()
        restarted, gone = cluster.get_followers()
        await cluster.kill(gone, restarted)
        cluster.reboot_machines(restarted)
        await cluster.start(restarted)
        await assert_held_back(cluster, [restarted], f"waiting for {gone}")
        await cluster.kill(restarted)
        await cluster.start(restarted, force_recovery=True)
        await cluster.wait_until_caught_up(survivor, restarted)
    cluster.check_history()


async def test_replica_discards_the_rounds_that_an_override_abandoned(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        returning = cluster.get_leader()
        wiped, lagging = cluster.get_followers()
        await cluster.kill(lagging)
        await cluster.wait_for_commits(5)
        await cluster.kill(returning, wiped)
        lost_record = read_commits(cluster.get_state_directory(returning))[0][-1]
        cluster.wipe(wiped)
        await cluster.start(wiped, lagging, force_recovery=True)
        await cluster.wait_for_commits()
        await cluster.start(returning)
        await cluster.wait_until_caught_up(*cluster.names)
    logs = [read_commits(cluster.get_state_directory(name))[0] for name in cluster.names]
    common_length = min(map(len, logs))
    assert logs[0][:common_length] == logs[1][:common_length] == logs[2][:common_length]
    assert lost_record not in logs[0]
    assert lost_record.state in (cluster.get_state_directory(returning) / "commits.discarded").read_text()


async def test_full_disk_stops_only_that_replica(tmp_path):
    async with run_cluster(tmp_path, blob_size=300_000, max_file_size=200_000) as cluster:
        name = cluster.get_leader()
        etcd_process = cluster.get_etcd_process(name)
        cluster.processes[name].send_signal(signal.SIGUSR1)
        assert await cluster.processes.pop(name).wait() == 1
        assert not etcd_process.is_running()
        await cluster.wait_for_commits()
        (error,) = cluster.select_lines("error")
        assert f"storage failure in {cluster.get_state_directory(name)}" in error["message"]
        await cluster.start(name)
        await cluster.wait_until_caught_up(name)
        for process in cluster.processes.values():
            process.terminate()
        assert [await process.wait() for process in cluster.processes.values()] == [0, 0, 0]
    cluster.check_history()


async def test_five_replicas_survive_two_wiped_disks(tmp_path):
    async with run_cluster(tmp_path, 5) as cluster:
        names = [cluster.get_leader(), cluster.get_followers()[0]]
        await cluster.kill(*names)
        await cluster.wait_for_commits()
        for name in names:
            cluster.wipe(name)
        await cluster.start(*names)
        await cluster.wait_until_caught_up(*cluster.names)
    cluster.check_history()


async def test_seeded_faults_lose_no_acknowledged_write(tmp_path):
    async with run_cluster(tmp_path) as cluster:
        await inject_random_faults(cluster, seed=1, fault_count=12)
    cluster.check_history()


async def test_five_replicas_commit_while_one_is_down_and_the_leader_reboots(tmp_path):
    async with run_cluster(tmp_path, 5, pause_seconds=0.0) as cluster:
        await cluster.kill(cluster.get_followers()[0])
        await cluster.wait_for_commits(5)
        name = cluster.get_leader()
        await cluster.kill(name)
        cluster.reboot_machines(name)
        # The last line of the log is not synchronized before the next write.
        path = cluster.get_state_directory(name) / COMMIT_FILE_NAME
        os.truncate(path, path.stat().st_size - 10)
        await cluster.wait_for_commits()
        await cluster.start(name)
        await cluster.wait_until_caught_up(*cluster.processes)
    cluster.check_history()
