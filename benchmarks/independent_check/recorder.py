"""Parses the banks' WebSockets into events, as docs/protocol.md describes them."""

import asyncio
import json
import re
import time
from collections import defaultdict, deque
from collections.abc import Callable
from contextlib import suppress
from pathlib import Path

import msgspec
import numpy as np
from blake3 import blake3

Event = dict

_OFFER_FIELDS = ("declared_bank", "run", "round", "base", "grant", "digest", "size", "attempt", "envelope")
_STATEMENT_FIELDS = ("stream", "round", "state", "view", "model", "tags", "revoked", "commit_time", "masking")
# The class name of an `Assignment`, its run, and the MessagePack type and the length of its proof.
_ASSIGNMENT_PATTERN = re.compile(rb"\xaaAssignment\xb0[0-9a-f]{16}\xc5(..)", re.DOTALL)


def decode_statement(proof: bytes) -> dict:
    """Return the fields of the statement in `proof`, without verifying it."""
    spec, *values = msgspec.msgpack.decode(msgspec.msgpack.decode(proof)[0])
    return dict(zip(_STATEMENT_FIELDS, values, strict=False), signed_run=spec[0])


def decode_catalog(signed_catalog: bytes) -> dict:
    """Return the catalog in `signed_catalog`, without verifying it."""
    return msgspec.msgpack.decode(msgspec.msgpack.decode(msgspec.msgpack.decode(signed_catalog)[0])[0])


class Recorder:
    """The events of one deployment.

    Args:
        inspect_replicas: Called with a run, a round and its state when that round first reaches a bank.
        inspect_bank: Called with a bank's name and a run when it offers a payload.

    Attributes:
        forgery_targets: The banks whose next assignment gets an invalid signature.
        provisioned_run: The id of the run in `run.toml`, once a catalog has named it.
        catalog: The latest that any bank has received. It steers the scenario.
    """

    def __init__(self, directory: Path, inspect_replicas: Callable, inspect_bank: Callable) -> None:
        self.events: list[Event] = []
        self.provisioned_run: str | None = None
        self.catalog: dict = {"revision": -1, "runs": [], "models": []}
        self.highest_rounds: defaultdict[str | None, int] = defaultdict(lambda: -1)
        self.payload_directory = directory / "payloads"
        self._traffic_directory = directory / "traffic"
        self._traffic_digests: set[bytes] = set()
        self.tasks: list[asyncio.Future] = []
        self.forgery_targets: set[str] = set()
        self.inspect_bank = inspect_bank
        self._inspect_replicas = inspect_replicas
        self.payload_directory.mkdir()
        self._traffic_directory.mkdir()

    @property
    def highest_round(self) -> int:
        """The latest round of the provisioned run that has reached a bank."""
        return self.highest_rounds[self.provisioned_run]

    def store_traffic(self, sender: str, receiver: str, plaintext: bytes) -> bytes:
        """Append `plaintext` to what `receiver` got from `sender`, unless it is a repetition. Return it."""
        if (digest := blake3(plaintext).digest()) not in self._traffic_digests:
            self._traffic_digests.add(digest)
            with (self._traffic_directory / f"{sender} to {receiver}").open("ab") as file:
                file.write(plaintext)
        return plaintext

    def add_event(self, kind: str, **fields) -> Event:
        """Append an event and return it."""
        self.events.append({"kind": kind, "time": time.monotonic(), **fields})
        return self.events[-1]

    def observe_round(self, run: str, round_number: int, state: str) -> None:
        """Record what the replicas' disks hold if `round_number` of `run` is served for the first time."""
        if round_number > self.highest_rounds[run]:
            self.highest_rounds[run] = round_number
            disks = self._inspect_replicas(run, round_number, state)
            self.add_event("disks", run=run, round=round_number, **disks)

    def observe_catalog(self, catalog: dict) -> None:
        """Keep `catalog` if it is the latest."""
        if catalog["revision"] > self.catalog["revision"] and catalog["runs"]:
            self.catalog, self.provisioned_run = catalog, self.provisioned_run or catalog["runs"][0]["id"]


class Tap:
    """One connection of `bank` to `aggregator`."""

    def __init__(self, recorder: Recorder, bank: str, aggregator: str) -> None:
        self._requests, self._responses = asyncio.StreamReader(), asyncio.StreamReader()
        self._unanswered_uploads: deque[Event] = deque()
        self._forged_proof = b""
        self._recorder = recorder
        self._bank = bank
        self._fields = {"bank": bank, "aggregator": aggregator, "connection": len(recorder.tasks)}
        recorder.tasks.append(asyncio.gather(self._parse_requests(), self._parse_responses()))

    def add_request_bytes(self, plaintext: bytes, ciphertext_size: int) -> None:
        """Record `plaintext` from the bank, for which it sent `ciphertext_size` bytes of TCP payload."""
        if ciphertext_size:
            self._add_event("bytes", size=ciphertext_size)
        self._requests.feed_data(plaintext)

    def filter_response_bytes(self, plaintext: bytes) -> bytes:
        """Record and return what the bank gets in place of `plaintext`."""
        match = self._bank in self._recorder.forgery_targets and _ASSIGNMENT_PATTERN.search(plaintext)
        if match and (end := (start := match.end()) + int.from_bytes(match[1])) <= len(plaintext):
            plaintext = plaintext[: end - 1] + bytes([plaintext[end - 1] ^ 1]) + plaintext[end:]
            self._forged_proof = plaintext[start:end]
            self._recorder.forgery_targets.remove(self._bank)
        self._responses.feed_data(plaintext)
        return plaintext

    def close(self) -> None:
        """End both parsers."""
        self._requests.feed_eof()
        self._responses.feed_eof()

    def _add_event(self, kind: str, **fields) -> Event:
        return self._recorder.add_event(kind, **self._fields, **fields)

    def _store_plaintext(self, plaintext: bytes) -> bytes:
        return self._recorder.store_traffic(self._bank, self._fields["aggregator"], plaintext)

    async def _parse_requests(self) -> None:
        upload, payload = None, b""
        with suppress(asyncio.IncompleteReadError):
            while True:
                # A refused upgrade leaves the connection open for another one.
                if (prefix := await self._requests.readexactly(2)) == b"GE":
                    self._store_plaintext(await self._requests.readuntil(b"\r\n\r\n"))
                    continue
                match _decode_frame(self._store_plaintext(await _read_frame(prefix, self._requests))):
                    case ["Join", has_charges]:
                        self._add_event("join", has_charges=has_charges)
                    case ["Enroll", run, highest_round, _, _, _, is_caught_up]:
                        fields = {"highest_round": highest_round, "is_caught_up": is_caught_up}
                        self._add_event("enroll", run=run, **fields)
                    case ["ModelRequest", run]:
                        self._add_event("enroll", run=run, highest_round=0)
                    case ["RefuseRun", run, cause, detail]:
                        self._add_event("run_refusal", run=run, cause=cause, detail=detail)
                    case ["Decline", run, *_]:
                        self._add_event("decline", run=run)
                    case ["Offer", *values]:
                        offer = dict(zip(_OFFER_FIELDS, values, strict=True))
                        offer["envelope"] = offer["envelope"].hex()
                        stored = self._recorder.inspect_bank(self._bank, offer["run"])
                        upload = self._add_event("upload", **offer, **stored, body_digest=None, answer=None)
                        self._unanswered_uploads.append(upload)
                        payload = b""
                    case ["Chunk", content, is_last] if upload:
                        payload += content
                        if is_last:
                            upload["body_digest"] = blake3(payload).hexdigest()
                            upload["is_abstention"] = not upload["envelope"] and any(payload[6:8])
                            (self._recorder.payload_directory / upload["body_digest"]).write_bytes(payload)
                            upload = None

    async def _parse_responses(self) -> None:
        reader, blobs, hasher = self._responses, [], blake3()
        with suppress(asyncio.IncompleteReadError):
            while (status := int((head := await reader.readuntil(b"\r\n\r\n")).split()[1])) != 101:
                body = await reader.readexactly(int(head.lower().split(b"content-length:")[1].split()[0]))
                reason = json.loads(body)["reason"] if b"refusal+json" in head else "untyped"
                self._add_event("refusal", reason=reason, status=status)
            while True:
                match _decode_frame(await _read_frame(await reader.readexactly(2), reader)):
                    case ["Chunk", content, is_last]:
                        hasher.update(content)
                        if is_last:
                            blobs, hasher = [*blobs, hasher.hexdigest()], blake3()
                    case ["Receipt", is_duplicate]:
                        self._answer_upload("duplicate" if is_duplicate else "accepted")
                    case ["Refused", reason, _, is_upload]:
                        self._add_event("refusal", reason=reason, status=None)
                        if is_upload:
                            self._answer_upload(reason)
                    case ["CatalogUpdate", signed_catalog]:
                        catalog = decode_catalog(signed_catalog)
                        self._add_event("catalog", catalog=catalog, proof=signed_catalog.hex())
                        self._recorder.observe_catalog(catalog)
                    case ["Charges", _]:
                        self._add_event("charges")
                    case ["BlobAnswer", digest, error]:
                        self._add_event("blob", digest=digest, blobs=blobs, error=error)
                        blobs = []
                    case ["CatchUp", run, _, *proofs, _]:
                        self._add_event("catch_up", run=run)
                        for proof in filter(None, proofs):
                            self._add_notice("Outcome", run, proof, [])
                    case ["Outcome", run, proof] | ["OutcomeAnswer", run, _, proof] if proof:
                        self._add_notice("Outcome", run, proof, [])
                    case ["Prefetch" | "Assignment" | "Finished" as name, run, proof, *values]:
                        grant = dict(zip(("grant", "attempt"), values, strict=False))
                        self._add_notice(name, run, proof, blobs, **grant)
                        blobs = []

    def _answer_upload(self, answer: str) -> None:
        self._unanswered_uploads.popleft().update(answer=answer, answered_at=time.monotonic())

    def _add_notice(self, name: str, run: str, proof: bytes, blobs: list[str], **fields) -> None:
        statement = decode_statement(proof)
        fields |= {key: statement[key] for key in ("signed_run", "stream", "round", "state", "view", "model")}
        fields |= {"run": run, "tags": sorted(tag.hex() for tag in statement["tags"]), "proof": proof.hex()}
        self._add_event("notice", name=name, blobs=blobs, is_forged=proof == self._forged_proof, **fields)
        self._recorder.observe_round(run, statement["round"], statement["state"])


async def _read_frame(prefix: bytes, reader: asyncio.StreamReader) -> bytes:
    """Return the content of the WebSocket frame (RFC 6455) that begins with `prefix`, if it is binary."""
    if (size := prefix[1] & 127) >= 126:
        size = int.from_bytes(await reader.readexactly(2 if size == 126 else 8))
    mask = await reader.readexactly(4) if prefix[1] & 128 else bytes(4)
    content = np.frombuffer(await reader.readexactly(size), np.uint8)
    content = content ^ np.frombuffer(mask * (size // 4 + 1), np.uint8, size)
    return content.tobytes() if prefix[0] == 0x82 else b""


def _decode_frame(content: bytes) -> list:
    return msgspec.msgpack.decode(content) if content else []
