"""The promises of docs/service.md, on real processes whose leader is killed."""

import asyncio
import shutil
import signal
from functools import partial
from itertools import pairwise

import pytest
from msgspec.structs import replace

from fallowmere.api import NoLeaderError, Service
from fallowmere.client.model_store import read_version
from fallowmere.errors import InputError
from fallowmere.privacy.keys import read_category_key
from fallowmere.replication.state_chain import read_stored_blob
from fallowmere.replication.witness import get_witness_path
from fallowmere.training.blobs import read_model_blob
from tests.coordinator.service_deployment import ROUND_COUNT, start_service, wait_for_kill, write_fault
from tests.support.deployment import WAIT_TIMEOUT_SECONDS, run_command
from tests.support.tables import SCHEMA

ENDLESS_ROUND_COUNT = 1000


async def test_submission_makes_one_run_and_one_version_wherever_the_leader_dies(tmp_path):
    async with start_service(tmp_path) as deployment:
        kills = [("after", "queued"), ("after", "running"), ("before", "finished"), ("after", "finished")]
        for number, (moment, status) in enumerate(kills, start=2):
            write_fault(deployment, moment, f'"status":"{status}"')
            submission = asyncio.create_task(deployment.submit(parent="current"))
            await deployment.restart_coordinator(await wait_for_kill(deployment))
            run = await submission
            # The training is not seeded, so the evaluation may find the version worse.
            assert await deployment.promote_run(run) == number
            service = await deployment.call_service("list_runs")
            assert len(service.runs) == len(service.models[0].versions) == number
            records, version = deployment.list_rounds(run), service.models[0].versions[-1]
            assert (version.run_id, version.parent) == (run, number - 1)
            assert version.model_digest == records[ROUND_COUNT].model
            assert all(record.seal for record in records[1:])
        await deployment.wait_for_version(number)

        await deployment.call_service("roll_back_model")
        await deployment.kill_leader()
        assert (await deployment.call_service("get_model")).current_number == number - 1
        await deployment.wait_for_version(number - 1)
        await deployment.check_audit()


async def test_failed_paused_and_cancelled_runs_stop_alone_and_stay_so_under_the_next_leader(tmp_path):
    async with start_service(tmp_path) as deployment:
        fault_path = write_fault(deployment, "seed-13")
        failed = await deployment.submit(name="failing", training={"seed": 13})
        paused, cancelled, running = [
            await deployment.submit(ENDLESS_ROUND_COUNT, name=name) for name in ("a", "b", "c")
        ]
        await deployment.wait_until(
            lambda: min(len(deployment.list_rounds(run)) for run in (paused, cancelled)) > 2
        )
        assert await deployment.wait_for_end(failed) == "failed"
        await deployment.call_service("control_run", "pause", paused)
        await deployment.call_service("control_run", "cancel", cancelled)
        stopped = [await deployment.get_run(run) for run in (failed, paused, cancelled)]
        assert [entry.status for entry in stopped] == ["failed", "paused", "cancelled"]
        assert stopped[0].failure == "ZeroDivisionError: planted in the merge"

        await deployment.kill_leader()
        round_count = len(deployment.list_rounds(running))
        await deployment.wait_until(lambda: len(deployment.list_rounds(running)) > round_count + 2)
        for entry in stopped:
            assert await deployment.get_run(entry.id) == entry
            assert deployment.list_rounds(entry.id)[-1].round == entry.last_round
        with pytest.raises(InputError, match="cannot resume a run whose status is cancelled"):
            await deployment.call_service("control_run", "resume", cancelled)

        fault_path.unlink()
        for run in (failed, paused):
            await deployment.call_service("control_run", "resume", run)
        await deployment.wait_for_version(1, name="failing")
        await deployment.wait_until(lambda: deployment.list_rounds(paused)[-1].round > stopped[1].last_round)
        # The failed run's seal was stored before its merge, so the resumed run needs no second sum.
        assert not any(record.is_skipped for record in deployment.list_rounds(failed))
        await deployment.check_audit()


async def test_schedule_outlasts_its_leader_and_all_servers(tmp_path):
    async with start_service(tmp_path) as deployment:

        async def wait_for_more_versions():
            count = len((await deployment.call_service("get_model")).versions)
            await deployment.wait_for_service(lambda status: len(status.models[0].versions) > count + 1)

        # The write that starts the schedule's second run. Its period depends on how long the first one took.
        write_fault(deployment, "after", '"sequence":2,')
        schedule = await deployment.submit(parent="current", every="2s")
        await deployment.restart_coordinator(await wait_for_kill(deployment))
        await wait_for_more_versions()
        await deployment.stop_servers(signal.SIGKILL)
        deployment.start_servers()
        await wait_for_more_versions()
        await deployment.call_service("control_run", "cancel", schedule)
        status = await deployment.wait_for_service(lambda item: item.runs[-1].status.has_ended)

        runs = status.runs[1:]
        assert {(entry.status, entry.schedule) for entry in runs} == {("finished", schedule)}
        assert [entry.period for entry in runs] == sorted({entry.period for entry in runs})
        # The training is not seeded, so any version may have been found worse.
        promotions = status.models[0].promotions
        assert [entry.version for entry in runs] == list(range(2, len(runs) + 2))
        for entry in runs:
            assert entry.parent_version == max(number for number in promotions if number < entry.version)
        assert all(earlier.end_time <= later.submit_time for earlier, later in pairwise(runs))
        assert status.schedules[0].skipped_count == runs[-1].period + 1 - len(runs)
        await deployment.wait_for_version(promotions[-1])
        await deployment.check_audit()


async def test_invalid_specs_are_refused_and_a_cold_run_is_compared_with_the_current_version(tmp_path):
    async with start_service(tmp_path, coordinator_count=1) as deployment:
        first_run = deployment.list_commits()[0].spec_id
        for options, expected_message in (
            ({"training": {"model": "absent_module:create"}}, "loads only the built-in models"),
            ({"training": {"model": "full"}, "parent": 1}, "cannot change the model"),
            ({"training": {"algorithm": "fedavg"}, "parent": 1}, "training.algorithm is 'fedavg'"),
            ({"schema": replace(SCHEMA, numeric=("salary",)), "parent": "current"}, "numeric"),
            ({"parent": 7}, "no version 7"),
            ({"training": {"model": "full"}, "parent_run": first_run}, "cannot change the model"),
        ):
            with pytest.raises(InputError, match=expected_message):
                await deployment.submit(**options)
        assert len((await deployment.call_service("list_runs")).runs) == 1

        assert await deployment.wait_for_end(await deployment.submit(training={"seed": 1})) == "finished"
        series = await deployment.call_service("get_model")
        comparison = series.get_version(2).comparison
        assert (comparison.baseline, series.current_number) == (1, 2 if comparison.lower_bound <= 0 else 1)
        await deployment.check_audit()


async def test_one_submission_continues_from_the_model_of_restored_replicas(tmp_path):
    async with start_service(tmp_path, coordinator_count=1) as deployment:
        state_directory = deployment.get_state_directory(deployment.coordinators[0].name)
        lost = await deployment.submit(ENDLESS_ROUND_COUNT, parent="current")
        await deployment.wait_until(lambda: len(deployment.list_rounds(lost)) > 3)
        await deployment.stop_servers()
        restored_round = deployment.list_rounds(lost)[-1].round
        shutil.copytree(state_directory, tmp_path / "backup", ignore=shutil.ignore_patterns("etcd"))
        deployment.start_servers()
        await deployment.wait_until(lambda: deployment.list_rounds(lost)[-1].round > restored_round + 5)
        lost_version = await deployment.promote_run(await deployment.submit(parent="current"))
        await deployment.wait_for_version(lost_version)
        await deployment.stop_servers()
        shutil.rmtree(state_directory)
        shutil.copytree(tmp_path / "backup", state_directory)
        deployment.start_servers()

        run = await deployment.submit(parent_run=lost)
        assert await deployment.promote_run(run) == lost_version
        spec = (await deployment.call_service("show_run", run))[1].spec
        # If the round that was open in the backup had a seal, it is skipped.
        assert spec.parent_run == lost
        assert spec.parent_round in (restored_round, restored_round + 1)
        for bank in deployment.banks:
            await deployment.wait_until(
                lambda bank=bank: read_version(deployment.get_current_path(bank)).record.run == run
            )
        await deployment.check_audit("--run", run)


async def test_banks_follow_restored_replicas_to_their_version_and_into_a_run_that_begins_again(tmp_path):
    async with start_service(tmp_path, coordinator_count=1) as deployment:
        state_directory = deployment.get_state_directory(deployment.coordinators[0].name)
        # This run does not begin before the first version of its name exists.
        blocking = await deployment.submit(ENDLESS_ROUND_COUNT, name="other")
        run = await deployment.submit(name="other", parent="current", every="1d")
        await deployment.call_service("control_run", "pause", run := (await deployment.get_run(run)).last_run)
        await deployment.call_service("control_run", "cancel", blocking)
        await deployment.stop_servers()
        shutil.copytree(state_directory, tmp_path / "backup", ignore=shutil.ignore_patterns("etcd"))
        deployment.start_servers()
        await deployment.wait_for_version(await deployment.promote_run(await deployment.submit()))
        await deployment.call_service("control_run", "resume", run)
        await deployment.wait_for_version(1, name="other")
        await deployment.stop_servers()
        shutil.rmtree(state_directory)
        shutil.copytree(tmp_path / "backup", state_directory)
        deployment.start_servers()

        await deployment.wait_for_version(1)
        await deployment.wait_for_service(lambda status: len(status.lost_results) == 2)
        lost_results = (await deployment.call_service("list_runs")).lost_results
        assert {(result.name, result.version) for result in lost_results} == {("default", 2), ("other", 1)}
        await deployment.call_service("control_run", "resume", run)
        assert await deployment.wait_for_end(run) == "finished"
        digest = (await deployment.get_run(run)).model_digest
        paths = [deployment.get_current_path(bank, "other") for bank in deployment.banks]
        await deployment.wait_until(lambda: all(read_version(path).record.model == digest for path in paths))


async def test_schedule_follows_a_new_category_key_and_a_run_adds_a_column(tmp_path):
    async with start_service(tmp_path, coordinator_count=1) as deployment:
        schedule = await deployment.submit(parent="current", every="1s")
        await deployment.call_service("control_run", "pause", schedule)
        await deployment.wait_for_service(lambda status: status.runs[-1].status.has_ended)
        await deployment.provision_service("--new-category-key")
        for bank in deployment.banks:
            deployment.copy_bundle(bank, "category.key")
        early_run = await deployment.submit(name="early")
        await deployment.wait_until(partial(deployment.list_rounds, early_run))
        await deployment.stop_servers()
        deployment.start_servers()
        assert await deployment.wait_for_end(early_run) == "failed"
        assert "replaced before its census" in (await deployment.get_run(early_run)).failure
        version_count = len((await deployment.call_service("get_model")).versions)
        await deployment.call_service("control_run", "resume", schedule)
        await deployment.wait_for_service(lambda status: len(status.models[0].versions) > version_count + 1)
        await deployment.call_service("control_run", "cancel", schedule)
        await deployment.wait_for_service(lambda status: status.runs[-1].status.has_ended)

        schema = replace(SCHEMA, numeric=(*SCHEMA.numeric, "salary"), optional=("salary",))
        run = await deployment.submit(schema=schema, parent="current")
        for bank in deployment.banks:
            await deployment.wait_until(
                partial(deployment.list_run_events, bank, "run_awaiting_approval", run)
            )
            assert (await run_command("approve", deployment.get_bundle(bank), run))[0] == 0
        number = await deployment.promote_run(run)
        await deployment.wait_for_version(number)
        # The parent's schema now has `split`, which the submitted one lacks.
        run = await deployment.submit(schema=schema, parent="current")
        await deployment.wait_for_version(await deployment.promote_run(run))
        state_directory = deployment.get_state_directory(deployment.coordinators[0].name)
        await deployment.stop_servers()
        model = read_model_blob(read_stored_blob(state_directory, deployment.list_rounds(run)[-1].model))
        key = read_category_key(deployment.get_bundle("bank-a") / "category.key")
        schema = replace(schema, split=SCHEMA.split_columns)
        assert (model.header.schema, model.scaling.vocabulary.key_fingerprint) == (schema, key.fingerprint)
        await deployment.check_audit()


async def test_banks_score_with_the_network_while_the_trees_grow_and_a_hung_merge_is_cancelled(
    tmp_path, monkeypatch
):
    # The audit must plan the trees as `faulty_command` does.
    monkeypatch.setattr("fallowmere.stages.tree_schedule.MIN_FRAUD_COUNT", 0)
    async with start_service(tmp_path, coordinator_count=1) as deployment:
        fault_path = write_fault(deployment, "hang-13")
        hung = await deployment.submit(training={"seed": 13})
        await deployment.wait_until(fault_path.with_name("hanging").exists)
        run = await deployment.submit(None, training={"options": {"max_rounds": 14}}, name="mixture")
        await deployment.wait_for_service(lambda status: status.runs[-1].interim_version)
        await deployment.call_service("control_run", "pause", run)
        await deployment.wait_for_version(1, name="mixture")
        assert (await deployment.call_service("control_run", "cancel", hung)).last_round == 1
        async with asyncio.timeout(WAIT_TIMEOUT_SECONDS):
            assert await deployment.stop_process(deployment.coordinators[0].name) == 0
        fault_path.unlink()
        await asyncio.gather(
            *(deployment.stop_process(item.name, signal.SIGKILL) for item in deployment.aggregators)
        )
        deployment.start_servers()
        await deployment.call_service("control_run", "resume", run)
        await deployment.wait_for_version(2, name="mixture")
        rounds = [
            version.round for version in (await deployment.call_service("get_model", "mixture")).versions
        ]
        assert rounds == [record.round for record in deployment.list_rounds(run) if record.model]
        assert deployment.list_rounds(hung)[-1].round == 1
        await deployment.check_audit()


async def test_pause_holds_although_its_request_timed_out_during_the_write(tmp_path):
    async with start_service(tmp_path, coordinator_count=1) as deployment:
        run = await deployment.submit(ENDLESS_ROUND_COUNT)
        await deployment.wait_until(lambda: len(deployment.list_rounds(run)) > 2)
        fault_path, timeout_seconds = write_fault(deployment, "slow"), 1.0
        while not fault_path.with_name("writing").exists():
            service = Service(deployment.output_directory / "bundles" / "operator", timeout_seconds)
            with pytest.raises(NoLeaderError):
                await asyncio.to_thread(service.control_run, "pause", run)
            timeout_seconds *= 2
        fault_path.unlink()
        await deployment.wait_for_service(lambda status: status.runs[-1].status == "paused")
        entry = await deployment.call_service("control_run", "pause", run)
        assert await deployment.wait_for_end(await deployment.submit()) == "finished"
        assert deployment.list_rounds(run)[-1].round == entry.last_round


async def test_run_that_kills_its_leader_fails_and_one_that_was_merging_at_a_kill_goes_on(tmp_path):
    async with start_service(tmp_path, coordinator_count=1) as deployment:
        hang_path = write_fault(deployment, "hang-12")
        healthy = await deployment.submit(training={"seed": 12})
        await deployment.wait_until(hang_path.with_name("hanging").exists)
        write_fault(deployment, "crash-13")
        crashing = await deployment.submit(training={"seed": 13})
        name = await wait_for_kill(deployment)
        hang_path.unlink()
        deployment.start_process("coordinator", name)
        assert [await deployment.wait_for_end(run) for run in (healthy, crashing)] == ["finished", "failed"]
        assert "merge_round has ended a coordinator's process" in (await deployment.get_run(crashing)).failure
        assert {event["exit_code"] for event in deployment.list_events(name, "step_tried")} == {
            0,
            -signal.SIGKILL,
        }


async def test_banks_leave_a_lost_version_whose_leader_had_a_clock_that_was_ahead(tmp_path):
    async with start_service(tmp_path, coordinator_count=1) as deployment:
        state_directory = deployment.get_state_directory(deployment.coordinators[0].name)
        await deployment.wait_for_version(1)
        await deployment.stop_servers()
        shutil.copytree(state_directory, tmp_path / "backup", ignore=shutil.ignore_patterns("etcd"))
        # As in a reboot, so that the restored history does not continue the lost one.
        get_witness_path(state_directory).unlink()
        fault_path = write_fault(deployment, "clock-ahead")
        deployment.start_servers()
        await deployment.wait_for_version(await deployment.promote_run(await deployment.submit()))
        await deployment.stop_servers()
        fault_path.unlink()
        shutil.rmtree(state_directory)
        shutil.copytree(tmp_path / "backup", state_directory)
        deployment.start_servers()
        await deployment.wait_for_version(1)
