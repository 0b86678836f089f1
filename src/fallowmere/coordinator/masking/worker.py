"""A child process that does a key holder's arithmetic on another core (journal/contribution-cost.md).

It only saves time. It gets seeds but no key, and its coordinator can repeat all that it computes.
"""

import asyncio
import pickle
import signal
import socket
import struct
import subprocess
import sys
from collections import deque
from contextlib import suppress
from typing import Any

import msgspec
from threadpoolctl import threadpool_limits

from fallowmere.events import log_event
from fallowmere.masking.checks import NormCheck
from fallowmere.masking.mask_opener import MaskOpener, OpeningTask
from fallowmere.masking.mask_totals import TotalState
from fallowmere.masking.seals import RoundSecret
from fallowmere.memory import tune_server_memory

MAX_ROUND_COUNT = 8
# A worker is ended if it has answered nothing for this long. Its first answer also waits for its imports.
ANSWER_TIMEOUT_SECONDS = 2.0
START_TIMEOUT_SECONDS = 30.0

_LENGTH = struct.Struct("<Q")


class _Rounds:
    """What the child process holds. `key` is the digest of a round's context."""

    def __init__(self) -> None:
        self._openers: dict[bytes, MaskOpener] = {}

    def open_round(self, key: bytes, encoded_secret: bytes) -> bool:
        if key not in self._openers:
            secret = msgspec.msgpack.decode(encoded_secret, type=RoundSecret)
            check = NormCheck(secret.context.layout, secret.challenge)
            check.draw_sample()
            self._openers[key] = MaskOpener(check, secret.context.seed_count)
        if len(self._openers) > MAX_ROUND_COUNT:
            del self._openers[next(iter(self._openers))]
        return True

    def open_masks(self, key: bytes, task: OpeningTask) -> list[bytes] | None:
        return self._openers[key].open_masks(task) if key in self._openers else None

    def get_totals(self, key: bytes) -> dict[int, TotalState]:
        totals = self._openers[key].totals if key in self._openers else []
        states = (total.get_state() for total in totals)
        return {index: state for index, state in enumerate(states) if state.counts}

    def close_round(self, key: bytes) -> None:
        self._openers.pop(key, None)


class MaskWorker(asyncio.Protocol):
    """The coordinator's end. A result is None if the process has failed, or lacks the round."""

    def __init__(self) -> None:
        self._transport: asyncio.Transport | None = None
        self._process: subprocess.Popen[bytes] | None = None
        self._start_lock = asyncio.Lock()
        self._answers: deque[asyncio.Future[Any]] = deque()
        self._buffer = bytearray()
        self._timeout_seconds = START_TIMEOUT_SECONDS
        self._timer: asyncio.TimerHandle | None = None

    async def open_round(self, secret: RoundSecret) -> bool:
        """Start the process unless it runs, and return whether it is ready for the round of `secret`."""
        async with self._start_lock:
            if self._transport is None:
                try:
                    await self._start_process()
                except OSError as error:
                    log_event("mask_worker_failed", cause=str(error))
        return bool(await self._call("open_round", secret.context.digest, msgspec.msgpack.encode(secret)))

    def open_masks(self, secret: RoundSecret, task: OpeningTask) -> asyncio.Future[list[bytes] | None]:
        """Begin `MaskOpener.open_masks`."""
        return self._call("open_masks", secret.context.digest, task)

    async def fetch_totals(self, secret: RoundSecret) -> dict[int, TotalState]:
        """Return the sums of the masks that the process has opened, by seed index."""
        return await self._call("get_totals", secret.context.digest) or {}

    def close_round(self, secret: RoundSecret) -> None:
        """Let the process forget the round's seeds."""
        self._call("close_round", secret.context.digest)

    def close(self) -> None:
        """End the process. The next `open_round` starts another."""
        if self._process is not None:
            self._process.kill()
        if self._transport is not None:
            self._transport.abort()

    def data_received(self, data: bytes) -> None:
        """Resolve the calls whose answers are complete."""
        self._buffer += data
        while len(self._buffer) >= _LENGTH.size:
            if len(self._buffer) < (end := _LENGTH.size + _LENGTH.unpack_from(self._buffer)[0]):
                break
            result = pickle.loads(self._buffer[_LENGTH.size : end])
            del self._buffer[:end]
            if not (answer := self._answers.popleft()).cancelled():
                answer.set_result(result)
        self._timeout_seconds = ANSWER_TIMEOUT_SECONDS
        self._restart_timer()

    def connection_lost(self, exc: Exception | None) -> None:
        """Answer every open call with None."""
        if self._answers:
            log_event("mask_worker_failed", cause="it has exited or is late")
        self._transport = None
        self.close()
        while self._answers:
            if not (answer := self._answers.popleft()).cancelled():
                answer.set_result(None)
        self._buffer.clear()
        self._restart_timer()

    async def _start_process(self) -> None:
        own_end, child_end = socket.socketpair()
        with child_end:
            # `Popen` reaps the previous process. This one ends with its input, and so with the coordinator.
            self._process = subprocess.Popen([sys.executable, "-P", "-m", __name__], stdin=child_end.fileno())  # noqa: ASYNC220
        self._timeout_seconds = START_TIMEOUT_SECONDS
        self._transport, _ = await asyncio.get_running_loop().create_unix_connection(
            lambda: self, sock=own_end
        )

    def _call(self, *request: object) -> asyncio.Future[Any]:
        answer = asyncio.get_running_loop().create_future()
        if self._transport is None or self._transport.is_closing():
            answer.set_result(None)
            return answer
        self._answers.append(answer)
        self._transport.write(_encode_message(request))
        if len(self._answers) == 1:
            self._restart_timer()
        return answer

    def _restart_timer(self) -> None:
        if self._timer is not None:
            self._timer.cancel()
        if self._answers:
            self._timer = asyncio.get_running_loop().call_later(self._timeout_seconds, self.close)


def _encode_message(message: object) -> bytes:
    content = pickle.dumps(message, pickle.HIGHEST_PROTOCOL)
    return _LENGTH.pack(len(content)) + content


def serve_requests() -> None:
    """Answer the calls on the socket that is the standard input, until it ends."""
    signal.signal(signal.SIGINT, signal.SIG_IGN)
    tune_server_memory()
    rounds, connection = _Rounds(), socket.socket(fileno=sys.stdin.fileno())
    requests = connection.makefile("rb")
    with suppress(ConnectionError, EOFError, pickle.UnpicklingError), threadpool_limits(1):
        while requests.read(_LENGTH.size):
            method, *arguments = pickle.load(requests)
            connection.sendall(_encode_message(getattr(rounds, method)(*arguments)))


if __name__ == "__main__":
    serve_requests()
