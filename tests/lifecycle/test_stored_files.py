"""Commands on a directory that is damaged, or that belongs to another command."""

import json
from pathlib import Path

import pytest

from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.hashing import compute_digest
from fallowmere.provisioning.provision import provision
from tests.support.bundles import create_run
from tests.support.commands import run_command
from tests.support.stored_runs import extract_fixture

DAMAGES = [(b'"round":1,', b'"round":\0,'), (b"bank-a", b"bank-\xff"), (b"bank-a", b"bank-z")]


@pytest.fixture(autouse=True)
def extract_run(tmp_path, monkeypatch):
    extract_fixture("run_v1", tmp_path)
    monkeypatch.chdir(tmp_path)


def read_files(directory):
    return {path: path.read_bytes() for path in Path(directory).rglob("*") if path.is_file()}


def damage_log(replica_number, old, new):
    path = Path(f"run/coordinators/coordinator-{replica_number}/commits.jsonl")
    assert old in path.read_bytes()
    path.write_bytes(path.read_bytes().replace(old, new, 1))


def test_simulate_leaves_a_provisioned_directory_unchanged():
    provision(create_run(), Path("consortium"))
    expected = read_files("consortium")
    output = run_command("simulate", "data", "--output", "consortium", "--rounds", 1, exit_code=1)
    assert "is not a run directory" in output
    assert read_files("consortium") == expected


@pytest.mark.parametrize(("old", "new"), DAMAGES)
def test_export_needs_one_intact_commit_log(old, new):
    for replica_number in (1, 2):
        damage_log(replica_number, old, new)
    assert "Exported round 2" in run_command("export", "run", "--output", "export")
    damage_log(3, old, new)
    assert "is damaged at round" in run_command("export", "run", "--output", "export", exit_code=1)


def write_abandoned_log(replica_number):
    """Give that replica another round 2, and two more rounds."""
    path = Path(f"run/coordinators/coordinator-{replica_number}/commits.jsonl")
    *lines, last = path.read_bytes().splitlines()
    for round_number in (2, 3, 4):
        changes = {"round": round_number, "parent": compute_digest(lines[-1]), "epoch": 9}
        lines.append(json.dumps(json.loads(last) | changes).encode())
    path.write_bytes(b"\n".join([*lines, b""]))


@pytest.mark.parametrize("replica_number", [1, 3])
def test_longer_log_that_the_majority_contradicts_is_ignored(replica_number):
    write_abandoned_log(replica_number)
    assert "Exported round 2" in run_command("export", "run", "--output", "export")
    assert json.loads(run_command("status", "run", "--json"))["committed_rounds"] == 2
    assert len(CommitHistory(RunDirectory(Path("run"))).read_new_records()) == 3


def test_logs_that_differ_without_a_majority_are_refused():
    write_abandoned_log(1)
    Path("run/coordinators/coordinator-2/commits.jsonl").unlink()
    assert "differ at round 2" in run_command("export", "run", "--output", "export", exit_code=1)
