import pytest
from msgspec.structs import replace

from fallowmere.errors import InputError
from fallowmere.runs.lifecycle import MAX_FAILURE_LENGTH, control_run, fail_run
from fallowmere.runs.state import MAX_CATALOG_ENDED_RUN_COUNT, MAX_ENDED_RUN_COUNT, create_catalog
from fallowmere.runs.status import RunEvent
from fallowmere.runs.submissions import (
    MAX_MODEL_COUNT,
    MAX_SCHEDULE_COUNT,
    MAX_UNFINISHED_RUN_COUNT,
    check_spec,
    submit_run,
)
from fallowmere.training.settings import TrainingSettings
from tests.runs.states import PROVISIONED_RUN, StoredService, create_service_with_version, create_spec
from tests.support.tables import SCHEMA


def control(service, run, event):
    service.apply_change(control_run, run, RunEvent(event), 3, service.now)
    service.start_runs()


def test_fifth_run_waits_for_a_slot_and_a_resumed_run_queues_again():
    service = create_service_with_version()
    runs = [service.submit_run() for _ in range(5)]
    assert [service.get_status(run) for run in runs] == ["running"] * 4 + ["queued"]
    control(service, runs[0], "pause")
    control(service, runs[0], "resume")
    assert [service.get_status(run) for run in runs] == ["queued"] + ["running"] * 4
    spec_digest = service.state.runs[runs[0]].spec_digest
    service.finish_run(runs[1])
    assert (service.get_status(runs[0]), service.state.runs[runs[0]].spec_digest) == ("running", spec_digest)


def test_repeated_submission_makes_one_run_and_another_with_its_id_is_refused():
    service = create_service_with_version()
    request = service.create_request(parent="current")
    for _ in range(2):
        service.apply_change(submit_run, request, service.now)
        service.start_runs()
    service.finish_run(request.spec.id)
    assert submit_run(service.state, request, service.now) is service.state
    assert list(service.state.runs) == [PROVISIONED_RUN, request.spec.id]
    with pytest.raises(InputError, match="with other settings"):
        submit_run(service.state, replace(request, parent=None), service.now)


def test_run_from_the_current_version_waits_for_the_first_and_never_starts_cold():
    service = StoredService()
    run = service.submit_run(parent="current")
    assert service.get_status(run) == "queued"
    version = service.finish_run(PROVISIONED_RUN)
    assert service.get_spec(run).parent_model == version.model_digest

    service = StoredService()
    run = service.submit_run(parent="current")
    control(service, PROVISIONED_RUN, "cancel")
    assert "model 'default' has no version" in service.state.runs[run].failure


@pytest.mark.parametrize(
    ("fields", "expected_message"),
    [
        ({"parent": 2}, "has no version 2"),
        ({"name": "other", "parent": "current"}, "model 'other' has no version"),
        ({"name": "Default"}, "only in letter case"),
        ({"parent_run": "f" * 16}, "there is no run ffff"),
        ({"parent_run": PROVISIONED_RUN, "parent": 1}, "no other parent"),
        ({"parent_run": PROVISIONED_RUN, "every_seconds": 5.0}, "no schedule"),
    ],
)
def test_invalid_submission_is_refused(fields, expected_message):
    with pytest.raises(InputError, match=expected_message):
        create_service_with_version().submit_run(**fields)


@pytest.mark.parametrize(
    ("changes", "expected_message"),
    [
        ({"training": TrainingSettings(model="absent:create")}, "loads only the built-in models"),
        ({"training": TrainingSettings(warm_start="model.safetensors")}, "a path on one machine"),
        ({"training": TrainingSettings(local_steps=10**30)}, "the limit is 1000"),
        ({"parent_model": "a" * 64}, "the spec sets parent_model"),
        ({"schema": replace(SCHEMA, numeric=("x" * 300_000,))}, "the limit is 262144"),
    ],
)
def test_spec_that_a_coordinator_must_not_load_is_refused(changes, expected_message):
    with pytest.raises(InputError, match=expected_message):
        check_spec(create_spec(PROVISIONED_RUN, **changes), "bundled:create")
    check_spec(
        create_spec(PROVISIONED_RUN, training=TrainingSettings(model="bundled:create")), "bundled:create"
    )


@pytest.mark.parametrize(
    ("limit", "fields", "expected_message"),
    [
        (MAX_UNFINISHED_RUN_COUNT, {}, "unfinished runs"),
        (MAX_SCHEDULE_COUNT, {"every_seconds": 60.0}, "schedules"),
    ],
)
def test_submission_past_a_limit_is_refused(limit, fields, expected_message):
    service = create_service_with_version()
    for _ in range(limit):
        service.submit_run(**fields)
    with pytest.raises(InputError, match=f"{limit} {expected_message}; the limit is {limit}"):
        service.submit_run(**fields)


def test_model_name_past_the_limit_is_refused():
    service = create_service_with_version()
    for index in range(1, MAX_MODEL_COUNT):
        service.finish_run(service.submit_run(f"model-{index}"))
    service.submit_run()
    with pytest.raises(InputError, match="model names; the limit"):
        service.submit_run("other")


def test_failure_is_stored_whatever_its_text_and_a_resume_clears_it():
    service = StoredService()
    service.apply_change(fail_run, PROVISIONED_RUN, "\udcff" + "x" * 10**6, 3, service.now)
    assert MAX_FAILURE_LENGTH <= len(create_catalog(service.state).runs[0].failure) < 2 * MAX_FAILURE_LENGTH
    control(service, PROVISIONED_RUN, "resume")
    entry = service.state.runs[PROVISIONED_RUN]
    assert (entry.status, entry.failure, entry.end_time) == ("running", None, None)


def test_catalog_keeps_the_provisioned_run_and_the_runs_that_ended_last():
    service = create_service_with_version()
    long_run = service.submit_run()
    for _ in range(2 * MAX_CATALOG_ENDED_RUN_COUNT):
        service.finish_run(service.submit_run())
    service.finish_run(long_run)
    runs = [entry.id for entry in create_catalog(service.state).runs]
    assert (runs[:2], len(runs)) == ([PROVISIONED_RUN, long_run], MAX_CATALOG_ENDED_RUN_COUNT + 1)


def test_revision_grows_when_the_clock_goes_back_and_after_a_restore():
    service = create_service_with_version()
    backup, revisions = (service.state, service.keys), [service.state.revision]
    for step_seconds in (10, -500):
        service.now += step_seconds
        service.submit_run()
        revisions.append(service.state.revision)
    (service.state, service.keys), service.now = backup, 1020.0
    service.submit_run()
    revisions.append(service.state.revision)
    assert revisions == sorted(set(revisions))


def test_parent_run_stays_listed_for_a_failed_run_that_may_be_resumed():
    service = create_service_with_version()
    service.finish_run(parent_run := service.submit_run())
    for _ in range(MAX_ENDED_RUN_COUNT - 1):
        service.finish_run(service.submit_run())
    request = service.create_request(parent_run=parent_run)
    service.apply_change(submit_run, request, service.now)
    service.apply_change(fail_run, request.spec.id, "no memory", None, service.now)
    assert parent_run in service.state.runs
