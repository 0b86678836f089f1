"""`Service` against a coordinator that loses its answers."""

import asyncio
import os
import shutil

import msgspec
import pytest
from aiohttp import web

from fallowmere.cluster.addresses import PortReservations
from fallowmere.config import CoordinatorConfig
from fallowmere.control import service as service_module
from fallowmere.control.service import NoLeaderError, Service
from fallowmere.control.submission_ids import RETRY_WINDOW_SECONDS, reserve_run_id
from fallowmere.errors import InputError
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.provisioning.provision import load_operator, provision
from fallowmere.runs.entries import RunEntry
from fallowmere.runs.lifecycle import control_run
from fallowmere.runs.model_changes import change_model
from fallowmere.runs.requests import (
    OPERATOR_PATH,
    ConfirmModelChange,
    ConfirmSubmission,
    ControlRun,
    ListRuns,
    PromoteVersion,
    RollBackVersion,
    ServiceStatus,
    SubmitRun,
)
from fallowmere.runs.state import ServiceState
from fallowmere.runs.status import RunEvent
from fallowmere.runs.submissions import set_unconfirmed_digest, submit_run
from fallowmere.transport.server import serve
from tests.runs.states import create_service_with_version
from tests.support.bundles import HOST, create_run, get_member_credentials


class ScriptedCoordinator:
    """Records the id of each submission, and then raises `refusal` if there is one."""

    def __init__(self, directory):
        self.directory, self.run_ids, self.refusal = directory, [], None

    async def handle_request(self, request):
        decoded = msgspec.json.decode(await request.read(), type=SubmitRun | ConfirmSubmission)
        if isinstance(decoded, ConfirmSubmission):
            return web.Response(body=msgspec.json.encode(ServiceStatus()))
        self.run_ids.append((spec := decoded.spec).id)
        if self.refusal:
            raise self.refusal
        entry = RunEntry(id=spec.id, name=spec.name, sequence=1, spec_digest="0" * 64, submit_time=0.0)
        entry = msgspec.structs.replace(entry, unconfirmed_digest=decoded.command_digest)
        return web.Response(body=msgspec.json.encode(ServiceStatus(runs=(entry,))))

    async def submit_run(self, timeout_seconds=60.0, **options):
        service = Service(self.directory, timeout_seconds)
        return await asyncio.to_thread(service.submit_run, self.directory / "next.toml", **options)


@pytest.fixture
async def coordinator(tmp_path):
    scripted, app = ScriptedCoordinator(tmp_path), web.Application()
    app.router.add_post(OPERATOR_PATH, scripted.handle_request)
    (tmp_path / "next.toml").write_text("")
    with PortReservations() as reservations:
        server = CoordinatorConfig(name="coordinator", host=HOST, port=reservations.reserve_port())
        provision(create_run(coordinators=(server,)), tmp_path)
        async with serve(app, get_member_credentials(tmp_path, server.name), HOST, server.port):
            yield scripted


async def test_unanswered_submission_keeps_its_id_until_it_is_answered(coordinator):
    coordinator.refusal = RefusalError(Reason.NOT_LEADER, "the epoch has ended")
    while len(coordinator.run_ids) < 2:
        with pytest.raises(NoLeaderError, match="coordinator: "):
            await coordinator.submit_run(timeout_seconds=0.5)
    [first_id] = set(coordinator.run_ids)
    coordinator.refusal = None
    assert (await coordinator.submit_run(name="challenger")).id != first_id
    assert (await coordinator.submit_run()).id == first_id
    assert (await coordinator.submit_run()).id != first_id


class LossyService(Service):
    """Applies each request to `stored`, and loses the answer to the first that changes it."""

    def __init__(self, directory):
        provision(create_run(), directory)
        super().__init__(directory)
        self.stored, self._has_lost_answer = create_service_with_version(), False
        self.loses_confirmations = False

    def add_version(self):
        self.stored.finish_run(self.stored.submit_run())

    def _send_request(self, request, timeout_seconds=None):
        stored = self.stored
        if self.loses_confirmations and isinstance(request, ConfirmModelChange | ConfirmSubmission):
            raise NoLeaderError
        match request:
            case ConfirmSubmission():
                stored.apply_change(set_unconfirmed_digest, request.id, None)
            case PromoteVersion() | RollBackVersion() | ConfirmModelChange():
                stored.apply_change(change_model, request, stored.now)
            case SubmitRun():
                stored.apply_change(submit_run, request, stored.now)
            case ControlRun():
                stored.apply_change(control_run, request.id, RunEvent(request.action), 0, stored.now)
        if not (isinstance(request, ListRuns) or self._has_lost_answer):
            self._has_lost_answer = True
            raise NoLeaderError
        return ServiceStatus(
            runs=tuple(stored.state.runs.values()),
            schedules=tuple(stored.state.schedules.values()),
            models=tuple(stored.state.models.values()),
        )


@pytest.mark.parametrize("version", [None, 2])
def test_repeated_rollback_goes_back_one_version_and_the_next_one_another(tmp_path, version):
    service = LossyService(tmp_path)
    for number in (2, 3):
        service.add_version()
        service.stored.change_series("promote_version", number)
    with pytest.raises(NoLeaderError):
        service.roll_back_model(None, version)
    service.control_run("pause", service.stored.submit_run())
    assert service.roll_back_model("default", version).current_number == 2
    assert service.roll_back_model().current_number == 1


def lose_rollback_answer(directory):
    """Return a service whose rollback from version 3 has taken effect, and got no answer."""
    service = LossyService(directory)
    for number in (2, 3):
        service.add_version()
        service.stored.change_series("promote_version", number)
    with pytest.raises(NoLeaderError):
        service.roll_back_model()
    return service


def copy_service(service, directory):
    """Return a service with the leader of `service`, and a copy of `directory / "original"` without state."""
    shutil.copytree(directory / "original", directory / "copy")
    shutil.rmtree(load_operator(directory / "copy").state_directory, ignore_errors=True)
    other_service = Service(directory / "copy")
    other_service._send_request = service._send_request
    return other_service


def test_rollback_that_is_repeated_from_a_copy_of_the_bundle_goes_back_one_version(tmp_path, caplog):
    other_service = copy_service(lose_rollback_answer(tmp_path / "original"), tmp_path)
    assert [other_service.roll_back_model().current_number for _ in range(2)] == [2, 1]
    assert caplog.text.count("has changed nothing") == 1


def test_rollback_after_a_lost_confirmation_is_no_repeat(tmp_path):
    service = lose_rollback_answer(tmp_path)
    service.loses_confirmations = True
    assert service.roll_back_model().current_number == 2
    with pytest.raises(NoLeaderError):
        service.roll_back_model()
    service.loses_confirmations = False
    assert service.roll_back_model().current_number == 1


def lose_submission_answer(directory, **options):
    """Return a service whose submission of `directory / "next.toml"` has taken effect, and got no answer."""
    service = LossyService(directory / "original")
    (directory / "next.toml").write_text("")
    with pytest.raises(NoLeaderError):
        service.submit_run(directory / "next.toml", **options)
    return service


@pytest.mark.parametrize("every", [None, "1h"])
def test_submission_that_is_repeated_from_a_copy_of_the_bundle_makes_one_run(
    tmp_path, monkeypatch, caplog, every
):
    monkeypatch.setattr(service_module, "CONFIRMATION_TIMEOUT_SECONDS", 0.0)
    service = lose_submission_answer(tmp_path, every=every)
    run_count = len(service.stored.state.runs)
    entry = copy_service(service, tmp_path).submit_run(tmp_path / "next.toml", every=every)
    assert len(service.stored.state.runs) == run_count and "has added nothing" in caplog.text
    assert service.submit_run(tmp_path / "next.toml", every=every).id != entry.id


def test_equal_submission_waits_for_the_confirmation_of_a_concurrent_one(tmp_path, monkeypatch):
    service = lose_submission_answer(tmp_path)
    run = list(service.stored.state.runs)[-1]
    monkeypatch.setattr(service_module.time, "sleep", lambda _: service._send_request(ConfirmSubmission(run)))
    assert copy_service(service, tmp_path).submit_run(tmp_path / "next.toml").id != run


def test_submission_after_a_lost_confirmation_is_no_repeat(tmp_path):
    service = lose_submission_answer(tmp_path)
    service.loses_confirmations = True
    run = service.submit_run(tmp_path / "next.toml").id
    service.loses_confirmations = False
    assert service.submit_run(tmp_path / "next.toml").id != run


@pytest.mark.parametrize("is_submitter", [False, True])
@pytest.mark.parametrize("action", ["pause", "cancel"])
def test_only_the_submitters_command_for_its_run_ends_the_repeats(tmp_path, is_submitter, action):
    service = lose_submission_answer(tmp_path)
    run = (service if is_submitter else copy_service(service, tmp_path)).control_run(action).id
    assert (service.submit_run(tmp_path / "next.toml").id != run) == is_submitter


def test_submission_after_a_repeated_pause_of_its_run_is_no_repeat(tmp_path):
    service = lose_submission_answer(tmp_path)
    service._has_lost_answer = False
    with pytest.raises(NoLeaderError):
        service.control_run("pause")
    run = service.control_run("pause").id
    assert service.submit_run(tmp_path / "next.toml").id != run


def test_rollback_after_a_refused_promotion_is_still_a_repeat(tmp_path):
    service = lose_rollback_answer(tmp_path)
    with pytest.raises(InputError, match="no version 9"):
        service.promote_version(None, 9)
    assert service.roll_back_model().current_number == 2


def test_rollback_after_the_retry_window_is_no_repeat(tmp_path):
    service = lose_rollback_answer(tmp_path)
    service.stored.now += RETRY_WINDOW_SECONDS
    assert service.roll_back_model().current_number == 1


def promote_by_run(service):
    """Add a version and make it current, as a scheduled run does."""
    series = service.stored.state.models["default"]
    series = series.add_version(msgspec.structs.replace(series.versions[-1], number=series.next_number))
    service.stored.apply_change(ServiceState.put_series, series.promote_version(series.next_number - 1))


def test_repeated_rollback_is_refused_once_a_run_has_made_another_version_current(tmp_path):
    service = lose_rollback_answer(tmp_path)
    promote_by_run(service)
    with pytest.raises(InputError, match="version 4 has become current since"):
        service.roll_back_model()
    assert service.roll_back_model(None, 2).current_number == 2


def test_rollback_of_a_version_whose_run_was_submitted_since_is_no_repeat(tmp_path):
    service = lose_rollback_answer(tmp_path)
    service.add_version()
    service.stored.change_series("promote_version", 4)
    assert service.roll_back_model().current_number == 2


def test_repeated_promotion_keeps_the_version_that_a_run_has_made_current_since(tmp_path):
    service = LossyService(tmp_path)
    service.add_version()
    with pytest.raises(NoLeaderError):
        service.promote_version()
    promote_by_run(service)
    assert service.promote_version().current_number == 3


def test_repeated_promotion_is_refused_once_a_run_has_added_a_version(tmp_path):
    service = LossyService(tmp_path)
    service.add_version()
    run = service.stored.submit_run()
    with pytest.raises(NoLeaderError):
        service.promote_version()
    service.stored.finish_run(run)
    for _ in range(2):
        with pytest.raises(InputError, match="version 3 has been added since"):
            service.promote_version()
    assert service.get_model().current_number == 2
    assert service.promote_version(None, 3).current_number == 3


def test_repeated_cancel_ignores_a_later_run(tmp_path):
    service = LossyService(tmp_path)
    run = service.stored.submit_run()
    with pytest.raises(NoLeaderError):
        service.control_run("cancel")
    later_run = service.stored.submit_run()
    assert (service.control_run("cancel").id, service.stored.get_status(later_run)) == (run, "running")


@pytest.mark.parametrize("version", [None, 1])
def test_promotion_after_another_command_for_its_model_is_no_repeat(tmp_path, version):
    service = LossyService(tmp_path)
    service.add_version()
    with pytest.raises(NoLeaderError):
        service.promote_version()
    service.roll_back_model(None, version)
    service.add_version()
    assert service.promote_version().current_number == 3


def test_cancel_after_a_submission_is_no_repeat(tmp_path):
    service = LossyService(tmp_path)
    service.stored.submit_run()
    with pytest.raises(NoLeaderError):
        service.control_run("cancel")
    (tmp_path / "next.toml").write_text("")
    run = service.submit_run(tmp_path / "next.toml").id
    assert (service.control_run("cancel").id, service.stored.get_status(run)) == (run, "cancelled")


def test_submission_after_the_cancellation_of_its_run_is_no_repeat(tmp_path):
    service = LossyService(tmp_path)
    (tmp_path / "next.toml").write_text("")
    with pytest.raises(NoLeaderError):
        service.submit_run(tmp_path / "next.toml")
    cancelled = service.control_run("cancel")
    assert service.submit_run(tmp_path / "next.toml").id != cancelled.id


def test_promotion_after_a_submission_for_its_model_is_no_repeat(tmp_path):
    service = LossyService(tmp_path)
    service.add_version()
    with pytest.raises(NoLeaderError):
        service.promote_version()
    (tmp_path / "next.toml").write_text("")
    service.control_run("cancel", service.submit_run(tmp_path / "next.toml").id)
    service.add_version()
    assert service.promote_version().current_number == 3


def test_repeated_resume_succeeds_after_the_run_has_finished(tmp_path):
    service = LossyService(tmp_path)
    run = service.stored.submit_run()
    with pytest.raises(NoLeaderError):
        service.control_run("resume")
    service.stored.finish_run(run)
    assert service.control_run("resume").status == "finished"


async def test_refused_submission_is_not_repeated(coordinator):
    coordinator.refusal = RefusalError(Reason.NOT_FOUND, "model 'default' has no version 7")
    with pytest.raises(InputError, match=r"^model 'default' has no version 7$"):
        await coordinator.submit_run(parent=7)
    assert len(coordinator.run_ids) == 1


def test_equal_submissions_at_once_get_different_ids(tmp_path):
    with reserve_run_id(tmp_path, b"request") as first_id, reserve_run_id(tmp_path, b"request") as second_id:
        assert first_id != second_id


def test_submission_after_the_retry_window_is_a_new_one(tmp_path):
    with pytest.raises(NoLeaderError), reserve_run_id(tmp_path, b"request") as first_id:
        raise NoLeaderError
    [path] = tmp_path.glob("*/*")
    os.utime(path, (0, path.stat().st_mtime - RETRY_WINDOW_SECONDS - 1))
    with reserve_run_id(tmp_path, b"request") as second_id:
        assert second_id != first_id


def test_unwritable_state_directory_does_not_prevent_a_submission(tmp_path):
    (tmp_path / "file").touch()
    with reserve_run_id(tmp_path / "file" / "state", b"request") as run_id:
        assert len(run_id) == 16


def test_promotion_of_the_latest_version_is_refused_if_another_arrives_before_it():
    state = create_service_with_version().state
    (series,) = state.models.values()
    request = PromoteVersion(series.name, 1, is_implicit=True)
    second = msgspec.structs.replace(series.get_version(1), number=2)
    state = state.put_series(series.add_version(second).promote_version(2))
    with pytest.raises(InputError, match="version 1 is no longer the latest"):
        change_model(state, request, 0.0)
    named = change_model(state, PromoteVersion(series.name, 1), 0.0)
    assert named.get_series(series.name).current_number == 1
