"""Expected failures for the run service's rows of docs/known-issues.md."""

import dataclasses
import random

import pytest

from fallowmere.config import load_node
from fallowmere.coordinator.revocations import RevocationRecovery, get_host_copy_path
from fallowmere.provisioning.provision import provision
from tests.control.test_retries import copy_service, lose_rollback_answer
from tests.simulation.service_world import ServiceWorld, draw_service_scenario
from tests.simulation.test_hung_merges import HUNG_ROUND, run_with_hung_merge
from tests.support.bundles import create_run

REASON = "docs/known-issues.md"


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=REASON)
def test_rollback_from_another_copy_after_a_lost_confirmation_is_a_new_one(tmp_path):
    service = lose_rollback_answer(tmp_path / "original")
    other_service = copy_service(service, tmp_path)
    service.loses_confirmations = True
    service.roll_back_model()
    service.loses_confirmations = False
    assert other_service.roll_back_model().current_number == 1


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=REASON)
def test_round_whose_seal_has_a_revoked_member_is_retried():
    async def revoke_aggregator(world, service):
        (machine,) = service.runner.leader.machines.values()
        await world.faults._revoke_member(service.runner, machine.sums.seal.requests[0].aggregator)

    assert run_with_hung_merge(revoke_aggregator, is_masked=True).commits[HUNG_ROUND].record.contributions


@pytest.mark.xfail(strict=False, raises=AssertionError, reason=REASON)
def test_restore_that_looks_like_a_reboot_gives_no_round_a_second_sum():
    for seed in range(30):
        rng = random.Random(seed)
        scenario = dataclasses.replace(draw_service_scenario(rng, ("restore_replicas",)), replica_count=1)
        (world := ServiceWorld(scenario, rng)).run_checks(seed, {})
        assert all(world._count_sums(*key) <= 1 for key in world.restored_rounds)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason=REASON)
def test_coordinator_whose_whole_disk_is_restored_admits_no_revoked_member(tmp_path, monkeypatch):
    monkeypatch.setenv("XDG_CACHE_HOME", str(tmp_path / "cache"))
    provision(create_run(), tmp_path)
    node = load_node(bundle := tmp_path / "bundles" / "coordinator-0")
    node.state_directory.mkdir(parents=True, exist_ok=True)
    (node.state_directory / "lock").touch()
    RevocationRecovery(node, force_recovery=False).accept_complete_list(frozenset())
    paths = [path for path in (*bundle.rglob("*"), get_host_copy_path(node)) if path.is_file()]
    snapshot = {path: path.read_bytes() for path in paths}
    node.revocations.add(frozenset({7}))
    for path in {*bundle.rglob("*.json"), *snapshot}:
        path.write_bytes(snapshot[path]) if path in snapshot else path.unlink()
    recovery = RevocationRecovery(load_node(bundle), force_recovery=False)
    assert recovery.is_waiting or 7 in recovery.get_report().serials
