"""The operator of a run service: extensions, rollbacks, reboots and restores, also within a round."""

import asyncio
import copy
from contextlib import suppress

from msgspec.structs import replace

from fallowmere.concurrency import get_loop_time
from fallowmere.errors import InputError
from fallowmere.protocol.records import compute_record_digest
from fallowmere.protocol.settings import RetentionSettings
from fallowmere.replication.leadership import LeadershipLostError
from fallowmere.replication.reports import Phase
from fallowmere.runs.model_changes import change_model
from fallowmere.runs.requests import ConfirmModelChange, PromoteVersion, RollBackVersion
from fallowmere.runs.status import RunEvent, RunStatus
from tests.simulation.operator_faults import OperatorFaultInjector

# These are also injected at every phase of a round.
PHASE_KINDS = (
    *("extend_run", "cancel_run", "pause_run", "reboot_replicas", "restore_replicas", "change_version"),
    *("change_retention", "change_cohort", "revoke_member", "revoke_offline", "rekey_coordinator"),
    "pause_at_takeover",
)
# What a restore sets back in the history. Banks keep their meters and their progress.
_RESTORED_FIELDS = (
    *("commits", "entries", "acceptances", "releases", "reads", "uploads"),
    *("stops", "revocation_times", "sealed_rounds", "quorums", "discarded_secrets"),
)


class ServiceFaultInjector(OperatorFaultInjector):
    """Adds the kinds of fault that need a whole service.

    Attributes:
        lost_runs: The runs of which a restore has lost a round. The operator cancels them.
    """

    def __init__(self, world):
        super().__init__(world)
        self.lost_runs = set()
        self._restore_count = 0
        self._is_restoring = False
        self._command = None

    @property
    def is_idle(self):
        """Whether the faults and the operator's commands are over."""
        is_commanding = self._command is not None and not self._command.done()
        return not (self._is_active() or self._is_restoring or is_commanding)

    async def inject_at_failpoint(self, coordinator, phase, round_number):
        kinds = [kind for kind in PHASE_KINDS if kind in self._scenario.fault_kinds]
        if kinds and self.draw_event(self._scenario.step_fault_rate):
            self._world.history.coverage[f"{(kind := self._rng.choice(kinds))}_at:{phase}"] += 1
            runs = self._list_runs_at(coordinator, round_number) if kind.endswith("_run") else ()
            arguments = [self._rng.choice(runs)] if runs and kind != "extend_run" else []
            self._schedule_call(self._rng.uniform(0, 0.02), getattr(self, kind), *arguments)
            if self._rng.random() < 0.5:
                self._world.history.coverage[f"failover_with:{kind}"] += 1
                inject = self._rng.choice((self.crash_leader, self.pause_leader))
                self._schedule_call(self._rng.uniform(0, 0.04), inject, coordinator)
        return await super().inject_at_failpoint(coordinator, phase, round_number)

    async def inject_after_first_commit(self, coordinator):
        if "pause_run" in self._scenario.fault_kinds and self.draw_event(5 * self._scenario.step_fault_rate):
            for run in self._list_runs_at(coordinator, 0):
                self._schedule_call(0, self.pause_run, run)
            await asyncio.sleep(0.01)

    def _list_runs_at(self, coordinator, round_number):
        if (service := self._world.services.get(coordinator)) is None:
            return []
        rounds = {run: driver.machine.round for run, driver in service.runner.drivers.items()}
        entries = service.store.state.runs.values()
        running = (entry.id for entry in entries if entry.status is RunStatus.RUNNING)
        return [run for run in running if rounds.get(run, 0) == round_number]

    def _request_event(self, run, event):
        """The first attempt leaves at once, so that it arrives in the present phase."""
        super()._request_event(run, event)
        self._world.operator.send_request(run)

    async def inject_at_takeover(self, service):
        for run in sorted(self.lost_runs & service.store.state.runs.keys()):
            if not service.store.state.runs[run].status.has_ended:
                await service.apply_event(run, RunEvent.CANCEL)
        await super().inject_at_takeover(service)

    def cancel_run(self, run=None):
        """Rarely, so that enough runs finish for one to expire."""
        if self._rng.random() < 0.3:
            super().cancel_run(run)

    def change_retention(self):
        self._world.retention = RetentionSettings(finished_runs=self._rng.choice((None, 2, 2, 3)))
        self.crash_leader()

    def extend_run(self):
        policy = self._world.policy
        self._world.policy = replace(policy, round_count=policy.round_count + self._rng.randint(1, 2))
        self.crash_leader()

    def reboot_replicas(self):
        """Only an unfinished recovery or an unacknowledged seal leaves it open whether a seal has a sum."""
        history, machines = self._world.history, self._world.replicas.machines.values()
        phases = {item.replica.get_status().report.phase if item.is_running else None for item in machines}
        committed_rounds = {(record.run_id, record.round) for _, record in history.commits}
        if phases != {Phase.SERVING} or history.unacknowledged_rounds - committed_rounds:
            history.replica_restore_times.append(get_loop_time())
        for name in self._world.coordinator_names:
            self._world.replicas.kill_replica(name, loses_power=True)
            self._schedule_call(self._rng.uniform(0.01, 1.0), self._world.replicas.start_replica, name)

    def restore_replicas(self):
        """Copy the newest disk now, and restore every replica from it after a while."""
        machines = [item for item in self._world.replicas.machines.values() if item.storage]
        if self._is_restoring or len(machines) < self._scenario.replica_count:
            return
        # A stopped replica's report has no position.
        source = max(
            machines, key=lambda item: (item.storage.state.watermark, bool(item.storage.staged_write))
        )
        status = source.replica.get_status()
        if source.is_running and status.report.phase is Phase.SERVING and not status.missing_blob_count:
            self._is_restoring = True
            fields = {name: copy.copy(getattr(self._world.history, name)) for name in _RESTORED_FIELDS}
            restore = self._restore_replicas(source.read_relative_files(), status.report.summary.head, fields)
            self._tasks.append(asyncio.ensure_future(restore))

    async def _restore_replicas(self, backup, head, fields):
        world, history = self._world, self._world.history
        await asyncio.sleep(self._draw_outage())
        while any(machine.is_running for machine in world.replicas.machines.values()):
            await asyncio.gather(
                *(world.replicas.kill_replica(name, True) for name in world.coordinator_names)
            )
        for name in world.processes:
            world.stop_process(name)
        world.violations |= world.check_history({})
        world.lost_releases += history.releases
        kept_streams = set()
        for _, record in history.commits:
            if record.log_index < head.round or compute_record_digest(record) == head.digest:
                kept_streams.add(record.run_id)
            else:
                self._abandon_run(record.spec_id, has_begun=record.run_id in kept_streams)
        # The world's main loop holds this list.
        history.commits[:] = fields.pop("commits")
        vars(history).update(fields)
        history.backup_restore_times.append(get_loop_time())
        world.restored_rounds |= {record.run_id: record.round + 1 for _, record in history.commits}.items()
        # The backup may have a commit that no leader had known to be acknowledged.
        history.restored_rounds |= {
            (stream, number + step) for stream, number in world.restored_rounds for step in (0, 1)
        }
        history.restored_banks.update(self._scenario.honest_banks)
        history.coverage["restore"] += 1
        world.published_records.clear()
        for name, machine in world.replicas.machines.items():
            machine.restore_relative_files(backup)
            world.replicas.start_replica(name)
        for name in world.processes:
            world.start_process(name)
        self._restore_count, self._is_restoring = self._restore_count + 1, False
        self.resumed_at = max(self.resumed_at, get_loop_time())

    def _abandon_run(self, run, has_begun):
        """A following bank forgets an execution whose round 0 is lost, and joins no cancelled run."""
        world = self._world
        for bank, disk in world.client_disks.items():
            world.history.private_states.pop((bank, run), None)
            disk.progresses = [{key: item for key, item in disk.progresses[-1].items() if key != run}]
            if has_begun:
                world.ended_runs[bank].add(run)
        if has_begun:
            self.lost_runs.add(run)
            world.discard_run(run)
            self._request_event(run, RunEvent.CANCEL)

    def change_version(self):
        """Promote or roll back without naming a version, and repeat that until an answer arrives."""
        if self._command is None or self._command.done():
            self._command = asyncio.ensure_future(self._repeat_command(self._rng.random() < 0.6))

    async def _repeat_command(self, is_rollback):
        world, restore_count, name, promotions = self._world, self._restore_count, None, ()
        # The series after an attempt whose answer was lost.
        lost_series = None
        while self._restore_count == restore_count:
            await asyncio.sleep(0.1)
            if not (models := await self._send_request(lambda state: state)):
                if name is None and not self._is_active():
                    return
                continue
            if name is None:
                name = max(models, key=lambda item: (len(models[item].promotions), self._rng.random()))
                promotions = models[name].promotions
            series = models.get(name) if self._restore_count == restore_count else None
            if series is None:
                return
            request = (
                RollBackVersion(name, series.current_number, is_implicit=True)
                if is_rollback
                else PromoteVersion(name, series.next_number - 1, is_implicit=True)
            )
            if self.draw_event(0.3):
                self._schedule_call(self._rng.uniform(0, 0.02), self.crash_leader)
            try:
                models = await self._send_change(request)
            except InputError as error:
                if (
                    series == lost_series
                    and self._restore_count == restore_count
                    and "has become current since" not in str(error)
                ):
                    world.violations["versions"] = f"the repeat of a successful command was refused: {error}"
                return
            if models is None or self.draw_event(0.4) or self._restore_count != restore_count:
                world.history.coverage["lost_answer"] += 1
                lost_series = models and models[name]
                continue
            world.history.coverage["rollback" if is_rollback else "promotion"] += 1
            if (result := models[name].promotions)[: len(promotions) - 1] != promotions[:-1]:
                world.violations["versions"] = f"one command changed the promotions {promotions} to {result}"
            if change := models[name].unconfirmed_change:
                with suppress(InputError):
                    await self._send_change(ConfirmModelChange(name, change))
            return

    async def _send_change(self, request):
        return await self._send_request(lambda state: change_model(state, request, get_loop_time()))

    async def _send_request(self, change):
        """Return the models after `change`, or None without an answer. Raise the leader's `InputError`."""

        async def answer_request(service):
            try:
                # The real handler also confirms first that it still leads.
                await service._leadership.write({})
                return (await service.store.update_state(change)).models
            except (InputError, LeadershipLostError) as error:
                return error

        if not self._world.services:
            return None
        name, service = self._rng.choice([*self._world.services.items()])
        task = self._world.replicas.machines[name].process.spawn(answer_request(service))
        await asyncio.wait([task])
        if task.cancelled() or isinstance(answer := task.result(), LeadershipLostError):
            return None
        if isinstance(answer, InputError):
            raise answer
        return answer
