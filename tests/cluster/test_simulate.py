"""`simulate` and `demo` as a user runs them."""

import json
import re
import shutil
import signal
import subprocess
import sys
import time
from contextlib import contextmanager

import psutil
import pyarrow.parquet as pq
import pytest

from fallowmere import api
from fallowmere.cluster.history import CommitHistory
from fallowmere.cluster.run_directory import RunDirectory
from fallowmere.data.files.layout import list_banks
from tests.support.processes import is_alive, select_processes, signal_processes
from tests.support.tables import create_table, write_bank

COMMAND = [sys.executable, "-m", "fallowmere"]
EXIT_TIMEOUT_SECONDS = 60


def run_command(*arguments):
    return subprocess.run([*COMMAND, *map(str, arguments)], capture_output=True, text=True, check=False)


def read_history(run_path):
    return CommitHistory(RunDirectory(run_path)).read_new_records()


def wait_for_round(launcher, run_path, round_number):
    while len(read_history(run_path)) <= round_number:
        assert launcher.poll() is None
        time.sleep(0.1)


@contextmanager
def start_endless_run(data_directory, run_path):
    arguments = ["simulate", data_directory, "--output", run_path, "--rounds", "100000"]
    with psutil.Popen([*COMMAND, *arguments]) as launcher:
        try:
            wait_for_round(launcher, run_path, 2)
            yield launcher
        finally:
            if launcher.poll() is None:
                launcher.kill()


def list_survivors(processes):
    deadline = time.monotonic() + EXIT_TIMEOUT_SECONDS
    while True:
        survivors = list(filter(is_alive, processes))
        if not survivors or time.monotonic() > deadline:
            return survivors
        time.sleep(0.1)


def test_run_writes_its_results_and_can_be_extended_but_not_changed(data_directory, tmp_path):
    arguments = ["simulate", data_directory, "--output", tmp_path]
    result = run_command(*arguments, "--rounds", 3, "--head", "local")
    assert result.returncode == 0, result.stderr
    assert "stands for one hour" in result.stderr
    first_summary, first_history = json.loads((tmp_path / "summary.json").read_text()), read_history(tmp_path)
    assert first_summary["committed_rounds"] == 3
    assert first_summary["is_budget_window_shortened"]
    assert (
        first_summary["budget_hours"]
        == first_summary["max_uploaded_bytes"] / first_summary["hourly_budget_bytes"]
    )
    assert 0 < first_summary["mean_average_precision"] < 1
    for bank in list_banks(data_directory):
        scores = pq.read_table(tmp_path / "predictions" / f"{bank}.parquet")
        assert scores.column_names == ["score"]
        assert len(scores) == pq.read_metadata(data_directory / bank / "test.parquet").num_rows

    result = run_command(*arguments, "--rounds", 6, "--head", "global")
    assert result.returncode == 1
    assert "training.head = 'local', not 'global'" in result.stderr
    assert json.loads((tmp_path / "summary.json").read_text()) == first_summary

    assert run_command(*arguments, "--rounds", 6).returncode == 0
    summary = json.loads((tmp_path / "summary.json").read_text())
    assert (summary["committed_rounds"], summary["head"]) == (6, "local")
    assert summary["wall_seconds"] > first_summary["wall_seconds"]
    assert summary["banks"] != first_summary["banks"]
    assert read_history(tmp_path)[:4] == first_history
    assert api.audit_run(tmp_path).verdict is api.Verdict.HELD


def test_two_banks_with_unusual_names_and_no_test_labels(tmp_path):
    write_bank(tmp_path / "data" / "Crédit #1 & Co", test=create_table(row_count=7).drop_columns("fraud"))
    write_bank(tmp_path / "data" / "banks")
    faults = api.FaultSchedule(faults=())
    settings = api.SimulationSettings(rounds=api.RoundSettings(count=3))
    summary = api.simulate(tmp_path / "data", tmp_path / "run", settings, faults=faults)
    assert (summary.committed_rounds, summary.mean_average_precision) == (3, None)
    assert [path.name for path in (tmp_path / "run" / "predictions").iterdir()] == ["Crédit #1 & Co.parquet"]


@pytest.mark.parametrize("file_name", ["train.parquet", "test.parquet"])
def test_bad_data_file_fails_before_any_server_starts(data_directory, tmp_path, file_name):
    copy = shutil.copytree(data_directory, tmp_path / "data")
    bad_path = copy / list_banks(copy)[-1] / file_name
    bad_path.write_bytes(bad_path.read_bytes()[:-100])
    with pytest.raises(api.InputError, match=re.escape(f"cannot read {bad_path}")):
        api.simulate(copy, tmp_path / "run")
    assert not (tmp_path / "run" / "coordinators").exists()
    assert RunDirectory(tmp_path / "run").read_manifest() is None


@pytest.mark.parametrize("signal_number", [signal.SIGINT, signal.SIGTERM, signal.SIGKILL])
def test_no_process_outlives_the_launcher(data_directory, tmp_path, signal_number):
    with start_endless_run(data_directory, tmp_path) as launcher:
        descendants = launcher.children(recursive=True)
        members = select_processes(descendants, "/etcd")
        assert len(members) >= 2
        # A stopped process cannot react to anything but SIGKILL.
        signal_processes([members[-1], descendants[-1]], signal.SIGSTOP)
        launcher.send_signal(signal_number)
        assert launcher.wait(EXIT_TIMEOUT_SECONDS) != 0
        assert list_survivors(descendants) == []


def test_run_resumes_after_its_launcher_was_killed(data_directory, tmp_path):
    with start_endless_run(data_directory, tmp_path) as launcher:
        descendants = launcher.children(recursive=True)
    assert list_survivors(descendants) == []
    history = read_history(tmp_path)
    with pytest.raises(api.InputError, match=f"cannot end before round {len(history)}"):
        api.simulate(
            data_directory,
            tmp_path,
            api.SimulationSettings(rounds=api.RoundSettings(count=history[-1].round)),
        )
    settings = api.SimulationSettings(rounds=api.RoundSettings(count=len(history) + 2))
    assert api.simulate(data_directory, tmp_path, settings).committed_rounds == len(history) + 2
    assert read_history(tmp_path)[: len(history)] == history
    assert api.audit_run(tmp_path).verdict is api.Verdict.HELD


def test_killed_nodes_are_restarted_and_a_killed_fork_server_ends_the_run(data_directory, tmp_path):
    with start_endless_run(data_directory, tmp_path) as launcher:
        second_launch = run_command("simulate", data_directory, "--output", tmp_path)
        assert "in use by another process" in second_launch.stderr

        (fork_server,) = launcher.children()
        signal_processes(fork_server.children(), signal.SIGKILL)
        wait_for_round(launcher, tmp_path, len(read_history(tmp_path)) + 2)

        descendants = launcher.children(recursive=True)
        fork_server.kill()
        assert launcher.wait(EXIT_TIMEOUT_SECONDS) == 1
        assert list_survivors(descendants) == []


def test_demo_passes_its_audit_and_beats_the_baselines(tmp_path):
    result = run_command("demo", "--output", tmp_path)
    assert result.returncode == 0, result.stderr
    assert "All five promises held" in result.stdout
    assert "hours of its budget" in result.stdout
    assert "rounds of 2 runs" in result.stdout
    assert len(list(tmp_path.glob("run/clients/*/models/default/current/model.onnx"))) == 12
    ours, fedadam, alone = map(float, re.findall(r"^[EF]\D+(0\.\d+) +0\.\d+$", result.stdout, re.MULTILINE))
    assert ours > max(fedadam, 1.2 * alone)
