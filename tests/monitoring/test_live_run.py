"""The cached history, against scripted coordinators."""

from collections import Counter
from dataclasses import replace
from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest

from fallowmere.config import CoordinatorConfig
from fallowmere.monitoring.live_run import CACHE_FILE_NAME, LiveRun
from fallowmere.monitoring.overview import create_overview
from fallowmere.monitoring.progress import assess_progress
from fallowmere.monitoring.servers import Monitor, ServerHealth, ServerReport
from fallowmere.protocol.settings import RoundSettings
from fallowmere.runs.requests import ServiceStatus
from fallowmere.transport.identity import Role
from tests.monitoring.observations import create_leader, create_records
from tests.support.bundles import create_run


class ScriptedMonitor:
    """A leader that has `records`, and a follower that lacks the last of them."""

    def __init__(self, state_directory, records):
        self.operator = SimpleNamespace(
            bundle_directory=state_directory, state_directory=state_directory, run=create_run()
        )
        self.submitted_run = None
        self.request_counts = Counter()
        self._records = records

    async def fetch_reports(self):
        head_round = self._records[-1].round
        leader = create_leader(round=head_round + 1)
        return [
            ServerReport(ServerHealth("leader", Role.COORDINATOR, True, head_round, ""), leader),
            ServerReport(ServerHealth("follower", Role.COORDINATOR, True, head_round - 1, "")),
        ]

    async def fetch_record(self, coordinator, round_number):
        self.request_counts[coordinator] += 1
        return self._records[round_number]


async def test_each_record_is_fetched_once_and_from_a_follower_if_it_has_it(tmp_path):
    for round_count, expected_count in ((100, 100), (110, 9)):
        monitor = ScriptedMonitor(tmp_path, create_records(round_count))
        assert (await LiveRun(monitor).fetch_observation()).history.committed_rounds == round_count
        assert monitor.request_counts == {"follower": expected_count, "leader": 1}


@pytest.mark.parametrize("round_count", [5, 20, 21, 50])
async def test_cache_of_another_history_is_replaced(tmp_path, round_count):
    await LiveRun(ScriptedMonitor(tmp_path, create_records(20, ["old"]))).fetch_observation()
    monitor = ScriptedMonitor(tmp_path, create_records(round_count, ["new"]))
    assert (await LiveRun(monitor).fetch_observation()).history.merged_counts == {"new": round_count}


async def test_damaged_or_unwritable_cache_is_ignored(tmp_path):
    (tmp_path / CACHE_FILE_NAME).write_text("{")
    for state_directory in (tmp_path, tmp_path / CACHE_FILE_NAME / "state"):
        observation = await LiveRun(ScriptedMonitor(state_directory, create_records(3))).fetch_observation()
        assert observation.history.committed_rounds == 3


@pytest.mark.parametrize(
    ("head_round", "answer_count", "is_finished"),
    [(24, 3, True), (23, 3, True), (5, 3, False), (5, 2, False), (5, 1, False)],
)
async def test_run_is_not_finished_after_a_restore_that_has_no_leader_yet(
    tmp_path, head_round, answer_count, is_finished
):
    monitor = ScriptedMonitor(tmp_path, create_records(24))
    coordinators = tuple(CoordinatorConfig(name=name, host=f"{name}.example", port=1) for name in "abc")
    run = monitor.operator.run = create_run(rounds=RoundSettings(count=24), coordinators=coordinators)
    await LiveRun(monitor).fetch_observation()

    async def fetch_reports():
        return [
            ServerReport(ServerHealth(server.name, Role.COORDINATOR, False, head_round, ""))
            for server in run.coordinators[:answer_count]
        ]

    monitor.fetch_reports = fetch_reports
    assert (await LiveRun(monitor).fetch_observation()).has_finished == is_finished


async def test_contradicted_end_is_unknown_until_a_coordinator_confirms_it(tmp_path):
    monitor = ScriptedMonitor(tmp_path, create_records(24))
    coordinators = tuple(CoordinatorConfig(name=name, host=f"{name}.example", port=1) for name in "abc")
    monitor.operator.run = create_run(rounds=RoundSettings(count=24), coordinators=coordinators)
    await LiveRun(monitor).fetch_observation()
    for head_round, expected_state, expected_text in [
        (None, "unreachable", "was the last round"),
        (5, "no_leader", "restored from a backup"),
        (None, "unreachable", "restored from a backup"),
        (24, "no_leader", "was the last round"),
        (None, "unreachable", "was the last round"),
    ]:
        health = ServerHealth("a", Role.COORDINATOR, False, head_round, "", head_round is not None)
        monitor.fetch_reports = AsyncMock(return_value=[ServerReport(health)])
        progress = assess_progress(await LiveRun(monitor).fetch_observation())
        assert progress.state == expected_state
        assert expected_text in progress.explanation


@pytest.mark.parametrize("run_prefix", [None, "aaaa"])
async def test_cache_says_nothing_of_the_service_or_of_another_run(tmp_path, run_prefix):
    scripted = ScriptedMonitor(tmp_path, create_records(24))
    scripted.operator.run = create_run(rounds=RoundSettings(count=24))
    leader = replace((await scripted.fetch_reports())[0], service=ServiceStatus())
    scripted.fetch_reports = AsyncMock(return_value=[leader])
    assert (await LiveRun(scripted).fetch_observation()).service is not None

    monitor = Monitor(scripted.operator, {}, run_prefix)
    monitor._fetch_body = AsyncMock(side_effect=ConnectionRefusedError)
    overview = create_overview(await LiveRun(monitor).fetch_observation())
    assert (overview.state, overview.service, overview.needs_servers) == ("unreachable", None, True)
    expected = (run_prefix, 0) if run_prefix else (scripted.operator.run.get_spec().id, 24)
    assert (overview.run_id, overview.committed_rounds) == expected
