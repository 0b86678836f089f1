"""Forks the exports of a following client from a copy of its process (journal/export-cost.md).

A new interpreter takes 2 to 3 s of CPU time for its imports, more than the export itself. The client cannot
fork later, because another thread may hold a lock by then.
"""

import asyncio
import ctypes
import gc
import os
import select
import signal
import socket
import sys
from collections.abc import Callable
from contextlib import suppress
from contextvars import ContextVar
from functools import partial
from typing import IO

from fallowmere.client.child_processes import fork_child

# The start of a run keeps a bank's cores busy. During its rounds they are mostly idle.
PRELOAD_DELAY_SECONDS = 25.0
_MAX_ARGUMENT_BYTES = 1 << 16
_PR_SET_PDEATHSIG = 1


class ExportServer:
    """A child that calls `run_program(argument)` in a new process for each request, and ends with its parent.

    Create it before this process starts a thread or an event loop, or opens a lock or the event log.
    It calls `preload` once: after PRELOAD_DELAY_SECONDS, or at the first request.
    """

    def __init__(self, run_program: Callable[[str], int], preload: Callable[[], None]) -> None:
        self._socket, child_socket = socket.socketpair(type=socket.SOCK_SEQPACKET)
        # A collection in either process would write to every object's header and copy the shared pages.
        gc.freeze()
        with child_socket:
            fork_child(partial(self._serve_requests, child_socket, run_program, preload))

    async def run_program(
        self, argument: str, stdin: IO[bytes], stdout: IO[bytes], niceness: int = 0
    ) -> int | None:
        """Return the program's exit code, or None if the server is gone. A cancellation ends the program.

        The program adds `niceness` to that of this process.
        """
        loop, (status_socket, child_socket) = asyncio.get_running_loop(), socket.socketpair()
        with status_socket, suppress(OSError):
            with child_socket:
                descriptors = [file.fileno() for file in (child_socket, stdin, stdout)]
                socket.send_fds(self._socket, [bytes([niceness]), argument.encode()], descriptors)
            status_socket.setblocking(False)
            try:
                reply = await loop.sock_recv(status_socket, 16)
            except asyncio.CancelledError:
                # The next export empties the staging directory, so this one must have ended.
                with suppress(OSError):
                    status_socket.shutdown(socket.SHUT_WR)
                    await loop.sock_recv(status_socket, 16)
                raise
            return int(reply) if reply else None
        return None

    def _serve_requests(
        self, requests: socket.socket, run_program: Callable[[str], int], preload: Callable[[], None]
    ) -> int:
        self._socket.close()
        signal.signal(signal.SIGINT, signal.SIG_IGN)
        has_event = select.select([requests], [], [], PRELOAD_DELAY_SECONDS)[0]
        if has_event and not requests.recv(1, socket.MSG_PEEK):
            return 0
        preload()
        gc.freeze()
        signal.signal(signal.SIGCHLD, signal.SIG_IGN)
        while (request := socket.recv_fds(requests, _MAX_ARGUMENT_BYTES, 3))[0]:
            program = partial(run_program, request[0][1:].decode())
            fork_child(partial(_supervise_program, requests, program, request[0][0], *request[1]))
            for descriptor in request[1]:
                os.close(descriptor)
        return 0


# The server of this process. Without one, each export starts an interpreter.
export_server: ContextVar[ExportServer | None] = ContextVar("export_server", default=None)


def _supervise_program(
    requests: socket.socket,
    run_program: Callable[[], int],
    niceness: int,
    status: int,
    stdin: int,
    stdout: int,
) -> int:
    """Kill the program once the peer of the socket `status` is closed, and send the exit code there."""
    requests.close()
    signal.signal(signal.SIGCHLD, signal.SIG_DFL)
    exit_reader, exit_writer = os.pipe()

    def start_program() -> int:
        ctypes.CDLL(None).prctl(_PR_SET_PDEATHSIG, int(signal.SIGKILL))
        os.nice(niceness)
        os.close(status)
        os.dup2(stdin, 0)
        os.dup2(stdout, 1)
        # A client that began with a closed descriptor has None for its stream.
        sys.stdin, sys.stdout = os.fdopen(0, closefd=False), os.fdopen(1, "w", closefd=False)
        exit_code = run_program()
        sys.stdout.flush()
        return exit_code

    pid = fork_child(start_program)
    os.close(exit_writer)
    # The pipe ends with the program, but a process that the program has forked may hold it open.
    while not (result := os.waitpid(pid, os.WNOHANG))[0]:
        if readable := select.select([status, exit_reader], [], [], 1.0)[0]:
            if status in readable:
                os.kill(pid, signal.SIGKILL)
            result = os.waitpid(pid, 0)
            break
    with suppress(OSError):
        os.write(status, str(os.waitstatus_to_exitcode(result[1])).encode())
    return 0
