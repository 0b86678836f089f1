"""Runs the command line of each unit without systemd, and compares its exit code with the restart policy."""

import configparser
import socket
import subprocess
import sys

import pytest

from fallowmere.config import AggregatorConfig, CoordinatorConfig
from fallowmere.provisioning.provision import get_bundle_directory, provision
from tests.support.bundles import HOST, create_run


def read_service(output_directory, name):
    """Return the `[Service]` section of the unit of `name`."""
    [unit_path] = get_bundle_directory(output_directory, name).glob("*.service")
    unit = configparser.ConfigParser(interpolation=None)
    unit.read(unit_path)
    return unit["Service"]


def run_unit(output_directory, name):
    """Return the result of the `ExecStart` of `name`, and whether systemd would restart it."""
    bundle = get_bundle_directory(output_directory, name)
    service = read_service(output_directory, name)
    replacements = {
        f"/etc/{service['StateDirectory']}": bundle,
        "${STATE_DIRECTORY}": output_directory / "state",
    }
    arguments = [replacements.get(word, word) for word in service["ExecStart"].split()[1:]]
    result = subprocess.run([sys.executable, "-m", "fallowmere", *arguments], capture_output=True, text=True)
    assert service["Restart"] == "on-failure"
    return result, result.returncode not in (0, int(service["RestartPreventExitStatus"]))


@pytest.mark.parametrize(
    ("name", "damaged_files", "message"),
    [
        ("coordinator-0", ["run.toml"], "run.toml"),
        ("aggregator-0", ["key.pem"], "cannot load certificate"),
        ("bank-a", [], "set data_directory in node.toml"),
    ],
)
def test_invalid_bundle_is_not_restarted(tmp_path, name, damaged_files, message):
    provision(create_run(), tmp_path)
    for file_name in damaged_files:
        (get_bundle_directory(tmp_path, name) / file_name).write_text("invalid")
    result, is_restarted = run_unit(tmp_path, name)
    assert message in result.stderr
    assert result.returncode != 0
    assert not is_restarted


def test_only_a_server_with_a_privileged_port_has_a_capability(tmp_path):
    coordinator = CoordinatorConfig(name="coordinator", host=HOST, port=1024)
    aggregator = AggregatorConfig(name="leaf", host=HOST, port=443)
    provision(create_run(coordinators=(coordinator,), aggregators=(aggregator,)), tmp_path)
    for name, expected in {"leaf": "CAP_NET_BIND_SERVICE", "coordinator": "", "bank-a": ""}.items():
        service = read_service(tmp_path, name)
        assert service["AmbientCapabilities"] == service["CapabilityBoundingSet"] == expected


@pytest.mark.parametrize("name", ["coordinator-0", "aggregator-0", "bank-a"])
def test_sighup_is_restarted(tmp_path, name):
    provision(create_run(), tmp_path)
    assert "SIGHUP" in read_service(tmp_path, name)["RestartForceExitStatus"].split()


def test_port_in_use_is_restarted(tmp_path):
    with socket.create_server((HOST, 0)) as other_server:
        aggregator = AggregatorConfig(name="leaf", host=HOST, port=other_server.getsockname()[1])
        provision(create_run(aggregators=(aggregator,)), tmp_path)
        result, is_restarted = run_unit(tmp_path, "leaf")
    assert "cannot listen" in result.stderr
    assert is_restarted
