"""`Service` against a coordinator that loses its answers."""

import asyncio
import os

import msgspec
import pytest
from aiohttp import web

from fallowmere.cluster.addresses import PortReservations
from fallowmere.config import CoordinatorConfig
from fallowmere.control.service import NoLeaderError, Service
from fallowmere.control.submission_ids import RETRY_WINDOW_SECONDS, reserve_run_id
from fallowmere.errors import InputError
from fallowmere.protocol.refusals import Reason, RefusalError
from fallowmere.provisioning.provision import provision
from fallowmere.runs.entries import RunEntry
from fallowmere.runs.requests import OPERATOR_PATH, ServiceStatus, SubmitRun
from fallowmere.transport.server import serve
from tests.support.bundles import HOST, create_run, get_member_credentials


class ScriptedCoordinator:
    """Records the id of each submission, and then raises `refusal` if there is one."""

    def __init__(self, directory):
        self.directory, self.run_ids, self.refusal = directory, [], None

    async def handle_request(self, request):
        spec = msgspec.json.decode(await request.read(), type=SubmitRun).spec
        self.run_ids.append(spec.id)
        if self.refusal:
            raise self.refusal
        entry = RunEntry(id=spec.id, name=spec.name, sequence=1, spec_digest="0" * 64, submit_time=0.0)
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
