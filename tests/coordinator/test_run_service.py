"""`RunService` on replicas in memory, with runs that commit only round 0."""

import asyncio
from contextlib import asynccontextmanager
from types import SimpleNamespace
from unittest import mock

import pytest
from msgspec.structs import replace

from fallowmere.concurrency import open_task_group
from fallowmere.coordinator import run_factory
from fallowmere.coordinator.keys import read_groups, write_groups
from fallowmere.coordinator.operator_requests import answer_request
from fallowmere.coordinator.run_factory import RunFactory
from fallowmere.coordinator.run_index import RunIndex
from fallowmere.coordinator.run_store import decode_state
from fallowmere.coordinator.service import RunService
from fallowmere.errors import InputError
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.protocol.settings import (
    ABANDONED_COUNT_METRIC,
    BudgetSettings,
    RetentionSettings,
    RoundSettings,
    resolve_policy,
)
from fallowmere.replication.leadership import MAX_WRITE_BYTES
from fallowmere.replication.replica import DataLostError
from fallowmere.runs.catalog import decode_catalog
from fallowmere.runs.lifecycle import control_run, fail_run, record_commit, refuse_extension
from fallowmere.runs.schedules import submit_period
from fallowmere.runs.spec import encode_spec
from fallowmere.runs.state import MAX_ENDED_RUN_COUNT
from fallowmere.runs.status import RunEvent
from fallowmere.runs.submissions import submit_run
from tests.runs.states import PROVISIONED_RUN, create_service_with_version, create_spec
from tests.support.records import create_record

# More iterations of the event loop than any reaction of the service takes.
SETTLING_STEP_COUNT = 100


async def settle_tasks():
    for _ in range(SETTLING_STEP_COUNT):
        await asyncio.sleep(0)


async def wait_forever(*_):
    await asyncio.Event().wait()


class MemoryDeployment:
    """Stands for the replica, the leadership, the masking and the factory of a service with `stored`.

    Attributes:
        may_acknowledge: While it is clear, a round 0 is in the log, and its write does not return.
        load_errors: What the load of each run raises.
    """

    epoch, head, history_id, retention = 1, None, "history", RetentionSettings()
    wait_until_lost = wait_forever

    def __init__(self, stored):
        self.keys, self.load_errors, self.begun_runs, self.discarded_streams = dict(stored.keys), {}, [], []
        self.streams = [entry.stream for entry in stored.state.runs.values() if entry.stream]
        self.may_acknowledge, self.may_create_runner = asyncio.Event(), asyncio.Event()
        self.may_acknowledge.set()
        self.may_create_runner.set()
        policy = SimpleNamespace(is_final_round=lambda *_: True)
        self.stored_run = SimpleNamespace(stream="first", spec=create_spec(PROVISIONED_RUN), policy=policy)
        self.service = RunService(self, mock.AsyncMock(), self, self, self)

    def get_run(self, run):
        return decode_state(self.keys).runs[run]

    def list_streams(self):
        return self.streams

    def get_head_round(self, stream):
        return 0

    async def read_head(self, stream):
        return create_record(None, 1, "state", run_id=stream)

    async def read_prefix(self, prefix):
        return {key: value for key, value in self.keys.items() if key.startswith(prefix)}

    async def write(self, puts, deletes=()):
        self.keys = {key: value for key, value in self.keys.items() if key not in deletes} | puts

    def discard_run(self, stream):
        self.discarded_streams.append(stream)
        return []

    async def load_run(self, entry, epoch):
        if entry.id in self.load_errors:
            raise self.load_errors[entry.id]
        head = await self.read_head(entry.stream or entry.id)

        async def commit_round(puts, deletes):
            self.streams.append(entry.id)
            await self.may_acknowledge.wait()
            await self.write(puts, deletes)

        if entry.stream is None:
            self.begun_runs.append(entry.id)
            await epoch.store.write_change(
                lambda state: record_commit(state, entry.id, head, ""), commit_round
            )
        return None, head

    @asynccontextmanager
    async def run_service(self):
        async def create_runner():
            await self.may_create_runner.wait()
            driver = mock.Mock(run=wait_forever, is_writing=False, **{"machine.head.round": 0})
            waits = dict.fromkeys(("wait_for_merge", "wait_for_commit"), mock.AsyncMock())
            return mock.Mock(run=wait_forever, add_run=lambda *_: driver, **waits)

        await self.service.open_store()
        async with open_task_group() as group:
            task = group.create_task(self.service.run(create_runner, lambda: None))
            await settle_tasks()
            yield self.service
            task.cancel()


def queue_run(stored, **fields):
    stored.apply_change(submit_run, request := stored.create_request(**fields), stored.now)
    return request.spec.id


async def test_run_resumes_after_its_parent_run_has_left_the_list():
    stored = create_service_with_version()
    stored.finish_run(parent := stored.submit_run())
    run = stored.submit_run(parent_run=parent)
    stored.apply_change(control_run, run, RunEvent.PAUSE, 0, stored.now)
    for _ in range(MAX_ENDED_RUN_COUNT):
        stored.finish_run(stored.submit_run("other"))
    assert parent not in stored.state.runs
    async with (deployment := MemoryDeployment(stored)).run_service() as service:
        await service.apply_event(run, RunEvent.RESUME)
        await settle_tasks()
        assert deployment.get_run(run).status == "running"


async def test_any_error_in_starting_a_run_fails_that_run_alone():
    stored = create_service_with_version()
    runs = [queue_run(stored, parent_run=PROVISIONED_RUN), queue_run(stored)]
    deployment = MemoryDeployment(stored)
    deployment.get_head_round = lambda stream: {}[stream]
    async with deployment.run_service():
        entries = [deployment.get_run(run) for run in runs]
        assert [(item.status, item.failure) for item in entries] == [
            ("failed", "KeyError: 'first'"),
            ("running", None),
        ]


async def test_run_fails_if_its_state_is_lost_and_waits_with_a_cause_if_that_is_unreachable():
    stored = create_service_with_version()
    lost, delayed = stored.submit_run(), stored.submit_run()
    deployment = MemoryDeployment(stored)
    deployment.load_errors = {
        lost: DataLostError(Reason.NOT_FOUND, "no replica has blob a"),
        delayed: RefusalError(Reason.NOT_FOUND, "no reachable replica has blob b"),
    }
    async with deployment.run_service() as service:
        assert [deployment.get_run(run).status for run in (lost, delayed)] == ["failed", "running"]
        assert "no replica has blob a" in deployment.get_run(lost).failure
        assert service.load_delays == {delayed: "no reachable replica has blob b"}


async def test_run_that_is_paused_while_its_round_zero_is_written_keeps_its_secret():
    stored = create_service_with_version()
    run, deployment = queue_run(stored), MemoryDeployment(stored)
    deployment.may_acknowledge.clear()
    async with deployment.run_service() as service:
        pause = asyncio.create_task(service.apply_event(run, RunEvent.PAUSE))
        await settle_tasks()
        deployment.may_acknowledge.set()
        await pause
        await settle_tasks()
        assert (deployment.get_run(run).stream, deployment.discarded_streams) == (run, [])
        await service.apply_event(run, RunEvent.CANCEL)
        await settle_tasks()
        assert deployment.discarded_streams == [run]


async def test_failed_run_is_not_resumed_beside_the_next_run_of_its_schedule():
    stored = create_service_with_version()
    schedule = stored.submit_run(every_seconds=1e6)
    run = stored.state.schedules[schedule].last_run
    stored.apply_change(fail_run, run, "a cause", 0, stored.now)
    stored.apply_change(submit_period, schedule, stored.now)
    async with MemoryDeployment(stored).run_service() as service:
        with pytest.raises(InputError, match="of its schedule is unfinished"):
            await service.apply_event(run, RunEvent.RESUME)


async def test_repeated_submission_is_refused_after_its_run_has_left_the_list():
    stored = create_service_with_version()
    async with (deployment := MemoryDeployment(stored)).run_service() as service:
        # The index of `MemoryDeployment` has a round of every run.
        with pytest.raises(InputError, match="an earlier attempt has made the run"):
            await answer_request(service, deployment, stored.create_request())


async def test_run_that_is_due_at_a_takeover_plans_only_once_the_ledger_is_loaded():
    stored = create_service_with_version()
    run, deployment = queue_run(stored), MemoryDeployment(stored)
    deployment.may_create_runner.clear()
    async with deployment.run_service():
        assert deployment.begun_runs == []
        deployment.may_create_runner.set()
        await settle_tasks()
        assert deployment.begun_runs == [run]


async def test_restored_leader_supersedes_the_lost_catalog_without_a_change_of_the_runs():
    async with (lost := MemoryDeployment(create_service_with_version())).run_service() as service:
        lost_catalog = replace(decode_catalog(service.catalog), revision=2**60)
    restored = MemoryDeployment(create_service_with_version())
    restored.keys, restored.history_id = lost.keys, "restored"
    async with restored.run_service() as service:
        assert decode_catalog(service.catalog).supersedes(lost_catalog)


async def test_leader_refuses_a_run_that_another_has_imported_under_another_name():
    deployment = MemoryDeployment(create_service_with_version())
    deployment.stored_run.spec = create_spec("1" * 16, name="renamed")
    with pytest.raises(InputError, match='name was "default" and is now "renamed"'):
        await deployment.service.open_store()


async def test_parent_that_an_earlier_release_trained_may_have_another_key_than_its_imported_spec():
    stored = create_service_with_version()
    run = queue_run(stored, parent_run=PROVISIONED_RUN)
    entry = stored.state.runs[run]
    replica = mock.AsyncMock(**{"get_record.return_value": create_record(None, 1, "state")})
    stored_run = mock.Mock(spec=[], committed_key_fingerprint=7)
    stored_run.spec = create_spec(PROVISIONED_RUN, key_fingerprint=7)
    specs = {
        **stored.state.specs,
        stored.state.runs[PROVISIONED_RUN].spec_digest: encode_spec(stored_run.spec),
    }
    epoch = mock.Mock(**{"store.state": replace(stored.state, specs=specs)})
    steps = dict.fromkeys(("_read_parent", "create_committer"), mock.AsyncMock())
    with (
        mock.patch.multiple(RunFactory, _create_trainer=mock.DEFAULT, **steps),
        mock.patch.object(run_factory, "_compute_export_digest", return_value="a" * 64),
        mock.patch.object(run_factory, "inherit_split", lambda schema, _: schema),
        mock.patch.object(run_factory, "adapt_parent") as adapt_parent,
    ):
        await RunFactory(mock.Mock(), replica, stored_run)._begin_run(entry, epoch)
    assert adapt_parent.call_args.args[2] == 7


async def test_run_whose_extension_was_refused_loads_no_state_also_after_an_abandoned_round():
    stored = create_service_with_version()
    stored.apply_change(refuse_extension, PROVISIONED_RUN, True)
    head = create_record(None, 1, "state", round=9, model="model", metrics={ABANDONED_COUNT_METRIC: 1.0})
    epoch = mock.Mock(leadership=mock.AsyncMock(**{"read_head.return_value": head}), store=stored)
    policy = resolve_policy(RoundSettings(count=20), BudgetSettings(), job="job", bank_count=3)
    create_committer = mock.AsyncMock(return_value=SimpleNamespace(policy=policy))
    with mock.patch.multiple(RunFactory, _create_trainer=mock.DEFAULT, create_committer=create_committer):
        factory = RunFactory(mock.Mock(), mock.Mock(), SimpleNamespace(spec=create_spec(PROVISIONED_RUN)))
        committer, _ = await factory.load_run(stored.state.runs[PROVISIONED_RUN], epoch)
    assert committer.policy.is_final_round(head.round, head.metrics)


async def test_selection_groups_above_the_limit_of_one_write_are_replaced_whole():
    deployment = MemoryDeployment(create_service_with_version())
    key_count, write = len(deployment.keys), deployment.write

    async def write_within_limit(puts, deletes):
        assert sum(map(len, puts.values())) < MAX_WRITE_BYTES
        await write(puts, deletes)

    deployment.write = write_within_limit
    for count in (19_000, 20_000, 3):
        await write_groups(deployment, groups := tuple((f"{index:0200}",) for index in range(count)))
        assert await read_groups(deployment) == groups
    assert len(deployment.keys) == key_count + 1


async def test_index_follows_a_log_that_a_forced_recovery_has_truncated():
    record, streams = create_record(None, 1, "state", spec_id=PROVISIONED_RUN), ["first", "1" * 16]

    async def get_record(stream, round_number):
        return replace(record, run_id=stream, spec=stream != "first" and encode_spec(create_spec(stream)))

    replica = SimpleNamespace(
        list_streams=streams.copy, get_record=get_record, read_head=mock.AsyncMock(return_value=record)
    )
    index = RunIndex(replica, mock.Mock(), mock.Mock())
    for run in ("1" * 16, "2" * 16):
        streams[1] = run
        assert (await index.get_record(run, 0)).run_id == run
