"""A run whose records have no settings is not taken for the next one."""

from types import SimpleNamespace
from unittest.mock import AsyncMock

import pytest
from msgspec.structs import replace

from fallowmere.config import load_run
from fallowmere.coordinator.stored_run import StoredRunCheck
from fallowmere.errors import InputError
from fallowmere.monitoring.live_run import LiveRun
from fallowmere.monitoring.servers import ServerHealth, ServerReport
from fallowmere.replication.commit_log import COMMIT_FILE_NAME, read_commits
from fallowmere.transport.identity import Role
from tests.lifecycle.stored_deployments import STAGES
from tests.monitoring.test_live_run import ScriptedMonitor
from tests.support.stored_runs import extract_fixture


@pytest.mark.parametrize("commit", STAGES)
@pytest.mark.parametrize("changes", [{}, {"seed": 1}, {"warm_start": "/model"}])
async def test_status_compares_the_settings_of_an_earlier_releases_run(tmp_path, commit, changes):
    extract_fixture(f"deployments_{commit}", tmp_path)
    for stage in STAGES[commit]:
        (path,) = (tmp_path / stage).glob(f"*/state/{COMMIT_FILE_NAME}")
        records, run = read_commits(path.parent)[0], load_run(path.parents[1] / "run.toml")
        monitor = ScriptedMonitor(tmp_path / stage, records)
        monitor.operator.run = replace(run, training=replace(run.training, **changes))
        health = ServerHealth("a", Role.COORDINATOR, True, records[-1].round, "")
        monitor.fetch_reports = AsyncMock(return_value=[ServerReport(health)])
        observation = await LiveRun(monitor).fetch_observation()
        assert bool(observation.run_conflict) == bool(changes), stage
        assert observation.has_finished == (stage.startswith("finished") and not changes), stage


@pytest.mark.parametrize("commit", STAGES)
async def test_coordinator_refuses_an_unfinished_cold_run_for_a_warm_start(tmp_path, commit):
    extract_fixture(f"deployments_{commit}", tmp_path)
    (path,) = (tmp_path / "mid_run").glob(f"*/state/{COMMIT_FILE_NAME}")
    records, run = read_commits(path.parent)[0], load_run(path.parents[1] / "run.toml")
    run = replace(run, training=replace(run.training, warm_start="/model"))
    replica = SimpleNamespace(get_record=AsyncMock(return_value=records[0]))
    check = StoredRunCheck(SimpleNamespace(run=run, state_directory=path.parent), replica)
    with pytest.raises(InputError, match="warm_start was unset"):
        await check.check_head(records[-1])
