"""A protocol client that has no meter, and that duplicates, replays, delays and corrupts its uploads."""

import asyncio
import itertools
import random
import struct
from collections.abc import Callable, Iterator
from contextlib import suppress
from functools import partial

import aiohttp
import msgspec
from blake3 import blake3

from benchmarks.independent_check.deployment import AGGREGATORS, ROUNDS, Deployment
from benchmarks.independent_check.hostile_uploads import ATTACKS, mask_hostile_upload
from benchmarks.independent_check.recorder import decode_statement
from benchmarks.independent_check.relay import RELAY_HOST, create_context
from fallowmere.config import load_node
from fallowmere.masking.envelopes import Masker
from fallowmere.masking.keys import create_context as create_round_context
from fallowmere.masking.keys import encode_envelope
from fallowmere.masking.streams import KeyStream
from fallowmere.privacy.keys import read_category_key
from fallowmere.training.client import ClientTrainer
from fallowmere.training.views import ViewCache
from fallowmere.transport.masking_keys import load_bank_key

_ERRORS = (aiohttp.ClientError, TimeoutError, ConnectionError)
# The payload's header in docs/codec.md.
_ABSTENTION_OFFSET, _SEED_OFFSET, _HEADER_SIZE = 6, 8, 16
# The bucket of the norm 2**-24.
_TINY_NORM_BUCKET = 80
_BEHAVIORS = [
    *["conflict", "wrong_offer", "replay", "race", "after_seal", "huge"] * 2,
    "variant",
    *["delay", "cut", "decline", "abstention", "nan", "junk"],
]
_MASKED_ATTACKS = itertools.cycle([*ATTACKS, "large min_bank_count"])
_IS_UNREADABLE = itertools.cycle([True, False])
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

    def __init__(self, name: str, deployment: Deployment, behaviors: Iterator[str]) -> None:
        self._name = name
        self._deployment = deployment
        self._behaviors = behaviors
        self._rng = random.Random(name)
        node = load_node(deployment.bundles_directory / name)
        run, self._run = node.run, node.run.get_spec().id
        self._unused_urls = [
            f"https://{RELAY_HOST}:{deployment.ports[name]}/v1/session" for name in AGGREGATORS
        ]
        self._rng.shuffle(self._unused_urls)
        directories = deployment.directory / "data" / name, deployment.get_state_directory(name)
        key = read_category_key(deployment.bundles_directory / name / "category.key")
        self._trainer = ClientTrainer(run.training, run.schema, name, *directories, category_key=key)
        self._key = load_bank_key(node.credentials)
        self._trainer_lock = asyncio.Lock()
        self._highest_round = 0
        self._has_offered_stale_payload = False
        self._previous_upload: tuple[dict, bytes] | None = None

    async def run(self) -> None:
        """Take part until cancelled."""
        context = create_context(self._deployment.bundles_directory / self._name)
        async with aiohttp.ClientSession(
            connector=aiohttp.TCPConnector(ssl=context),
            headers={"Fallowmere-Version": "4"},
            timeout=aiohttp.ClientTimeout(total=10),
        ) as self._session:
            await asyncio.gather(self._join_aggregators(), self._join_aggregators())

    async def exhaust_budget(self) -> None:
        """Flood one aggregator until it refuses an offer, or the next connection, for the budget."""
        url, events = self._unused_urls[0], self._deployment.recorder.events
        while not any(event.get("reason") == "budget_exceeded" for event in events):
            with suppress(*_ERRORS, aiohttp.WSMessageTypeError):
                await self._flood_aggregator(url)
            await asyncio.sleep(0.1)

    async def _flood_aggregator(self, url: str) -> None:
        """Offer payloads without a grant.

        Half of the payload follows each refusal. So the budget gets too small for an offer before it is
        exceeded, at which the aggregator would close the connection without an answer.
        """
        payload = bytes(1)
        async with self._session.ws_connect(url) as socket:
            await self._join(socket)
            reason = None
            while reason != "budget_exceeded":
                offer = {"bank": self._name, "run": self._run, **self._get_open_round(), "grant": 0}
                offer |= {"digest": blake3(payload).hexdigest(), "size": len(payload)}
                await _send_message(socket, "Offer", *offer.values(), 0, b"")
                while (message := msgspec.msgpack.decode(await socket.receive_bytes()))[0] != "Refused":
                    if message[0] == "Assignment":
                        # An open assignment would cover the size of each offer.
                        await _send_message(socket, "Decline", self._run)
                _, reason, detail, _ = message
                await _send_message(socket, "Chunk", payload[: len(payload) // 2], True)
                if reason in ("truncated", "oversized"):
                    payload = bytes(int(detail.rpartition("instead of ")[2]))

    def _get_open_round(self) -> dict:
        events = reversed(self._deployment.recorder.events)
        head = next(
            event for event in events if event.get("name") == "Assignment" and event["run"] == self._run
        )
        return {"round": head["round"] + 1, "base": head["state"]}

    async def _join_aggregators(self) -> None:
        while self._name in self._deployment.idle_banks:  # noqa: ASYNC110 (only in the first phases)
            await asyncio.sleep(0.5)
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
        await _send_message(socket, "Join", True)
        await _send_message(socket, "Enroll", self._run, self._highest_round, -1, None, None, True)

    async def _follow_notices(self, socket: _Socket) -> None:
        views, blobs, blob = ViewCache(), {}, b""
        while (frame := await socket.receive(timeout=10)).type is aiohttp.WSMsgType.BINARY:
            match msgspec.msgpack.decode(frame.data):
                case ["Chunk", content, is_last]:
                    blob += content
                    if is_last:
                        blobs[blake3(blob).hexdigest()], blob = blob, b""
                case ["Prefetch" | "Assignment", _, proof, *values]:
                    base = decode_statement(proof)
                    self._highest_round = max(self._highest_round, base["round"])
                    if blobs:
                        views.update(blobs[base["view"]], blobs)
                        blobs = {}
                    if not values:
                        await _send_message(socket, "PrefetchAck", self._run)
                        continue
                    offer = {"bank": self._name, "run": self._run, "round": base["round"] + 1}
                    offer |= {"base": base["state"], "grant": values[0], "digest": None, "size": None}
                    offer |= {"attempt": values[1], "envelope": b""}
                    await self._answer_assignment(socket, offer, views.get_view(), base)

    def _compute_payloads(self, offer: dict, view, base: dict) -> Callable[[str], tuple[bytes, bytes]]:
        """Train, and return a function that gives a new payload and its envelope, after an attack if any."""
        if not view.header.layout.is_masked:
            payload, _ = self._trainer.train_on_view(view, None, offer["attempt"])
            return partial(self._corrupt_plain_payload, payload, view.header.layout.segments[0])
        values, _ = self._trainer.train_masked(view, None)
        context = create_round_context(base["stream"], offer["round"], view.header.layout, base["masking"])
        return partial(self._mask_values, context, values)

    def _corrupt_plain_payload(self, payload: bytes, segment, attack: str) -> tuple[bytes, bytes]:
        match attack:
            case "abstention":
                header = _replace_bytes(payload[:_HEADER_SIZE], _ABSTENTION_OFFSET, b"\1")
                return header[:_SEED_OFFSET].ljust(len(payload), b"\0"), b""
            case "nan" | "huge":
                value = struct.pack("<f", float("nan") if attack == "nan" else 1e12)[2:]
                values = value * ((segment.encoded_size - segment.index_size) // 2)
                return _replace_bytes(payload, _HEADER_SIZE + segment.index_size, values), b""
            case "junk":
                return _replace_bytes(payload, 0, b"JUNK"), b""
            case "variant":
                return _replace_bytes(payload, _SEED_OFFSET, self._rng.randbytes(8)), b""
        return payload, b""

    def _mask_values(self, context, values, attack: str) -> tuple[bytes, bytes]:
        if attack not in ("", "variant", "junk", *ATTACKS):
            attack = next(_MASKED_ATTACKS)
        if attack in ATTACKS and not context.layout.rotated_parts:
            # Several of those attacks change a rotated part, which an evaluation's upload may lack.
            attack = "large min_bank_count"
        masker = Masker(self._name, self._key.private_key, 1000 if attack == "large min_bank_count" else 1)
        if attack == "variant":
            # One replica gets no seeds, so the others must open this envelope.
            indices = frozenset({self._rng.randrange(context.replica_count)})
            context = msgspec.structs.replace(context, excluded_indices=indices)
        if attack in ATTACKS:
            stream = KeyStream(self._rng.randbytes(32), "attack")
            envelope, payload = mask_hostile_upload(masker, context, values, attack, stream)
        else:
            envelope, payload = masker.mask_encoded(context, values)
        if attack == "junk" and next(_IS_UNREADABLE):
            return payload, b"JUNK"
        if attack == "junk":
            envelope = msgspec.structs.replace(envelope, signature=bytes(len(envelope.signature)))
        if attack not in ("", "variant"):
            fields = {"run": self._run, "attack": attack, "digest": blake3(payload).hexdigest()}
            self._deployment.recorder.add_event("hostile_upload", **fields)
        return payload, encode_envelope(envelope, self._key.announcement)

    async def _answer_assignment(self, socket: _Socket, offer: dict, view, base: dict) -> None:
        async with self._trainer_lock:
            create_payload = await asyncio.to_thread(self._compute_payloads, offer, view, base)
        payload, offer["envelope"] = create_payload("")
        if self._deployment.forces_rejection:
            return await _provoke_rejection(socket, offer, *create_payload("huge words"))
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
            return await upload(old_payload, attempt=old_offer["attempt"], envelope=old_offer["envelope"])
        # Another valid payload for the same round.
        variant, variant_envelope = create_payload("variant")
        match behavior := next(self._behaviors):
            case "conflict":
                await upload(payload)
                await upload(variant, envelope=variant_envelope)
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
                    other_upload = _upload_payload(other_socket, offer, variant, envelope=variant_envelope)
                    await asyncio.gather(other_upload, upload(payload))
                return None
            case "after_seal":
                for _ in range(300):
                    if self._deployment.has_sealed(self._run, offer["round"]):
                        break
                    await asyncio.sleep(0.01)
                await asyncio.sleep(0.01)
            case "delay":
                await asyncio.sleep(ROUNDS["timeout_seconds"] * self._rng.uniform(0.2, 2.5))
            case "cut":
                await upload(payload[:1000], size=len(payload), digest=blake3(payload).hexdigest())
            case "decline":
                return await _send_message(socket, "Decline", offer["run"])
            case "abstention" | "nan" | "huge" | "junk" | "variant":
                corrupt_payload, envelope = create_payload(behavior)
                return await upload(corrupt_payload, envelope=envelope)
            case "flood":
                for _ in range(self._deployment.budget["limit_bytes"] // len(payload)):
                    # Rounds commit meanwhile, and the base is checked before the budget.
                    await upload(payload, grant=0, **self._get_open_round())
                    # An aggregator that reads a whole budget at once closes the connection without an answer.
                    await asyncio.sleep(0.03)
        return await upload(payload)


async def _provoke_rejection(socket: _Socket, offer: dict, payload: bytes, envelope: bytes) -> None:
    await _upload_payload(socket, offer, payload, envelope=envelope)
    for _ in range(6):
        await asyncio.sleep(0.5)
        await _upload_payload(socket, offer, payload[:1], size=len(payload))


async def _force_skipped_round(socket: _Socket, offer: dict, payload: bytes, segment_count: int) -> None:
    """Decline until attempt 0 is stale, and then make any real update an outlier, unless it is masked."""
    if offer["attempt"] <= ROUNDS["staleness_limit"]:
        return await _send_message(socket, "Decline", offer["run"])
    if offer["envelope"]:
        return await _upload_payload(socket, offer, payload)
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
