"""The parent of all processes of a local cluster.

It loads the libraries and any compiled kernels once, then forks a child for each request on its
standard input, so that the children share those pages. When its standard input closes, which also
happens if the launcher is killed, it kills every child and grandchild.
"""

import ctypes
import gc
import os
import select
import signal
import sys
import traceback
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path
from typing import NoReturn

import msgspec

from fallowmere.client_imports import client_start_time
from fallowmere.errors import INPUT_ERROR_EXIT_CODE, FallowmereError, InputError

REAP_INTERVAL_SECONDS = 0.02

_PR_SET_PDEATHSIG = 1
_PR_SET_CHILD_SUBREAPER = 36


class SpawnRequest(msgspec.Struct, frozen=True):
    """Fork a child called `name` that runs `task` and appends its output to `log_path`."""

    name: str
    log_path: str
    task: bytes


class Started(msgspec.Struct, frozen=True, tag=True):
    """The child `name` leads the new process group `pid`."""

    name: str
    pid: int


class Exited(msgspec.Struct, frozen=True, tag=True):
    """The child `name` and the rest of its process group are gone. A negative code is a signal."""

    name: str
    exit_code: int


class ForkServer:
    """Serves `SpawnRequest` lines from standard input; each child calls `run_task(request.task)`."""

    def __init__(self, run_task: Callable[[bytes], None]) -> None:
        self._run_task = run_task
        self._names_by_pid: dict[int, str] = {}
        self._spawned_names: set[str] = set()
        self._replies = os.fdopen(os.dup(sys.stdout.fileno()), "wb")
        # Output of preloaded user code must not be mistaken for a reply.
        os.dup2(sys.stderr.fileno(), sys.stdout.fileno())

    def serve_requests(self) -> None:
        """Serve until standard input closes, then kill all children."""
        _set_process_attribute(_PR_SET_CHILD_SUBREAPER, 1)
        # A collection in a child would write to every object's header and copy the shared pages.
        gc.collect()
        gc.freeze()
        try:
            with suppress(BrokenPipeError):
                self._read_requests()
        finally:
            for pid in self._names_by_pid:
                signal_group(pid, signal.SIGKILL)
            _reap_processes(-1)

    def _read_requests(self) -> None:
        buffered = b""
        while True:
            if select.select([sys.stdin], [], [], REAP_INTERVAL_SECONDS)[0]:
                if not (chunk := os.read(sys.stdin.fileno(), 1 << 16)):
                    return
                *lines, buffered = (buffered + chunk).split(b"\n")
                for line in lines:
                    self._spawn_child(msgspec.json.decode(line, type=SpawnRequest))
            self._report_exits()

    def _spawn_child(self, request: SpawnRequest) -> None:
        parent_pid = os.getpid()
        if (pid := os.fork()) == 0:
            self._run_child(request, parent_pid)
        os.setpgid(pid, pid)
        self._names_by_pid[pid] = request.name
        self._spawned_names.add(request.name)
        self._send_reply(Started(request.name, pid))

    def _run_child(self, request: SpawnRequest, parent_pid: int) -> NoReturn:
        exit_code = 1
        try:
            os.setpgid(0, 0)
            _set_process_attribute(_PR_SET_PDEATHSIG, signal.SIGKILL)
            if os.getppid() == parent_pid:
                self._replies.close()
                _redirect_streams(Path(request.log_path))
                if request.name in self._spawned_names:
                    # This server's lifetime has paid for a connection of the previous child with that name.
                    client_start_time.set(None)
                self._run_task(request.task)
                exit_code = 0
        except FallowmereError as error:
            print(error, file=sys.stderr)
            exit_code = INPUT_ERROR_EXIT_CODE if isinstance(error, InputError) else 1
        except BaseException:
            traceback.print_exc()
        finally:
            os._exit(exit_code)

    def _report_exits(self) -> None:
        while self._names_by_pid:
            pid, status = os.waitpid(-1, os.WNOHANG)
            if pid == 0:
                return
            if name := self._names_by_pid.pop(pid, None):
                # The next run of a coordinator needs the ports and the files of its etcd member.
                signal_group(pid, signal.SIGKILL)
                _reap_processes(-pid)
                self._send_reply(Exited(name, os.waitstatus_to_exitcode(status)))

    def _send_reply(self, reply: Started | Exited) -> None:
        self._replies.write(msgspec.json.encode(reply) + b"\n")
        self._replies.flush()


def signal_group(pid: int, signal_number: signal.Signals) -> None:
    """Send `signal_number` to the process group `pid`, if it still has a member."""
    with suppress(ProcessLookupError):
        os.killpg(pid, signal_number)


def _reap_processes(pid_selector: int) -> None:
    with suppress(ChildProcessError):
        while True:
            os.waitpid(pid_selector, 0)


def _redirect_streams(log_path: Path) -> None:
    with Path(os.devnull).open("rb") as null_file, log_path.open("ab") as log_file:
        os.dup2(null_file.fileno(), sys.stdin.fileno())
        os.dup2(log_file.fileno(), sys.stdout.fileno())
        os.dup2(log_file.fileno(), sys.stderr.fileno())


def _set_process_attribute(option: int, value: int) -> None:
    if ctypes.CDLL(None, use_errno=True).prctl(option, ctypes.c_ulong(value), 0, 0, 0) != 0:
        raise OSError(ctypes.get_errno(), f"prctl option {option} failed")
