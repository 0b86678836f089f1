"""Expected failures for short rows of docs/known-issues.md. Each asserts what a user would expect."""

import shutil
import time
from unittest import mock

import pytest

from fallowmere.config import load_node
from fallowmere.provisioning.provision import provision
from fallowmere.serial_numbers import is_revoked
from fallowmere.transport.identity import load_certificate
from tests.lifecycle.stored_simulation import SCORED_TABLE
from tests.simulation.consensus import check_scenario
from tests.simulation.scenario_steps import get_machines
from tests.support.bundles import create_run
from tests.support.commands import invoke_command, run_command
from tests.support.stored_runs import extract_fixture

pytestmark = pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")


def test_damaged_export_of_bf1bf5d_is_refused(tmp_path, monkeypatch):
    extract_fixture("run_bf1bf5d", tmp_path)
    monkeypatch.chdir(tmp_path)
    content = bytearray((path := tmp_path / "bank-export" / "model.safetensors").read_bytes())
    header_size = 8 + int.from_bytes(content[:8], "little")
    content[header_size + 4000] ^= 1
    path.write_bytes(content)
    assert invoke_command("predict", "bank-export", SCORED_TABLE, "--output", "scores.parquet").exit_code


def test_restored_registry_revokes_a_rekey_that_is_ahead_of_the_clock(tmp_path):
    provision(run := create_run(), directory := tmp_path / "consortium")
    backup, bank = shutil.copytree(directory, tmp_path / "backup"), run.banks[0]
    with mock.patch("time.time", return_value=time.time() + 3600):
        run_command("provision", "rekey", directory, bank)
    run_command("provision", "revoke", backup, bank, "--offline")
    serial = load_certificate(directory / "bundles" / bank / "certificate.pem").serial_number
    assert is_revoked(bank, serial, load_node(backup / "bundles" / "operator").revocations.serials)


def test_rebooted_replica_of_three_rejoins_while_another_is_down():
    async def inject_faults(replicas, workload, _):
        await workload.wait_for_recovery(round_count=2)
        leader, rebooted, dead = (machine.name for machine in get_machines(replicas))
        await replicas.kill_replica(dead)
        await replicas.kill_replica(rebooted, loses_power=True)
        replicas.start_replica(rebooted)
        await workload.wait_for_recovery([leader, rebooted])
        replicas.start_replica(dead)

    check_scenario(inject_faults, 1, 3)
