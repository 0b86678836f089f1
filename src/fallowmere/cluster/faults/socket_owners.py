"""Finds which server opened a loopback connection.

All etcd members dial the same advertised peer URL, so only the kernel knows where a connection is from.
"""

import socket
from collections.abc import Mapping
from contextlib import suppress
from pathlib import Path

import psutil

Address = tuple[str, int]

# The kernel's listing is no snapshot: it can omit a socket while others close.
TABLE_READ_COUNT = 3


class SocketOwners:
    """Maps connections to servers. A server's sockets include those of its child processes.

    One listing of the servers' descriptors answers all look-ups that were waiting for it. Not thread-safe.
    """

    def __init__(self) -> None:
        self._names_by_child_pid: dict[int, str] = {}
        self._names_by_file: dict[Path, str] = {}

    def find_owner(self, local: Address, remote: Address, names_by_pid: Mapping[int, str]) -> str | None:
        """Return the server whose socket connects `local` to `remote`, or None if it was closed."""
        if not (inode := _find_inode(local, remote)):
            return None
        file = Path(f"socket:[{inode}]")
        if file not in self._names_by_file:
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
        return self._names_by_file.get(file)


def _find_inode(local: Address, remote: Address) -> int:
    endpoints = f"{_format_address(local)} {_format_address(remote)}"
    for _ in range(TABLE_READ_COUNT):
        with Path("/proc/net/tcp").open() as table:
            # A closed connection with the same endpoints has inode 0.
            inodes = (int(line.split()[9]) for line in table if endpoints in line)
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
