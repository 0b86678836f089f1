"""The fork server runs each program in a process of its own, and leaves none behind."""

import subprocess
import sys

import pytest

from fallowmere.client.versions import EXPORT_MODULE
from tests.client.following import start_following

PROGRAM = """
import asyncio, os, signal, sys, tempfile, time
import psutil
from fallowmere.client.export_server import ExportServer

state = []

def run_program(argument):
    state.append(os.nice(0) if argument == "niceness" else argument)
    print(os.getpid() if argument == "hang" else f"{state} {sys.stdin.read()}", flush=True)
    if argument == "hang":
        time.sleep(600)
    if argument == "crash":
        os.kill(os.getpid(), signal.SIGKILL)
    return len(argument)

async def run(argument, stdout=None, niceness=0):
    stdin, stdout = tempfile.TemporaryFile(), stdout or tempfile.TemporaryFile()
    os.pwrite(stdin.fileno(), b"input", 0)
    exit_code = await server.run_program(argument, stdin, stdout, niceness)
    return exit_code, os.pread(stdout.fileno(), 100, 0).decode().strip()

async def start_hanging_program():
    task = asyncio.create_task(run("hang", stdout := tempfile.TemporaryFile()))
    while not (text := os.pread(stdout.fileno(), 100, 0)):
        await asyncio.sleep(0.01)
    return task, int(text)

async def check_results():
    assert await run("a") == (1, "['preloaded', 'a'] input")
    assert (await run("crash"))[0] == -signal.SIGKILL
    assert await run("bc") == (2, "['preloaded', 'bc'] input")

async def check_niceness():
    for niceness in (3, 0):
        expected = min(os.nice(0) + niceness, 19)
        assert (await run("niceness", niceness=niceness))[1] == f"['preloaded', {expected}] input"

async def check_cancellation():
    task, pid = await start_hanging_program()
    task.cancel()
    await asyncio.wait([task])
    assert task.cancelled() and not psutil.pid_exists(pid)

async def check_lost_server():
    (child,) = psutil.Process().children()
    child.kill()
    child.wait()
    assert await run("a") == (None, "")

async def check_killed_client():
    await start_hanging_program()
    os._exit(0)

server = ExportServer(run_program, lambda: state.append("preloaded"))
asyncio.run(globals()["check_" + sys.argv[1]]())
"""


@pytest.mark.parametrize("case", ["results", "niceness", "cancellation", "lost_server", "killed_client"])
def test_export_server(case):
    # Every descendant holds standard error open, so this also waits for their ends.
    command = [sys.executable, "-c", PROGRAM, case]
    result = subprocess.run(command, stdin=subprocess.DEVNULL, capture_output=True, text=True, timeout=60)
    assert result.returncode == 0, result.stderr


def test_program_has_its_streams_if_those_of_the_client_were_closed():
    command = ["sh", "-c", '"$@" <&- >&-', "sh", sys.executable, "-c", PROGRAM, "results"]
    result = subprocess.run(command, stderr=subprocess.PIPE, text=True, timeout=60)
    assert result.returncode == 0, result.stderr


async def test_following_client_starts_no_interpreter_for_an_export(tmp_path, monkeypatch):
    # Every interpreter that the deployment starts records its arguments.
    (tmp_path / "sitecustomize.py").write_text(
        f"import sys\nprint(sys.orig_argv, file=open({str(tmp_path / 'commands')!r}, 'a'), flush=True)\n"
    )
    monkeypatch.setenv("PYTHONPATH", str(tmp_path), prepend=":")
    async with start_following(tmp_path, ("bank-a",)) as deployment:
        await deployment.wait_for_version(1)
    commands = (tmp_path / "commands").read_text()
    assert "--follow" in commands
    assert EXPORT_MODULE not in commands
