"""A client for the part of etcd's JSON gateway that implements `EtcdApi`.

The gateway encodes bytes as base64 and 64-bit integers as strings, and omits fields with default values.
"""

from collections import Counter
from collections.abc import AsyncGenerator, Callable, Iterator, Mapping
from contextlib import contextmanager
from itertools import groupby
from typing import Any, TypeVar

import aiohttp
import msgspec
from msgspec import Struct

from fallowmere.concurrency import get_loop_time
from fallowmere.protocol.timeouts import compute_timeout
from fallowmere.replication.errors import EtcdError, ResponseTooLargeError, WatchGapError
from fallowmere.replication.ports import EtcdMember, MemberStatus
from fallowmere.replication.writes import Changes
from fallowmere.transport.client import CONNECTION_ERRORS
from fallowmere.transport.identity import Credentials
from fallowmere.transport.resolver import FallbackResolver
from fallowmere.transport.tls import create_etcd_context

REQUEST_TIMEOUT_SECONDS = 2.0
MAX_REQUEST_TIMEOUT_SECONDS = 30.0
# The slowest answer, usually one with a handshake, counts for this much less after each later answer.
SLOW_ANSWER_DECAY = 0.98
READ_TIMEOUT_SECONDS = 30.0
PAGE_KEY_COUNT = 1000
_ALL_KEYS = {"key": b"\0", "range_end": b"\0"}

_TOO_LARGE_MESSAGE = b"message larger than max"

_Response = TypeVar("_Response")


class _Header(Struct, frozen=True):
    member_id: int = 0
    revision: int = 0


class _KeyValue(Struct, frozen=True):
    key: bytes
    value: bytes = b""
    mod_revision: int = 0


class _Range(Struct, frozen=True):
    header: _Header
    kvs: tuple[_KeyValue, ...] = ()
    more: bool = False


class _OperationResult(Struct, frozen=True):
    response_range: _Range | None = None


class _Transaction(Struct, frozen=True):
    header: _Header
    succeeded: bool = False
    responses: tuple[_OperationResult, ...] = ()


class _Event(Struct, frozen=True):
    kv: _KeyValue
    type: str = "PUT"


class _WatchResult(Struct, frozen=True):
    events: tuple[_Event, ...] = ()
    canceled: bool = False
    compact_revision: int = 0


class _WatchMessage(Struct, frozen=True):
    result: _WatchResult = _WatchResult(canceled=True)


class _Member(Struct, frozen=True, rename={"id": "ID", "peer_urls": "peerURLs", "is_learner": "isLearner"}):
    """One entry of the member list. `name` is empty until the member has started."""

    id: int
    peer_urls: tuple[str, ...]
    name: str = ""
    is_learner: bool = False


class _MemberList(Struct, frozen=True):
    members: tuple[_Member, ...]


class _Status(Struct, frozen=True, rename={"term": "raftTerm"}):
    header: _Header
    leader: int = 0
    term: int = 0


def create_etcd_session(credentials: Credentials) -> aiohttp.ClientSession:
    """Return a mutual-TLS session for the members of one run."""
    context = create_etcd_context(credentials)
    connector = aiohttp.TCPConnector(ssl=context, resolver=FallbackResolver())
    return aiohttp.ClientSession(connector=connector, auto_decompress=False)


class EtcdClient:
    """Talks to the member at `url`.

    Args:
        peer_urls: The peer URL of each replica's member.
        get_min_timeout: Returns the seconds below which no request times out.
    """

    def __init__(
        self,
        session: aiohttp.ClientSession,
        url: str,
        peer_urls: Mapping[str, str],
        get_min_timeout: Callable[[], float] = lambda: 0.0,
    ) -> None:
        self._get_min_timeout = get_min_timeout
        self._peer_urls = peer_urls
        self._session = session
        self._url = url
        self._slow_answer_seconds = 0.0
        # By method, because one that needs the Raft majority can time out while the others succeed.
        self._timeout_counts = Counter[str]()

    async def get_status(self) -> MemberStatus:
        """Return the member's local view of the leadership."""
        status = await self._send_request("maintenance/status", {}, _Status, REQUEST_TIMEOUT_SECONDS)
        return MemberStatus(status.header.member_id, status.leader, status.term)

    async def write_changes(self, changes: Changes, timeout_seconds: float) -> None:
        """Apply `changes` in one unconditional transaction."""
        await self._call_method(
            "kv/txn", {"success": _encode_changes(changes)}, _Transaction, timeout_seconds
        )

    async def compare_and_swap(
        self, key: str, expected: bytes, changes: Changes, token_key: str, timeout_seconds: float
    ) -> int | None:
        """Apply `changes` if `key` has the value `expected`. Return their revision, or None on a mismatch."""
        body = {
            "compare": [{"key": key.encode(), "target": "VALUE", "result": "EQUAL", "value": expected}],
            "success": _encode_changes(changes),
            "failure": [{"request_range": {"key": token_key.encode()}}],
        }
        transaction = await self._send_request("kv/txn", body, _Transaction, timeout_seconds)
        if transaction.succeeded:
            return transaction.header.revision
        current = transaction.responses[0].response_range
        if current is not None and current.kvs and current.kvs[0].value == changes[token_key]:
            return current.kvs[0].mod_revision
        return None

    async def read_value(self, key: str) -> bytes | None:
        """Return this member's copy of the value of `key`, or None if it is absent."""
        page = await self._call_method("kv/range", {"key": key.encode(), "serializable": True}, _Range)
        return page.kvs[0].value if page.kvs else None

    async def read_all(self) -> tuple[int, dict[str, bytes]]:
        """Return the revision of a linearizable read, and every key and value at that revision."""
        body: dict[str, Any] = {**_ALL_KEYS, "limit": PAGE_KEY_COUNT}
        page = await self._read_page(body)
        revision = page.header.revision
        entries: dict[str, bytes] = {}
        while True:
            entries.update((entry.key.decode(), entry.value) for entry in page.kvs)
            if not page.more:
                return revision, entries
            body.update(key=page.kvs[-1].key + b"\0", revision=revision, serializable=True)
            page = await self._read_page(body)

    async def watch_all(self, revision: int) -> AsyncGenerator[list[tuple[int, Changes]]]:
        """Yield batches of the transactions after `revision`. etcd never splits one over two messages."""
        body = msgspec.json.encode({"create_request": {**_ALL_KEYS, "start_revision": revision + 1}})
        with self._translate_errors("watch"):
            async with self._session.post(
                f"{self._url}/v3/watch", data=body, timeout=aiohttp.ClientTimeout()
            ) as response:
                incomplete_line = b""
                async for chunk in response.content.iter_any():
                    *lines, incomplete_line = (incomplete_line + chunk).split(b"\n")
                    if events := [event for line in lines for event in _decode_events(line)]:
                        groups = groupby(events, lambda event: event.kv.mod_revision)
                        yield [(number, dict(map(_decode_change, group))) for number, group in groups]
        # The gateway's last message, its error, has no line feed.
        error_type = WatchGapError if _TOO_LARGE_MESSAGE in incomplete_line else EtcdError
        raise error_type(f"the watch at {self._url} ended: {incomplete_line[:300].decode(errors='replace')}")

    async def list_members(self) -> list[EtcdMember]:
        """Return the voters and learners."""
        return self._name_members(await self._call_method("cluster/member/list", {}, _MemberList))

    async def add_learner(self, name: str) -> list[EtcdMember]:
        """Add a non-voting member with a new id, and return the new member list."""
        body = {"peerURLs": [self._peer_urls[name]], "isLearner": True}
        return self._name_members(await self._call_method("cluster/member/add", body, _MemberList))

    async def promote_learner(self, member_id: int) -> None:
        """Give a learner its vote. etcd refuses until the learner has caught up."""
        await self._call_method("cluster/member/promote", {"ID": str(member_id)}, object)

    async def remove_member(self, member_id: int) -> None:
        """Remove a voter or learner. Its id is never accepted again."""
        await self._call_method("cluster/member/remove", {"ID": str(member_id)}, object)

    async def transfer_leadership(self, member_id: int) -> None:
        """Make `member_id` the Raft leader."""
        await self._call_method("maintenance/transfer-leadership", {"targetID": str(member_id)}, object)

    def _name_members(self, listing: _MemberList) -> list[EtcdMember]:
        # After a move to another address, only the name identifies a replica's former member.
        names = {url: name for name, url in self._peer_urls.items()}
        return [
            EtcdMember(item.id, names.get(item.peer_urls[0], item.name), item.is_learner, item.peer_urls[0])
            for item in listing.members
        ]

    async def _read_page(self, body: dict[str, Any]) -> _Range:
        """Read one range. etcd limits only its keys, so `body["limit"]` is lowered until the bytes fit."""
        while True:
            try:
                return await self._call_method("kv/range", body, _Range, READ_TIMEOUT_SECONDS)
            except ResponseTooLargeError:
                if body["limit"] == 1:
                    raise
                body["limit"] //= 2

    async def _call_method(
        self,
        method: str,
        body: Mapping[str, object],
        response_type: type[_Response],
        min_seconds: float = REQUEST_TIMEOUT_SECONDS,
    ) -> _Response:
        """Send a request whose failure costs the caller its member, and so adapt its timeout."""
        start_time = get_loop_time()
        timeout_seconds = compute_timeout(
            max(min_seconds, self._get_min_timeout()),
            self._slow_answer_seconds,
            self._timeout_counts[method],
            MAX_REQUEST_TIMEOUT_SECONDS,
        )
        try:
            response = await self._send_request(method, body, response_type, timeout_seconds)
        except EtcdError as error:
            is_timeout = isinstance(error.__cause__, TimeoutError)
            self._timeout_counts[method] = self._timeout_counts[method] + 1 if is_timeout else 0
            raise
        self._slow_answer_seconds = max(
            get_loop_time() - start_time, SLOW_ANSWER_DECAY * self._slow_answer_seconds
        )
        self._timeout_counts[method] = 0
        return response

    async def _send_request(
        self, method: str, body: Mapping[str, object], response_type: type[_Response], timeout_seconds: float
    ) -> _Response:
        with self._translate_errors(method):
            async with self._session.post(
                f"{self._url}/v3/{method}",
                data=msgspec.json.encode(body),
                timeout=aiohttp.ClientTimeout(total=max(timeout_seconds, self._get_min_timeout())),
            ) as response:
                content = await response.read()
            if not response.ok:
                error_type = ResponseTooLargeError if _TOO_LARGE_MESSAGE in content else EtcdError
                raise error_type(f"{method} at {self._url} failed: {content.decode(errors='replace')}")
            return msgspec.json.decode(content, type=response_type, strict=False)

    @contextmanager
    def _translate_errors(self, method: str) -> Iterator[None]:
        try:
            yield
        except (*CONNECTION_ERRORS, msgspec.DecodeError) as error:
            raise EtcdError(f"{method} at {self._url} failed: {type(error).__name__} {error}") from error


def _encode_changes(changes: Changes) -> list[object]:
    return [
        {"request_delete_range": {"key": key.encode()}}
        if value is None
        else {"request_put": {"key": key.encode(), "value": value}}
        for key, value in changes.items()
    ]


def _decode_events(line: bytes) -> tuple[_Event, ...]:
    result = msgspec.json.decode(line, type=_WatchMessage, strict=False).result
    if result.canceled:
        error_type = WatchGapError if result.compact_revision or _TOO_LARGE_MESSAGE in line else EtcdError
        raise error_type(f"etcd cancelled the watch: {line.decode(errors='replace')}")
    return result.events


def _decode_change(event: _Event) -> tuple[str, bytes | None]:
    return event.kv.key.decode(), None if event.type == "DELETE" else event.kv.value
