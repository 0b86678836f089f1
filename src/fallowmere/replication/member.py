"""The etcd process of one replica.

A member always starts from an empty directory and under a new id, so it cannot have forgotten a vote or
a log entry. Durability comes from `mirror.py`; journal/recovery-gate.md gives the reasons.
"""

import asyncio
import errno
import ipaddress
import os
import platform
import re
import shutil
import signal
import socket
import sys
from collections.abc import AsyncIterator, Sequence
from contextlib import asynccontextmanager, suppress
from pathlib import Path
from typing import BinaryIO
from urllib.parse import urlsplit

import aiohttp

from fallowmere.concurrency import get_loop_time, open_task_group
from fallowmere.config import CoordinatorConfig, NodeConfig, format_address
from fallowmere.errors import FallowmereError
from fallowmere.replication.binary import read_etcd_version
from fallowmere.replication.errors import EtcdError, MemberExitedError, StorageError
from fallowmere.replication.etcd_client import EtcdClient
from fallowmere.replication.ports import EtcdMember
from fallowmere.replication.raft_messages import RaftPort
from fallowmere.transport.revocation_files import maintain_crl

DATA_DIRECTORY_NAME = "etcd"
LOG_FILE_NAME = "etcd.log"
CRL_FILE_NAME = "etcd.crl"
PORT_WAIT_SECONDS = 5.0
# A member keeps this timeout however slow its links become. `RaftMonitor` starts an election sooner.
MIN_ELECTION_TIMEOUT_SECONDS, MAX_ELECTION_TIMEOUT_SECONDS = 5.0, 30.0
# A new cluster begins in term 1.
FIRST_ELECTION_TERM = 2
FIRST_ELECTION_POLL_SECONDS = 0.02
# With fewer, two members usually begin an election within one round trip, and split the vote.
ELECTION_ROUND_TRIP_COUNT = 3
# The handshakes of TCP and TLS, the request, its forwarding to the Raft leader, and its replication.
REQUEST_ROUND_TRIP_COUNT = 5
# A joining member of etcd 3.4.16 makes up to 30 lookups in turn, and gives them 30 s in all.
MAX_LOOKUP_SECONDS = 1.0
MAX_REQUEST_BYTES = 16 << 20
# etcd preallocates two log segments of 64 MB.
MIN_FREE_BYTES = 150_000_000
_LOG_TAIL_CHARACTERS = 600
# The field of a log entry, and the end of a Go panic. Both follow the message that names the cause.
_STACK_TRACE_PATTERN = re.compile(
    r'"stacktrace": ?"(?:[^"\\]|\\.)*"|^goroutine \d+ .*', re.MULTILINE | re.DOTALL
)
# etcd takes flags from ETCD_* variables, and would send its peers' traffic through a proxy.
_WITHHELD_VARIABLE_PATTERN = re.compile(r"ETCD_.*|.*_PROXY", re.IGNORECASE)

_FIXED_FLAGS = {
    "heartbeat-interval": 50,
    "pre-vote": "true",
    # The directory is never read again, and an fsync queued behind a large blob would delay heartbeats.
    "unsafe-no-fsync": "true",
    # The check refuses changes for 5 s after a member connects. A replica removes only a dead
    # member, a revoked one or an abandoned learner, and adds only learners, so no change costs a quorum.
    "strict-reconfig-check": "false",
    "auto-compaction-mode": "periodic",
    "auto-compaction-retention": "30s",
    "snapshot-count": 1000,
    "max-wals": 2,
    # The most that etcd recommends. Beyond it, and by default beyond 2 GiB, it refuses writes.
    "quota-backend-bytes": 8 << 30,
    "max-txn-ops": 1 << 20,
    "max-request-bytes": MAX_REQUEST_BYTES,
    "client-cert-auth": "true",
    "peer-client-cert-auth": "true",
    "logger": "zap",
    "log-level": "error",
}


def get_peer_url(coordinator: CoordinatorConfig) -> str:
    """Return the URL at which other members reach the member of `coordinator`."""
    return _format_url(coordinator.host, coordinator.etcd_peer_port)


def get_client_url(coordinator: CoordinatorConfig) -> str:
    """Return the URL at which other replicas reach the member of `coordinator`."""
    return _format_url(coordinator.host, coordinator.etcd_client_port)


class MemberLauncher:
    """Starts the members of the coordinator `node`, one at a time."""

    def __init__(self, node: NodeConfig, executable: Path, session: aiohttp.ClientSession) -> None:
        self._configs = {config.name: config for config in node.run.coordinators}
        self._config = self._configs[node.name]
        self._node = node
        self._executable = executable
        self.version = read_etcd_version(executable)[:2]
        self._session = session
        self._round_trip_seconds = self.lookup_seconds = 0.0
        self._crl_path = maintain_crl(node.credentials, node.state_directory / CRL_FILE_NAME)
        self._data_directory = node.state_directory / DATA_DIRECTORY_NAME
        self._log_path = node.state_directory / LOG_FILE_NAME
        # etcd binds only to IP addresses.
        family, _, _, _, address = socket.getaddrinfo(node.bind_host, None, type=socket.SOCK_STREAM)[0]
        self._family = family
        self._bind_address = str(address[0])
        self._clients = {name: self._create_client(name) for name in self._configs}
        local_peer_url = self._get_local_url(self._config.etcd_peer_port)
        self._raft_port = RaftPort(session, local_peer_url, get_peer_url(self._config), self.version)

    def get_client(self, name: str) -> EtcdClient:
        """Return the client for the member of the replica `name`."""
        return self._clients[name]

    def _create_client(self, name: str) -> EtcdClient:
        local_url = self._get_local_url(self._config.etcd_client_port)
        url = local_url if name == self._node.name else get_client_url(self._configs[name])
        peer_urls = {config.name: get_peer_url(config) for config in self._configs.values()}

        def get_min_timeout() -> float:
            lookup_seconds = 0.0 if name == self._node.name else self.lookup_seconds
            return REQUEST_ROUND_TRIP_COUNT * self._round_trip_seconds + 2 * lookup_seconds

        return EtcdClient(self._session, url, peer_urls, get_min_timeout)

    async def measure_lookup(self) -> bool:
        """Lengthen the timeouts to fit a lookup of this coordinator's host; return whether it resolves."""
        start_time = get_loop_time()
        is_resolved = await _can_resolve(self._config.host)
        self.lookup_seconds = (get_loop_time() - start_time) * is_resolved
        return is_resolved

    def set_round_trip(self, seconds: float) -> None:
        """Lengthen the timeouts of all clients and of the next member to fit a round trip of `seconds`."""
        self._round_trip_seconds = seconds

    async def can_resolve(self, member: EtcdMember) -> bool:
        """Return whether the host name of `member` has an address."""
        return await _can_resolve(urlsplit(member.peer_url).hostname)

    async def start_election(self, term: int) -> None:
        """Make the running member a Raft candidate in `term`, unless it has reached that."""
        await self._raft_port.start_election(term)

    async def _elect_first_member(self) -> None:
        """Spare the only member of a new cluster its election timeout."""
        while True:
            await asyncio.sleep(FIRST_ELECTION_POLL_SECONDS)
            with suppress(EtcdError):
                if await self._raft_port.start_election(FIRST_ELECTION_TERM):
                    return

    def _get_local_url(self, port: int) -> str:
        """Return the URL of `port` that bypasses the advertised address."""
        loopback = "::1" if self._family == socket.AF_INET6 else "127.0.0.1"
        host = loopback if ipaddress.ip_address(self._bind_address).is_unspecified else self._bind_address
        return _format_url(host, port)

    @asynccontextmanager
    async def run_member(self, generation: int, others: Sequence[EtcdMember]) -> AsyncIterator[None]:
        """Run a member that joins `others`, or starts a new cluster. Its exit interrupts the context."""
        await self._wait_for_ports()
        flags = {**_FIXED_FLAGS, **self._get_flags(generation, others)}
        with await asyncio.to_thread(self._prepare_files) as log_file:
            process = await asyncio.create_subprocess_exec(
                *(sys.executable, "-IS", str(Path(__file__).with_name("exec_child.py")), str(os.getpid())),
                self._executable,
                *(f"--{name}={value}" for name, value in flags.items()),
                stdin=asyncio.subprocess.DEVNULL,
                stdout=log_file,
                stderr=log_file,
                env=_create_environment(),
            )
        try:
            async with open_task_group() as tasks:
                background_tasks = [tasks.create_task(self._raise_on_exit(process))]
                if not others:
                    background_tasks.append(tasks.create_task(self._elect_first_member()))
                yield
                for task in background_tasks:
                    task.cancel()
        except EtcdError as error:
            # etcd 3.4.16 looks up its own peer URL before it serves, and logs nothing while that fails.
            if not await self.measure_lookup():
                raise EtcdError(
                    f"this coordinator's host {self._config.host} does not resolve on this machine, which "
                    f"etcd may need to start; add it to /etc/hosts. The failure was: {error}"
                ) from error
            if self.lookup_seconds > MAX_LOOKUP_SECONDS:
                raise EtcdError(
                    f"looking up {self._config.host} took {self.lookup_seconds:.1f} s, which may be too "
                    f"long for etcd; add all coordinators' hosts to /etc/hosts. The failure was: {error}"
                ) from error
            raise
        finally:
            # `process.kill()` would race with asyncio's child watcher to reap a member that has just exited.
            if process.returncode is None:
                with suppress(ProcessLookupError):
                    os.kill(process.pid, signal.SIGKILL)
            await process.wait()
            await asyncio.to_thread(shutil.rmtree, self._data_directory, ignore_errors=True)

    async def _raise_on_exit(self, process: asyncio.subprocess.Process) -> None:
        """Raise `MemberExitedError`, with the end of the member's log, when `process` ends."""
        exit_code = await process.wait()
        messages = _STACK_TRACE_PATTERN.sub("", self._log_path.read_text(errors="replace"))
        log_tail = messages[-_LOG_TAIL_CHARACTERS:].strip()
        raise MemberExitedError(f"etcd exited with code {exit_code}; {self._log_path} ends: {log_tail!r}")

    def _prepare_files(self) -> BinaryIO:
        """Empty the data directory, and return the empty log file."""
        directory = self._node.state_directory
        try:
            with suppress(FileNotFoundError):
                shutil.rmtree(self._data_directory)
            # Without this check, a member that cannot allocate its log would be restarted forever.
            if (free_bytes := shutil.disk_usage(directory).free) < MIN_FREE_BYTES:
                raise OSError(errno.ENOSPC, f"etcd needs {MIN_FREE_BYTES} free bytes, not {free_bytes}")
            return self._log_path.open("wb")
        except OSError as error:
            raise StorageError(f"storage failure in {directory}: {error}") from error

    def _get_flags(self, generation: int, others: Sequence[EtcdMember]) -> dict[str, object]:
        members = {f"{member.id:x}": member.peer_url for member in others}
        members[self._config.name] = get_peer_url(self._config)
        # etcd 3.6 added the flag without this prefix, and 3.7 removes the one with it.
        prefix = "experimental-" if self.version < (3, 6) else ""
        credentials = self._node.etcd_credentials
        tls_flags = {
            "trusted-ca-file": credentials.ca_path,
            "cert-file": credentials.certificate_path,
            "key-file": credentials.key_path,
        }
        slow_seconds = max(ELECTION_ROUND_TRIP_COUNT * self._round_trip_seconds, self.lookup_seconds)
        election_seconds = min(max(MIN_ELECTION_TIMEOUT_SECONDS, slow_seconds), MAX_ELECTION_TIMEOUT_SECONDS)
        return {
            "election-timeout": round(1000 * election_seconds),
            "name": self._config.name,
            "data-dir": self._data_directory,
            "listen-client-urls": _format_url(self._bind_address, self._config.etcd_client_port),
            "listen-peer-urls": _format_url(self._bind_address, self._config.etcd_peer_port),
            "advertise-client-urls": get_client_url(self._config),
            "initial-advertise-peer-urls": get_peer_url(self._config),
            "initial-cluster": ",".join(f"{name}={url}" for name, url in members.items()),
            "initial-cluster-state": "existing" if others else "new",
            "initial-cluster-token": f"fallowmere-{generation}",
            "client-crl-file": self._crl_path,
            "peer-crl-file": self._crl_path,
            # Behind NAT, a peer's source address is not in its certificate, which only coordinators get.
            f"{prefix}peer-skip-client-san-verification": "true",
            **tls_flags,
            **{f"peer-{name}": path for name, path in tls_flags.items()},
        }

    async def _wait_for_ports(self) -> None:
        """Wait for the member of a killed predecessor to exit, and name a port that stays in use."""
        deadline = asyncio.get_running_loop().time() + PORT_WAIT_SECONDS
        for port in (self._config.etcd_client_port, self._config.etcd_peer_port):
            while True:
                try:
                    socket.create_server((self._bind_address, port), family=self._family).close()
                    break
                except OSError as error:
                    if asyncio.get_running_loop().time() > deadline:
                        raise FallowmereError(
                            f"etcd cannot listen on host {self._bind_address}, port {port}: {error}"
                        ) from error
                await asyncio.sleep(0.05)


def _format_url(host: str, port: int) -> str:
    return f"https://{format_address(host, port)}"


async def _can_resolve(host: str | None) -> bool:
    try:
        await asyncio.get_running_loop().getaddrinfo(host, None)
    except socket.gaierror:
        return False
    return True


def _create_environment() -> dict[str, str]:
    """Return the variables of a member. The interpreter that starts it may need any of this process's."""
    variables = {
        name: value for name, value in os.environ.items() if not _WITHHELD_VARIABLE_PATTERN.fullmatch(name)
    }
    if platform.machine() == "aarch64":
        # etcd 3.4 refuses to start on ARM without this opt-in.
        variables["ETCD_UNSUPPORTED_ARCH"] = "arm64"
    return variables | {"GOMAXPROCS": "2"}
