"""Finds which server opened a loopback connection.

All etcd members dial the same advertised peer URL, so only the kernel knows where a connection is from.
"""

import math
import re
import socket
import time
from collections import deque
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import psutil

Address = tuple[str, int]

# The kernel's listing is no snapshot: it can omit a socket while others close.
TABLE_READ_COUNT = 3


class SocketOwners:
    """Maps connections to servers. A server's sockets include those of its child processes.

    One listing of sockets, descriptors or processes answers all look-ups that were waiting for it. Otherwise
    those of abandoned connections could arrive faster than they are answered. Not thread-safe.
    """

    def __init__(self) -> None:
        self._names_by_child_pid: dict[int, str] = {}
        self._names_by_file: dict[Path, str] = {}
        self._tables: deque[tuple[float, str]] = deque(maxlen=TABLE_READ_COUNT)
        self._fully_listed_at = -math.inf

    def find_owner(
        self, local: Address, remote: Address, names_by_pid: Mapping[int, str], accepted_at: float = math.inf
    ) -> str | None:
        """Return the server whose socket connects `local` to `remote`, or None if it was closed.

        Listings that began after the monotonic time `accepted_at` are reused.
        """
        if not (inode := self._find_inode(local, remote, accepted_at)):
            return None
        file = Path(f"socket:[{inode}]")
        if file in self._names_by_file or self._fully_listed_at > accepted_at:
            return self._names_by_file.get(file)
        started_at = time.monotonic()
        self._names_by_file = _list_open_files({**self._names_by_child_pid, **names_by_pid})
        if name := self._names_by_file.get(file):
            return name
        # Reading the whole process table is slow, so it is done only when an etcd member is new.
        self._names_by_child_pid = {
            process.pid: names_by_pid[process.info["ppid"]]
            for process in psutil.process_iter(["ppid"])
            if process.info["ppid"] in names_by_pid
        }
        self._names_by_file |= _list_open_files(self._names_by_child_pid)
        self._fully_listed_at = started_at
        return self._names_by_file.get(file)

    def _find_inode(self, local: Address, remote: Address, accepted_at: float) -> int:
        pattern = f"{_format_address(local)} {_format_address(remote)}.*"
        tables = [table for read_at, table in self._tables if read_at > accepted_at]
        for _ in range(TABLE_READ_COUNT):
            if not tables:
                self._tables.append((time.monotonic(), Path("/proc/net/tcp").read_text()))
            table = tables.pop() if tables else self._tables[-1][1]
            # A closed connection with the same endpoints has inode 0.
            inodes = (int(row.split()[8]) for row in re.findall(pattern, table))
            if inode := next(filter(None, inodes), 0):
                return inode
        return 0


def _format_address(address: Address) -> str:
    host, port = address
    return f"{socket.ntohl(int.from_bytes(socket.inet_aton(host))):08X}:{port:04X}"


def _list_open_files(names_by_pid: Mapping[int, str]) -> dict[Path, str]:
    """Return the name of the holder of each file or socket that the processes have open."""
    names_by_file = {}
    for pid, name in names_by_pid.items():
        # Processes exit and descriptors close while they are listed.
        with suppress(OSError):
            for descriptor_path in Path(f"/proc/{pid}/fd").iterdir():
                with suppress(OSError):
                    names_by_file[descriptor_path.readlink()] = name
    return names_by_file
