"""Starts a Raft election through the peer port of a replica's own etcd member.

etcd's client API can move the leadership only while the leader answers. Such a move ends with the message
`MsgTimeoutNow`, on which a member asks for votes at once, and which this module sends too. Raft is safe
whenever a member does that, in any later term (journal/edges-of-replication.md).
"""

import aiohttp
import msgspec
from msgspec import Struct

from fallowmere.replication.errors import EtcdError
from fallowmere.replication.etcd_client import REQUEST_TIMEOUT_SECONDS
from fallowmere.transport.client import CONNECTION_ERRORS

_CLUSTER_HEADER = "X-Etcd-Cluster-ID"
_TIMEOUT_NOW_TYPE = 14


class _Member(Struct, frozen=True, rename={"peer_urls": "peerURLs", "client_urls": "clientURLs"}):
    """One entry of `/members`. It has `client_urls` once a Raft leader has committed them."""

    id: int
    peer_urls: tuple[str, ...]
    client_urls: tuple[str, ...] = ()


class RaftPort:
    """The peer port at `url` of the member that advertises `peer_url`, and whose etcd has `version`."""

    def __init__(
        self, session: aiohttp.ClientSession, url: str, peer_url: str, version: tuple[int, ...]
    ) -> None:
        self._session = session
        self._url = url
        self._peer_url = peer_url
        self._version = f"{version[0]}.{version[1]}.0"

    async def start_election(self, term: int) -> bool:
        """Make the member a candidate in `term`, unless it has reached that. Return whether it serves."""
        timeout = aiohttp.ClientTimeout(total=REQUEST_TIMEOUT_SECONDS)
        try:
            async with self._session.get(
                f"{self._url}/members", timeout=timeout, raise_for_status=True
            ) as response:
                members = msgspec.json.decode(await response.read(), type=list[_Member])
            member = next((item for item in members if self._peer_url in item.peer_urls), None)
            if member is None:
                raise EtcdError(f"the cluster at {self._url} has no member {self._peer_url}")
            async with self._session.post(
                f"{self._url}/raft",
                # The fields `type`, `to`, `from` and `term` of `raftpb.Message`.
                data=_encode_integers(_TIMEOUT_NOW_TYPE, member.id, member.id, term - 1),
                headers={
                    _CLUSTER_HEADER: response.headers[_CLUSTER_HEADER],
                    "X-Server-Version": self._version,
                },
                timeout=timeout,
                raise_for_status=True,
            ):
                return bool(member.client_urls)
        except (*CONNECTION_ERRORS, msgspec.DecodeError) as error:
            raise EtcdError(f"an election at {self._url} failed: {type(error).__name__} {error}") from error


def _encode_integers(*values: int) -> bytes:
    """Return the Protocol Buffers message whose fields 1, 2, ... are the varints `values`."""
    encoded = bytearray()
    for field_number, value in enumerate(values, 1):
        groups = [(value >> shift) & 0x7F for shift in range(0, value.bit_length() or 1, 7)]
        encoded.extend([field_number << 3, *(group | 0x80 for group in groups[:-1]), groups[-1]])
    return bytes(encoded)
