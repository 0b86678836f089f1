"""Consensus schedules with whole-state commits, with abandoned histories, and with faults that never heal."""

import asyncio
import itertools
from contextlib import contextmanager
from functools import partial
from unittest import mock

from msgspec.structs import replace

from fallowmere.concurrency import get_loop_time
from fallowmere.replication import checkpoints
from fallowmere.replication.archive import ARCHIVE_DIRECTORY_NAME
from fallowmere.replication.blob_store import BLOB_DIRECTORY_NAME
from fallowmere.replication.commit_log import COMMIT_FILE_NAME, read_commits
from fallowmere.replication.log import index as log_index
from fallowmere.replication.state_chain import read_stored_blob
from fallowmere.replication.stored_history import read_stored_history
from fallowmere.replication.sync import archive_check, blobs
from tests.simulation.consensus_faults import FaultScript
from tests.simulation.consensus_streams import StreamWorkload
from tests.simulation.scenario_steps import restart_replicas, wait_until

PERMANENT_SECONDS = 1e6
HARMLESS_FAULTS = ("crash", "crash_of_all", "member_crash", "pause", "partition", "lagging_watches")


class LostStagedWriteScript(FaultScript):
    """Repeats the one fault in which a staged write is lost before etcd accepts it."""

    fault_names = ("data_loss_during_proposal",)


class SecondCopyScript(FaultScript):
    """Repeats the one fault in which a disk that holds one of a write's two copies is lost or rolled back."""

    fault_names = ("loss_of_second_copy",)


class StagedOnlyScript(FaultScript):
    """All replicas crash when an acknowledged write is staged, and in no mirror."""

    async def inject_faults(self):
        await self._workload.wait_for_recovery()
        self._replicas.etcd.watches_held_until = get_loop_time() + 1.0
        await self._wait_for_acknowledgement()
        await self._restart_replicas(self._names)


class WatchGapScript(FaultScript):
    """The watch of a follower with a slow disk omits events, and then the leadership passes around."""

    async def inject_faults(self):
        self._replicas.etcd.watch_gap_rate = 0.5
        await self._workload.wait_for_recovery()
        for _ in range(3):
            await self._inject_slow_disk()
            await self._workload.wait_for_recovery()
            if name := self._replicas.find_leader():
                self._replicas.machines[name].replica._components.campaign.leadership.resign("a fault")


class WholeStateScript(FaultScript):
    """Every round is a small whole state, and watches deliver several rounds in one batch."""

    async def inject_faults(self):
        self._workload.has_whole_states = self._replicas.etcd.batches_held_watches = True
        observer = asyncio.create_task(self._workload.observe_permanent_states())
        await self._workload.wait_for_recovery()
        await self._inject_lagging_watches()
        await super().inject_faults()
        observer.cancel()


class AbandonedHistoryScript(FaultScript):
    """The operator abandons a history. Later, a minority of the replicas returns with its directories."""

    fault_names = HARMLESS_FAULTS

    kinds = ("next_run", "full_restore", "override")

    async def inject_faults(self):
        rng, workload = self._rng, self._workload
        self._replicas.links.long_delay_rate = 0.0
        await workload.wait_for_recovery()
        kind = rng.choice(self.kinds)
        source = self._replicas.machines[rng.choice(self._names)]
        # Only a complete replica may be backed up. A lagging one can lack the states of a finished run.
        workload.is_paused = True
        await wait_until(partial(_is_complete, source))
        backup = {} if kind == "next_run" else source.read_relative_files()
        workload.is_paused = rng.random() < 0.3
        for _ in range(rng.randint(0, 3)):
            await self._restart_replicas(self._names)
            await asyncio.sleep(4.0)
        await asyncio.gather(*map(self._replicas.kill_replica, self._names))
        returning_names = rng.sample(self._names, rng.randint(1, len(self._names) // 2))
        directories = {name: self._replicas.machines[name].read_relative_files() for name in returning_names}
        workload.outcome.coverage[kind] += 1
        await self._start_next_history(backup, returning_names if kind == "override" else [])

        workload.foreign_names.update(returning_names)
        contents = {}
        for name in returning_names:
            await self._replicas.kill_replica(name)
            self._replicas.machines[name].restore_relative_files(directories[name])
            contents[name] = _read_rounds(self._replicas.machines[name].state_directory)
        if rng.random() < 0.5:
            await self._restart_replicas(self._names)
        for name in returning_names:
            self._replicas.start_replica(name)
        await asyncio.sleep(rng.uniform(0.0, 3.0))
        await super().inject_faults()
        await workload.wait_for_recovery()
        if kind == "override":
            await workload.wait_for_recovery(self._names)
        await asyncio.sleep(2.0)
        for name in returning_names:
            self._check_rounds_kept(name, *contents[name])

    async def _start_next_history(self, backup, absent_names):
        self._workload.abandon_history()
        self._workload.is_paused = False
        self._workload.foreign_names.update(absent_names)
        for name in self._names:
            if name not in absent_names:
                self._replicas.machines[name].restore_relative_files(backup)
                self._replicas.start_replica(name, force_recovery=bool(absent_names))
        await self._workload.wait_for_recovery()
        # A restored round is served at once. The history has a majority only when an epoch has begun in it.
        await wait_until(self._workload.has_had_leader)
        await asyncio.sleep(self._rng.uniform(0.0, 3.0))

    def _check_rounds_kept(self, name, records, states):
        directory = self._replicas.machines[name].state_directory
        copies = map(_read_rounds, (directory, *(directory / ARCHIVE_DIRECTORY_NAME).glob("*")))
        is_kept = any(log[: len(records)] == records and states <= stored for log, stored in copies)
        self._workload.check_property("abandoned_data", is_kept, f"{name} deleted its abandoned rounds")


def _read_rounds(directory):
    """Return the logged records of a state directory, and those of their states that have files."""
    records, _ = read_commits(directory)
    states = (record.state for record in records)
    return records, {state for state in states if (directory / BLOB_DIRECTORY_NAME / state).exists()}


class PermanentLinkFaultScript(FaultScript):
    """One link is cut or delayed for good, and one replica's process restarts before or after that."""

    async def inject_faults(self):
        rng, links = self._rng, self._replicas.links
        links.long_delay_rate = 0.0
        await self._workload.wait_for_recovery()
        await asyncio.sleep(1.0)
        kind = rng.choice(("one_way_cut", "two_way_cut", "short_delay", "long_delay"))
        pair, restarted_name = rng.sample(self._names, 2), rng.choice(self._names)
        if rng.random() < 0.5:
            await self._replicas.kill_replica(restarted_name)
            await asyncio.sleep(rng.uniform(0.0, 2.0))
        if kind.endswith("delay"):
            links.round_trips[frozenset(pair)] = 1.0 if kind == "short_delay" else 4.0
        for direction in (
            itertools.permutations(pair) if kind == "two_way_cut" else [pair] * kind.endswith("cut")
        ):
            links.block_link(*direction, PERMANENT_SECONDS)
        await asyncio.sleep(rng.uniform(0.0, 6.0))
        await self._replicas.kill_replica(restarted_name)
        await asyncio.sleep(rng.uniform(0.0, 2.0))
        self._replicas.start_replica(restarted_name)
        self._workload.outcome.coverage[kind] += 1
        self._workload.needs_all_replicas = False
        for _ in range(3):
            await self._workload.wait_for_recovery()
            await asyncio.sleep(5.0)


class StreamScript(FaultScript):
    """The mixed faults, while several masked runs commit, end and begin."""

    workload_type = StreamWorkload


class UnorderedSealScript(StreamScript):
    """Leaders die while the replicas have staged a write that etcd never orders."""

    async def inject_faults(self):
        for _ in range(4):
            await self._workload.wait_for_recovery(round_count=2)
            await asyncio.sleep(self._rng.random() * 0.3)
            self._replicas.etcd.swaps_lost_until = get_loop_time() + 1.0
            await asyncio.sleep(0.9)
            if name := self._replicas.find_leader():
                await self._replicas.kill_replica(name)
                await asyncio.sleep(2.0)
                self._replicas.start_replica(name)


class RestoredStreamScript(AbandonedHistoryScript):
    """A restore or an override loses seals whose masks are released."""

    workload_type = StreamWorkload


class ArchiveScript(StreamScript):
    """A start reads few entries. Each disk in turn is damaged or wiped, once every replica is complete."""

    async def inject_faults(self):
        with (
            mock.patch.object(log_index, "ACTIVE_ENTRY_COUNT", 4),
            mock.patch.object(checkpoints, "CHECKPOINT_ENTRY_COUNT", 3),
        ):
            await self._workload.wait_for_recovery(round_count=20)
            await super().inject_faults()
            for name in self._rng.sample(self._names, 3):
                await self._check_archives()
                await self._damage_disk(self._replicas.machines[name])
                self._replicas.start_replica(name)
            await self._check_archives()

    async def _damage_disk(self, machine):
        await self._replicas.kill_replica(machine.name)
        await self._restore_disk(machine.name, machine.read_files() if self._rng.random() < 0.8 else {})
        for kind, paths in (
            ("damaged_record", machine.state_directory.glob(COMMIT_FILE_NAME)),
            ("damaged_blob", machine.state_directory.glob(f"{BLOB_DIRECTORY_NAME}/[!.]*")),
        ):
            for path in sorted(paths):
                content = bytearray(path.read_bytes())
                content[self._rng.randrange(len(content) // 2)] ^= 1
                path.write_bytes(content)
                self._workload.outcome.coverage[kind] += 1

    async def _check_archives(self):
        """Check that a replica which reports a complete copy has every record and every state."""
        await self._workload.wait_for_recovery()
        if self._workload.outcome.violations:
            return
        self._workload.is_paused = True
        for machine in self._replicas.machines.values():
            await wait_until(partial(_is_complete, machine), 0.1)
            records = read_stored_history([machine.state_directory]).records
            lost_indexes = [*range(len(records), machine.storage.log.tail.index + 1)] + [
                record.log_index
                for record in records
                for digest in filter(None, (record.state, record.model))
                if read_stored_blob(machine.state_directory, digest) is None
            ]
            self._workload.check_property(
                "archive", not lost_indexes, f"{machine.name} lacks {lost_indexes} of {len(records)}"
            )
        self._workload.is_paused = False


@contextmanager
def stall_background_repairs():
    """Give all but the latest entries checkpoints. Nothing is repaired after a start, as if it took hours."""
    with (
        mock.patch.object(log_index, "ACTIVE_ENTRY_COUNT", 4),
        mock.patch.object(checkpoints, "CHECKPOINT_ENTRY_COUNT", 3),
        mock.patch.object(blobs, "SCRUB_PAUSE_SECONDS", PERMANENT_SECONDS),
        mock.patch.object(archive_check, "REPAIR_RETRY_SECONDS", PERMANENT_SECONDS),
        mock.patch.object(blobs.Blobs, "_fetch_missing_blobs", lambda _: asyncio.sleep(0)),
    ):
        yield


class ReplacedDisksScript(StreamScript):
    """Each disk in turn is wiped as soon as all replicas serve, and the background repairs stall."""

    async def inject_faults(self):
        with stall_background_repairs():
            await self._workload.wait_for_recovery(round_count=40)
            directories = [machine.state_directory for machine in self._replicas.machines.values()]
            records = read_stored_history(directories).records[:30]
            for name in self._rng.sample(self._names, len(self._names)):
                await self._replicas.kill_replica(name)
                await self._damage_disk(name, records)
                self._replicas.start_replica(name)
                await self._workload.wait_for_recovery()
                for record in records:
                    count = sum(read_stored_blob(path, record.state) is not None for path in directories)
                    self._workload.check_property(
                        "archive",
                        2 * count > len(directories),
                        f"{count} disks have entry {record.log_index}",
                    )

    async def _damage_disk(self, name, old_records):
        await self._restore_disk(name, {})
        self._workload.outcome.coverage["replaced_disk"] += 1


class CorruptedArchivesScript(ReplacedDisksScript):
    """The same, but the disk stays, and the states of its oldest records are corrupted."""

    async def _damage_disk(self, name, old_records):
        directory = self._replicas.machines[name].state_directory / BLOB_DIRECTORY_NAME
        await self._restore_disk(name, self._replicas.machines[name].read_files())
        for record in old_records:
            (directory / record.state).write_bytes(b"corrupt")
        self._workload.outcome.coverage["corrupted_archive"] += 1


class ExpiryScript(StreamScript):
    """The mixed faults, while the states of all but two finished runs are deleted."""

    async def inject_faults(self):
        self._replicas.retention = replace(self._replicas.retention, finished_runs=2)
        await restart_replicas(self._replicas)
        await self._workload.wait_for_recovery(round_count=25)
        await super().inject_faults()


class DownAndRebootScript(StreamScript):
    """One replica of five is down for good, and the others lose power one after another."""

    replica_count = 5

    async def inject_faults(self):
        await self._workload.wait_for_recovery()
        dead_name = self._draw_name()
        names = [name for name in self._names if name != dead_name]
        self._replicas.kill_replica(dead_name)
        for _ in range(3):
            await self._wait_for_acknowledgement()
            name = self._rng.choice([self._replicas.find_leader() or names[0], *names])
            await self._replicas.kill_replica(name, loses_power=True)
            await asyncio.sleep(self._rng.uniform(0.0, 2.0))
            self._replicas.start_replica(name)
            await self._workload.wait_for_recovery(names, round_count=2)
        self._replicas.start_replica(dead_name)


def _is_complete(machine):
    status = machine.replica.get_status()
    return status.report.is_trusted and not (status.unverified_count or status.missing_blob_count)


SCRIPTS = {
    "mixed": FaultScript,
    "lost-staged-write": LostStagedWriteScript,
    "watch-gaps": WatchGapScript,
    "whole-states": WholeStateScript,
    "abandoned-history": AbandonedHistoryScript,
    "streams": StreamScript,
    "restored-streams": RestoredStreamScript,
    "archive": ArchiveScript,
    "replaced-disks": ReplacedDisksScript,
    "corrupted-archives": CorruptedArchivesScript,
    "expiry": ExpiryScript,
    "down-and-reboot": DownAndRebootScript,
    "permanent-link-fault": PermanentLinkFaultScript,
}
