"""The launcher's handle on the fork server and its children."""

import asyncio
import os
import signal
import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager
from dataclasses import dataclass
from pathlib import Path

import msgspec

from fallowmere.cluster.forkserver import (
    Exited,
    SpawnRequest,
    Started,
    signal_group,
)
from fallowmere.errors import INPUT_ERROR_EXIT_CODE, FallowmereError, InputError

MAX_OUTPUT_BYTES = 4000

# One thread for each library that starts a pool: the cluster's parallelism comes from its processes.
_CHILD_ENVIRONMENT = {
    "OPENBLAS_NUM_THREADS": "1",
    "MKL_NUM_THREADS": "1",
    "OMP_NUM_THREADS": "1",
    "NUMBA_NUM_THREADS": "1",
    "ARROW_IO_THREADS": "1",
    "ARROW_DEFAULT_MEMORY_POOL": "system",
    "PYTHONUNBUFFERED": "1",
}


@dataclass(frozen=True)
class ChildProcess:
    """One run of a child, whose output starts at byte `log_offset` of `log_path`."""

    name: str
    pid: int
    log_path: Path
    log_offset: int
    exit_code: asyncio.Future[int]

    def send_signal(self, signal_number: signal.Signals) -> None:
        """Signal the child and its own children, unless it has exited."""
        if not self.exit_code.done():
            signal_group(self.pid, signal_number)

    async def wait_for_exit(self) -> int:
        """Return the exit code once the whole process group is gone."""
        return await asyncio.shield(self.exit_code)

    def create_exit_error(self) -> FallowmereError:
        """Return an error that says how the child failed, with the end of its output."""
        exit_code = self.exit_code.result()
        with self.log_path.open("rb") as log_file:
            log_file.seek(max(self.log_offset, log_file.seek(0, os.SEEK_END) - MAX_OUTPUT_BYTES))
            output = log_file.read().decode(errors="replace").strip()
        if exit_code == INPUT_ERROR_EXIT_CODE:
            return InputError(output)
        cause = f"was ended by signal {-exit_code}" if exit_code < 0 else f"exited with code {exit_code}"
        return FallowmereError(f"{self.name} {cause}; its output is in {self.log_path}\n{output}".strip())


class ProcessSpawner:
    """Starts children through the fork server. `dispatch_replies` must be running."""

    def __init__(self, requests: asyncio.StreamWriter, replies: asyncio.StreamReader, log_directory: Path):
        self._requests = requests
        self._replies = replies
        self._log_directory = log_directory
        log_directory.mkdir(exist_ok=True)
        self._pids: dict[str, asyncio.Future[int]] = {}
        self._exit_codes: dict[str, asyncio.Future[int]] = {}

    async def spawn_child(self, name: str, task: bytes) -> ChildProcess:
        """Start a child that runs `task`. No other running child may be called `name`."""
        log_path = self._log_directory / f"{name}.log"
        with log_path.open("ab") as log_file:
            log_offset = log_file.tell()
        pid = self._pids[name] = asyncio.Future()
        exit_code = self._exit_codes[name] = asyncio.Future()
        self._requests.write(msgspec.json.encode(SpawnRequest(name, str(log_path), task)) + b"\n")
        return ChildProcess(name, await asyncio.shield(pid), log_path, log_offset, exit_code)

    async def dispatch_replies(self) -> None:
        """Deliver the fork server's replies; raise if it exits."""
        decoder: msgspec.json.Decoder[Started | Exited] = msgspec.json.Decoder(Started | Exited)
        async for line in self._replies:
            match decoder.decode(line):
                case Started(name, pid):
                    self._pids.pop(name).set_result(pid)
                case Exited(name, exit_code):
                    self._exit_codes.pop(name).set_result(exit_code)
        raise FallowmereError("the fork server exited, and with it all processes of the cluster")


@asynccontextmanager
async def start_fork_server(
    module: str, arguments: Sequence[str], log_directory: Path
) -> AsyncIterator[ProcessSpawner]:
    """Run `module`, which serves a `ForkServer`; on leaving, wait until no child is left."""
    # The children must import a `module:factory` model from where this process found it.
    search_path = os.pathsep.join(sys.path)
    process = await asyncio.create_subprocess_exec(
        sys.executable,
        "-P",
        "-m",
        module,
        *arguments,
        stdin=asyncio.subprocess.PIPE,
        stdout=asyncio.subprocess.PIPE,
        env=os.environ | _CHILD_ENVIRONMENT | {"PYTHONPATH": search_path},
        # Ctrl-C reaches only the launcher, which then ends the cluster.
        start_new_session=True,
    )
    assert process.stdin and process.stdout
    try:
        yield ProcessSpawner(process.stdin, process.stdout, log_directory)
    finally:
        if not process.stdin.is_closing():
            process.stdin.transport.abort()
        await process.communicate()
