"""A protocol client that has no meter, and that duplicates, replays, delays and corrupts its uploads."""

import asyncio
import itertools
import random
import struct
from collections.abc import Iterator
from contextlib import suppress
from functools import partial

import aiohttp
import msgspec
from blake3 import blake3

from benchmarks.independent_check.deployment import AGGREGATORS, BUDGET, ROUNDS, Deployment
from benchmarks.independent_check.recorder import decode_statement
from benchmarks.independent_check.relay import RELAY_HOST, create_context
from fallowmere.config import RunConfig
from fallowmere.privacy.keys import read_category_key
from fallowmere.training.client import ClientTrainer
from fallowmere.training.views import ViewCache

_ERRORS = (aiohttp.ClientError, TimeoutError, ConnectionError)
# The payload's header in docs/codec.md.
_ABSTENTION_OFFSET, _SEED_OFFSET, _HEADER_SIZE = 6, 8, 16
# The bucket of the norm 2**-24.
_TINY_NORM_BUCKET = 80
_BEHAVIORS = [
    *["conflict", "wrong_offer", "replay", "race", "after_seal", "huge"] * 2,
    *["delay", "cut", "decline", "abstention", "nan", "junk"],
]
# A flood costs its bank a whole window.
_FLOOD_INTERVAL = 60

_Socket = aiohttp.ClientWebSocketResponse


def iterate_behaviors(seed: int) -> Iterator[str]:
    """Yield every behavior in turn, for all scripted banks together."""
    behaviors = itertools.cycle(random.Random(seed).sample(_BEHAVIORS, len(_BEHAVIORS)))
    while True:
        yield from itertools.islice(behaviors, _FLOOD_INTERVAL)
        yield "flood"


class ScriptedBank:
    """Joins two aggregators at once, and answers each assignment with the next of `behaviors`."""

    def __init__(self, name: str, deployment: Deployment, run: RunConfig, behaviors: Iterator[str]) -> None:
        self._name = name
        self._deployment = deployment
        self._behaviors = behaviors
        self._rng = random.Random(name)
        path = f"v1/session?job={run.get_policy().job}"
        self._unused_urls = [f"https://{RELAY_HOST}:{deployment.ports[name]}/{path}" for name in AGGREGATORS]
        self._rng.shuffle(self._unused_urls)
        directories = deployment.directory / "data" / name, deployment.get_state_directory(name)
        key = read_category_key(deployment.bundles_directory / name / "category.key")
        self._trainer = ClientTrainer(run.training, run.schema, name, *directories, category_key=key)
        self._trainer_lock = asyncio.Lock()
        self._highest_round = 0
        self._has_offered_stale_payload = False
        self._previous_upload: tuple[dict, bytes] | None = None

    async def run(self) -> None:
        """Take part until cancelled."""
        context = create_context(self._deployment.bundles_directory / self._name)
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context),
            headers={"Fallowmere-Version": "2"},
            timeout=aiohttp.ClientTimeout(total=10),
        ) as self._session:
            await asyncio.gather(self._join_aggregators(), self._join_aggregators())

    async def _join_aggregators(self) -> None:
        while True:
            url = self._unused_urls.pop(0)
            with suppress(*_ERRORS):
                async with self._session.ws_connect(url) as socket:
                    await self._join(socket)
                    await self._follow_notices(socket)
            self._unused_urls.append(url)
            await asyncio.sleep(1)

    async def _join(self, socket: _Socket) -> None:
        """Join, and skip the catch-up by claiming to have had one."""
        await _send_message(socket, "Join", self._highest_round, -1, None, True)

    async def _follow_notices(self, socket: _Socket) -> None:
        views, blobs, blob = ViewCache(), {}, b""
        while (frame := await socket.receive(timeout=10)).type is aiohttp.WSMsgType.BINARY:
            match msgspec.msgpack.decode(frame.data):
                case ["Chunk", content, is_last]:
                    blob += content
                    if is_last:
                        blobs[blake3(blob).hexdigest()], blob = blob, b""
                case ["Prefetch" | "Assignment", proof, *values]:
                    base = decode_statement(proof)
                    self._highest_round = max(self._highest_round, base["round"])
                    if blobs:
                        views.update(blobs[base["view"]], blobs)
                        blobs = {}
                    if not values:
                        await _send_message(socket, "PrefetchAck")
                        continue
                    offer = {"bank": self._name, "round": base["round"] + 1, "base": base["state"]}
                    offer |= {"grant": values[0], "digest": None, "size": None, "attempt": values[1]}
                    await self._answer_assignment(socket, offer, views.get_view())

    async def _answer_assignment(self, socket: _Socket, offer: dict, view) -> None:
        async with self._trainer_lock:
            payload, _ = await asyncio.to_thread(self._trainer.train_on_view, view, None, offer["attempt"])
        if self._deployment.flooding_bank == self._name:
            return await _exhaust_budget(socket, offer, payload)
        if self._deployment.forces_skipped_round:
            if offer["attempt"] > ROUNDS["staleness_limit"] and not self._has_offered_stale_payload:
                # The refusal uses up the grant, so the bank does this only once.
                self._has_offered_stale_payload = True
                stale_attempt = offer["attempt"] - ROUNDS["staleness_limit"] - 1
                return await _upload_payload(socket, offer, payload, attempt=stale_attempt)
            return await _force_skipped_round(socket, offer, payload, len(view.header.layout.segments))
        upload = partial(_upload_payload, socket, offer)
        if self._deployment.forces_plain_uploads:
            return await upload(payload)
        old_offer, old_payload = self._previous_upload or (offer, payload)
        self._previous_upload = offer, payload
        if old_offer["round"] == offer["round"] and old_offer["attempt"] < offer["attempt"]:
            return await upload(old_payload, attempt=old_offer["attempt"])
        # Another valid payload for the same round.
        variant = _replace_bytes(payload, _SEED_OFFSET, self._rng.randbytes(8))
        match behavior := next(self._behaviors):
            case "conflict":
                await upload(payload)
                await upload(variant)
            case "wrong_offer":
                await upload(payload[:1], bank=self._deployment.real_banks[0])
                await upload(payload[:1])
                await upload(payload[:1], size=len(payload) + 1)
                await upload(payload[:1], size=len(payload), grant=offer["grant"] + 10**6)
            case "replay":
                await upload(old_payload, **old_offer | {"grant": offer["grant"]})
            case "race":
                async with self._session.ws_connect(self._unused_urls[0]) as other_socket:
                    await self._join(other_socket)
                    await asyncio.gather(_upload_payload(other_socket, offer, variant), upload(payload))
                return None
            case "after_seal":
                for _ in range(300):
                    if self._deployment.has_sealed(offer["round"]):
                        break
                    await asyncio.sleep(0.01)
                await asyncio.sleep(0.01)
            case "delay":
                await asyncio.sleep(ROUNDS["timeout_seconds"] * self._rng.uniform(0.2, 2.5))
            case "cut":
                await upload(payload[:1000], size=len(payload), digest=blake3(payload).hexdigest())
            case "decline":
                return await _send_message(socket, "Decline")
            case "abstention":
                header = _replace_bytes(payload[:_HEADER_SIZE], _ABSTENTION_OFFSET, b"\1")
                return await upload(header[:_SEED_OFFSET].ljust(len(payload), b"\0"))
            case "nan" | "huge":
                segment = view.header.layout.segments[0]
                value = struct.pack("<f", float("nan") if behavior == "nan" else 1e12)[2:]
                values = value * ((segment.encoded_size - segment.index_size) // 2)
                return await upload(_replace_bytes(payload, _HEADER_SIZE + segment.index_size, values))
            case "junk":
                return await upload(_replace_bytes(payload, 0, b"JUNK"))
            case "flood":
                for _ in range(BUDGET["limit_bytes"] // len(payload)):
                    # Rounds commit meanwhile, and the base is checked before the budget.
                    head = next(event for event in self._deployment.recorder.events[::-1] if "proof" in event)
                    await upload(payload, grant=0, round=head["round"] + 1, base=head["state"])
                    # An aggregator that reads a whole budget at once closes the connection without an answer.
                    await asyncio.sleep(0.03)
        return await upload(payload)


async def _exhaust_budget(socket: _Socket, offer: dict, payload: bytes) -> None:
    """Offer `payload` without a grant, until the refusal has another reason than that.

    Half of the payload follows each refusal. So the budget gets too small for an offer before it is exceeded,
    at which the aggregator would close the connection without an answer.
    """
    offer = offer | {"grant": 0, "digest": blake3(payload).hexdigest(), "size": len(payload)}
    await _send_message(socket, "Offer", *offer.values())
    while (frame := await socket.receive(timeout=10)).type is aiohttp.WSMsgType.BINARY:
        match msgspec.msgpack.decode(frame.data):
            case ["Refused", "invalid_grant", *_]:
                await _send_message(socket, "Chunk", payload[: len(payload) // 2], True)
                await _send_message(socket, "Offer", *offer.values())
            case ["Refused", *_]:
                break
    # The notices that were skipped may have had parts of a view.
    await socket.close()


async def _force_skipped_round(socket: _Socket, offer: dict, payload: bytes, segment_count: int) -> None:
    """Decline until attempt 0 is stale, and then make any real update an outlier."""
    if offer["attempt"] <= ROUNDS["staleness_limit"]:
        return await _send_message(socket, "Decline")
    buckets = bytes([_TINY_NORM_BUCKET, 0]) * segment_count
    zeros = payload[:_HEADER_SIZE].ljust(len(payload) - len(buckets), b"\0")
    return await _upload_payload(socket, offer, zeros + buckets)


def _replace_bytes(payload: bytes, offset: int, content: bytes) -> bytes:
    return payload[:offset] + content + payload[offset + len(content) :]


async def _send_message(socket: _Socket, *fields) -> None:
    await socket.send_bytes(msgspec.msgpack.encode(fields))


async def _upload_payload(socket: _Socket, offer: dict, payload: bytes, **changes) -> None:
    """Send `offer` with `changes`, and `payload`. Only the recorder reads the answer."""
    offer = offer | changes
    offer |= {"digest": offer["digest"] or blake3(payload).hexdigest(), "size": offer["size"] or len(payload)}
    await _send_message(socket, "Offer", *offer.values())
    await _send_message(socket, "Chunk", payload, True)
