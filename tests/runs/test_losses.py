"""What a leader concludes from the catalog that a bank has kept through a restore."""

from msgspec.structs import replace

from fallowmere.coordinator.run_store import decode_state, encode_changes
from fallowmere.monitoring.service import list_service_tables
from fallowmere.runs.losses import REPORT_SECONDS, list_recent_losses, record_losses
from fallowmere.runs.requests import ServiceStatus
from fallowmere.runs.state import ServiceState, create_catalog
from tests.runs.states import create_service_with_version


def get_head_rounds(state):
    return {entry.stream: entry.last_round for entry in state.runs.values()}


def test_runs_and_versions_after_a_backup_are_named_once():
    service = create_service_with_version()
    restored = service.state.put_history("old").put_history("new")
    runs = []
    for _ in range(4):
        runs.append(service.submit_run())
        service.finish_run(runs[-1])
    catalog = create_catalog(service.state.put_history("old"))
    assert create_catalog(restored).may_have_lost_results(catalog)
    state = record_losses(restored, catalog, get_head_rounds(restored), 0.0)
    assert [result.run for result in state.lost_results] == runs and state.lost_results[-1].version == 5
    assert record_losses(state, catalog, get_head_rounds(restored), 1.0) == state
    assert decode_state(encode_changes(ServiceState(), state)[0]).lost_results == state.lost_results
    (table,) = list_service_tables(ServiceStatus(lost_results=list_recent_losses(state, 1.0)))
    assert [row[0] for row in table.rows] == runs and not list_recent_losses(state, REPORT_SECONDS)


def test_reboot_and_another_deployment_lose_nothing():
    state = create_service_with_version().state.put_history("old")
    catalog, rebooted = create_catalog(state), state.put_history("new")
    assert not create_catalog(rebooted).may_have_lost_results(catalog)
    assert not record_losses(rebooted, catalog, get_head_rounds(state), 0.0).lost_results
    assert not record_losses(replace(state, histories=("new",)), catalog, {"other": 0}, 0.0).lost_results
