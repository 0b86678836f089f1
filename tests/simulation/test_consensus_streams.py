"""Concurrent masked runs lose nothing and release one sum for each round, and planted bugs are caught."""

import asyncio
from contextlib import ExitStack
from unittest import mock

import pytest

from fallowmere.concurrency import get_loop_time
from fallowmere.coordinator.masking import store
from tests.simulation.consensus import check_scenario, run_consensus_schedule
from tests.simulation.consensus_streams import StreamWorkload
from tests.simulation.history_faults import (
    ArchiveScript,
    CorruptedArchivesScript,
    DownAndRebootScript,
    ExpiryScript,
    ReplacedDisksScript,
    RestoredStreamScript,
    StreamScript,
    UnorderedSealScript,
)
from tests.simulation.scenario_steps import get_machines, restart_replicas, wait_until
from tests.simulation.test_consensus_bugs import mutate
from tests.support.mutation import Mutation

MAX_PLANTED_SCHEDULE_COUNT = 100
MASKING = "fallowmere.coordinator.masking"
# Each bug, with the schedules and the property that it must violate.
PLANTED_BUGS = {
    "new_leader_ignores_stored_seal": (
        (StreamScript, "one_sum"),
        Mutation(
            f"{MASKING}.epoch_masking:EpochMasking.create_round",
            "store.decode_seal(self._entries, head.run_id)",
            "None",
        ),
    ),
    "release_before_acknowledgement": (
        (UnorderedSealScript, "one_sum"),
        mutate(
            "leadership:Leadership._write_changes",
            "return await self._wait_for_majority(*await self._propose_write(changes, {}, None))",
            "self._start_task(self._propose_write(changes, {}, None)); return self._peers.replica_names",
        ),
        Mutation(f"{MASKING}.holder:LocalHolder.release_masks", "is_mirrored=True", "is_mirrored=False"),
    ),
    "restore_keeps_history_id": (
        (RestoredStreamScript, "one_sum"),
        mutate("sync.history:History.export_mirror", "not is_continuous", "False"),
    ),
    "commit_keeps_envelopes": (
        (StreamScript, "envelopes_deleted"),
        Mutation(
            f"{MASKING}.epoch_masking:EpochMasking.prepare_commit",
            "self._list_keys(record.run_id)",
            "self._list_keys(record.run_id) * (record.model is None)",
        ),
    ),
    "catch_up_omits_other_streams": (
        (StreamScript, "majority"),
        mutate(
            "log.index:LogIndex.list_dependencies",
            "self.open_streams | {entry.stream}",
            "{entry.stream}",
        ),
        mutate("sync.blobs:Blobs._list_skipped", "mirrored_index + 1, index", "0, 0"),
    ),
    "finished_run_expires_at_once": (
        (ExpiryScript, "finished_runs"),
        mutate(
            "log.index:LogIndex._expire_stream",
            "self.expiries.final_rounds.get(stream)",
            "None if stream in self.open_streams else self.get_head_round(stream)",
        ),
    ),
    "archive_check_omits_records": (
        (ArchiveScript, "archive"),
        mutate("sync.archive_check:ArchiveCheck.verify_files", "self._damaged_indexes.append", "_ = "),
    ),
    "replaced_disk_serves_without_archive": (
        (ReplacedDisksScript, "archive"),
        mutate("sync.blobs:Blobs.restore_retained_blobs", "(restore_blob, digests)", "(restore_blob, [])"),
    ),
    "corrupted_disk_serves_unverified": (
        (CorruptedArchivesScript, "archive"),
        mutate("sync.blobs:Blobs.verify_files", "(verify_file, digests)", "(verify_file, digests[::2])"),
    ),
    "snapshot_of_another_stream": (
        (StreamScript, "exact_state"),
        mutate(
            "log.index:LogIndex.list_state_chain",
            "chain[::-1]",
            "list(range(chain[-1], index + 1)) if chain else []",
        ),
    ),
}


class FullRestoreScript(RestoredStreamScript):
    kinds = ("full_restore",)


class OverrideScript(RestoredStreamScript):
    kinds = ("override",)


@pytest.mark.parametrize(
    ("script_type", "schedule_count", "expected_coverage"),
    [
        (UnorderedSealScript, 2, {"takeover"}),
        (StreamScript, 20, {"wipe", "rollback", "completed_seal", "ended_run"}),
        (ArchiveScript, 4, {"damaged_record", "damaged_blob"}),
        (ReplacedDisksScript, 4, {"replaced_disk"}),
        (CorruptedArchivesScript, 3, {"corrupted_archive"}),
        (ExpiryScript, 3, {"ended_run"}),
        (DownAndRebootScript, 3, {"torn_log"}),
        (RestoredStreamScript, 6, {"skipped_round"}),
        (FullRestoreScript, 2, {"full_restore", "skipped_round"}),
        (OverrideScript, 2, {"override", "skipped_round"}),
    ],
)
def test_schedules_violate_no_property(script_type, schedule_count, expected_coverage):
    outcomes = [run_consensus_schedule(seed, script_type) for seed in range(schedule_count)]
    assert {seed: outcome.violations for seed, outcome in enumerate(outcomes) if outcome.violations} == {}
    assert {name for outcome in outcomes for name in outcome.coverage} >= expected_coverage


def test_late_answer_of_a_peer_does_not_let_a_corrupted_disk_serve_unverified():
    assert run_consensus_schedule(200_025, CorruptedArchivesScript).violations == {}


@pytest.mark.parametrize("bug", PLANTED_BUGS)
def test_planted_bug_is_caught(bug):
    (script_type, property_name), *mutations = PLANTED_BUGS[bug]
    with ExitStack() as stack:
        for mutation in mutations:
            stack.enter_context(mutation.apply())
        outcomes = (run_consensus_schedule(seed, script_type) for seed in range(MAX_PLANTED_SCHEDULE_COUNT))
        assert any(property_name in outcome.violations for outcome in outcomes)


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_no_round_is_skipped_for_a_dead_minority_or_for_restarted_processes(replica_count):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        machines = get_machines(replicas)
        for machine in machines[: replica_count // 2]:
            await replicas.kill_replica(machine.name)
        await workload.wait_for_recovery(
            [item.name for item in machines[replica_count // 2 :]], round_count=6
        )
        for machine in machines:
            replicas.start_replica(machine.name)
        await workload.wait_for_recovery()
        await restart_replicas(replicas)
        await workload.wait_for_recovery(round_count=6)
        assert workload.skip_reasons == []

    check_scenario(inject_faults, 2, replica_count, StreamWorkload)


@pytest.mark.parametrize(("has_rebooted", "restart_count"), [(False, 2), (False, 3), (True, 2)])
def test_old_disk_skips_a_round_only_if_a_second_machine_has_rebooted(has_rebooted, restart_count):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=2)
        leader, follower, _ = machines = get_machines(replicas)
        backup = follower.read_files()
        await workload.wait_for_recovery(round_count=4)
        replicas.kill_replica(leader.name, loses_power=has_rebooted)
        await asyncio.gather(*(replicas.kill_replica(item.name) for item in machines[:restart_count]))
        workload.damaged_names.add(follower.name)
        follower.restore_files(backup)
        for machine in machines:
            replicas.start_replica(machine.name)
        await workload.wait_for_recovery(round_count=8)
        assert bool(workload.skip_reasons) == has_rebooted

    check_scenario(inject_faults, 3, 3, StreamWorkload)


@pytest.mark.parametrize("replica_count", [1, 3])
def test_own_backups_that_are_restored_without_a_reboot_give_no_round_a_second_sum(replica_count):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        workload.is_paused = True
        await asyncio.sleep(2.0)
        backups = {machine: machine.read_files() for machine in get_machines(replicas)}
        coverage = workload.outcome.coverage
        release_count, workload.is_paused = coverage["release"], False
        await wait_until(lambda: coverage["release"] > release_count, 0.0001)
        await asyncio.gather(*(replicas.kill_replica(machine.name) for machine in backups))
        for machine, backup in backups.items():
            machine.restore_files(backup)
            replicas.start_replica(machine.name)
        await workload.wait_for_recovery(round_count=8)
        assert (len(workload.skip_reasons), workload.retry_count) == (2, 0)

    check_scenario(inject_faults, 2, replica_count, StreamWorkload)


@pytest.mark.parametrize(("replaced_count", "cause"), [(1, "replaced"), (2, "lost"), (3, "lost")])
def test_secret_is_abandoned_once_any_of_its_keys_is_replaced(replaced_count, cause):
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        # Both runs then have an open round without a seal.
        workload.is_paused = True
        await asyncio.sleep(2.0)
        for machine in get_machines(replicas)[:replaced_count]:
            workload.key_versions[machine.name] += 1
        await restart_replicas(replicas)
        workload.is_paused = False
        await workload.wait_for_recovery(round_count=8)
        assert len(workload.skip_reasons) == 2
        assert all(f"{cause} or invalid" in reason for reason in workload.skip_reasons)

    check_scenario(inject_faults, 2, 3, StreamWorkload)


def test_round_is_skipped_if_its_holders_are_no_majority_of_the_running_replicas():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        workload.is_paused = True
        await asyncio.sleep(2.0)
        leader, rekeyed, dead = get_machines(replicas)
        workload.key_versions[rekeyed.name] += 1
        await replicas.kill_replica(rekeyed.name)
        replicas.start_replica(rekeyed.name)
        await asyncio.sleep(4.0)
        await replicas.kill_replica(dead.name)
        workload.is_paused = False
        await workload.wait_for_recovery([leader.name, rekeyed.name], round_count=8)
        assert len(workload.skip_reasons) == 2
        replicas.start_replica(dead.name)

    check_scenario(inject_faults, 2, 3, StreamWorkload)


@pytest.mark.parametrize("part_bytes", [1000, store.SEAL_PART_BYTES])
def test_new_leader_completes_a_stored_seal(monkeypatch, part_bytes):
    monkeypatch.setattr(store, "SEAL_PART_BYTES", part_bytes)

    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        coverage, leader = workload.outcome.coverage, get_machines(replicas)[0]
        workload.is_paused = True
        await asyncio.sleep(2.0)
        release_count, workload.is_paused = coverage["release"], False
        await wait_until(lambda: coverage["release"] > release_count, 0.0001)
        await replicas.kill_replica(leader.name)
        await wait_until(lambda: coverage["completed_seal"])
        replicas.start_replica(leader.name)
        assert workload.skip_reasons == []

    check_scenario(inject_faults, 2, 3, StreamWorkload)


def test_follower_with_a_slow_disk_delays_no_round_and_has_no_backlog_afterwards():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=4)
        slow, first_index = get_machines(replicas)[-1], workload.last_round
        slow.disk_seconds = 2.0
        await asyncio.sleep(6.0)
        slow.disk_seconds = 0.003
        assert workload.last_round > first_index + 10 and workload.skip_reasons == []
        await asyncio.sleep(6.0)
        assert slow.storage.log.tail.index >= workload.last_round - 2

    check_scenario(inject_faults, 2, 3, StreamWorkload)


async def stop_with_seal(replicas, workload, is_mirrored, before_stop=None, before_seal=None):
    """Cut the power of all replicas before any commit of a seal. Unless `is_mirrored`, it is only staged."""
    await workload.wait_for_recovery(round_count=4)
    workload.is_paused = True
    await asyncio.sleep(2.0)
    if before_seal:
        await before_seal()
    if not is_mirrored:
        replicas.etcd.watches_held_until = get_loop_time() + 5.0
    with mock.patch.object(workload, "_commit_masked", lambda *_, **__: asyncio.Event().wait()):
        workload.is_paused = False
        await asyncio.sleep(1.0)
        if before_stop:
            await before_stop()
        await asyncio.gather(*(replicas.kill_replica(name, loses_power=True) for name in replicas.machines))


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_seals_are_completed_after_a_reboot_of_all_replicas(replica_count):
    async def inject_faults(replicas, workload, _):
        await stop_with_seal(replicas, workload, is_mirrored=True)
        await restart_replicas(replicas)
        await workload.wait_for_recovery(round_count=4)
        assert workload.outcome.coverage["completed_seal"] and not workload.skip_reasons

    check_scenario(inject_faults, 2, replica_count, StreamWorkload)


@pytest.mark.parametrize("doubt", ["only_staged", "copies_of_one_disk"])
def test_seal_that_another_may_have_replaced_is_not_completed_in_a_new_history(doubt):
    async def inject_faults(replicas, workload, _):
        await stop_with_seal(replicas, workload, is_mirrored=doubt != "only_staged")
        backup = next(iter(replicas.machines.values())).read_relative_files()
        await restart_replicas(replicas, backup if doubt == "copies_of_one_disk" else None)
        await workload.wait_for_recovery(round_count=4)
        assert workload.skip_reasons and not workload.outcome.coverage["completed_seal"]

    check_scenario(inject_faults, 2, 3, StreamWorkload)


@pytest.mark.parametrize("replica_count", [1, 3, 5])
def test_reboot_while_a_seal_is_only_staged_retries_its_round(replica_count):
    async def inject_faults(replicas, workload, _):
        release_counts = []

        async def count_releases():
            await asyncio.sleep(0)
            release_counts.append(workload.outcome.coverage["release"])

        await stop_with_seal(replicas, workload, False, count_releases, count_releases)
        assert release_counts[0] == release_counts[1]
        await restart_replicas(replicas)
        await workload.wait_for_recovery(round_count=4)
        assert workload.retry_count == len(workload.skip_reasons) > 0

    check_scenario(inject_faults, 1, replica_count, StreamWorkload)


def test_seal_is_completed_although_the_followers_lack_a_later_write():
    async def inject_faults(replicas, workload, _):
        async def write_without_followers():
            leader, *followers = get_machines(replicas)
            for machine in followers:
                machine.disk_seconds = 1.0
            leader.process.spawn(leader.replica._components.campaign.leadership.write({"later": b""}))
            await asyncio.sleep(0.2)
            for machine in followers:
                machine.disk_seconds = leader.disk_seconds

        await stop_with_seal(replicas, workload, is_mirrored=True, before_stop=write_without_followers)
        await restart_replicas(replicas)
        await workload.wait_for_recovery(round_count=4)
        assert workload.outcome.coverage["completed_seal"] and not workload.skip_reasons

    check_scenario(inject_faults, 2, 3, StreamWorkload)
